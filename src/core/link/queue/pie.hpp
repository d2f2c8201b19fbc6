// PIE (RFC 8033), which keeps a full link's queue short by dropping or marking packets as they join it.
#pragma once

#include <cstddef>

#include "common/base/time.hpp"

namespace plantain {

enum class QueueVerdict : std::uint8_t { kQueue, kMark, kDrop };

// No burst that is shorter than this is taken for an overload.
inline constexpr Duration kLongestBurst = 150ms;

class Pie {
 public:
  // For a queue that drains at this rate.
  static Duration target_for(double rate);

  // `rate` is the queue's, or infinite while the link has room (see LinkBacklog).
  void update(std::size_t queued_bytes, double rate, Instant now);
  bool is_active() const { return probability_ > 0; }
  // While it is active. A flow counts as sparse only while such flows fit (SparseShare).
  QueueVerdict judge(std::size_t queued_bytes, bool is_ecn_capable, bool is_of_sparse_flow = false);

 private:
  QueueVerdict draw(double queued_bytes, bool is_ecn_capable);
  bool is_short(double queued_bytes) const;
  bool drains_unaided() const;

  Instant updated_{};
  Instant last_long_{};    // When the queue was last at half its target or more.
  double last_delay_ = 0;  // In seconds.
  double target_bytes_ = 0;
  double probability_ = 0;
  double accumulated_ = 0;
  int drops_owed_ = 0;  // By the heavy flows, for the light ones that were spared.
  bool has_marked_ = false;

  // Sums that fade within about kLongestBurst.
  struct Lately {
    double seconds = 0;
    double growth = 0;  // Of the delay.
    double judged = 0;
    double dropped = 0;
  } lately_;
};

}  // namespace plantain
