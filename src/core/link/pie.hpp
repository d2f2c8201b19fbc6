// PIE (RFC 8033), which keeps a full link's queue short by dropping or marking packets as they join it.
#pragma once

#include <cstddef>

#include "common/base/time.hpp"

namespace plantain {

enum class QueueVerdict : std::uint8_t { kQueue, kMark, kDrop };

class Pie {
 public:
  // `rate` is the link's, or infinite while it is not known to be full.
  void update(std::size_t queued_bytes, double rate, Instant now);
  bool is_active() const { return probability_ > 0 && burst_allowance_ <= 0ns; }
  // While it is active.
  QueueVerdict judge(std::size_t queued_bytes, bool is_ecn_capable);

 private:
  static constexpr Duration kLongestBurst = 150ms;

  Instant updated_{};
  Instant last_long_{};  // When the queue was last at half its target or more.
  Duration burst_allowance_ = kLongestBurst;
  double last_delay_ = 0;  // In seconds.
  double target_bytes_ = 0;
  double probability_ = 0;
  double accumulated_ = 0;
};

}  // namespace plantain
