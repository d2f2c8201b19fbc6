// How much a worker that is short of CPU lets each lane send it (rule L9). Only it knows what it
// reads: by the time that acknowledgements have told the sender, a second's packets are too late.
#pragma once

#include <optional>

#include "core/link/base/link_constants.hpp"
#include "core/link/queue/protected_traffic.hpp"

namespace plantain {

// Well within the two seconds in which delivery must return.
inline constexpr Duration kSheddingLasts = 1s;
// A host that is slow only for a moment catches up, and its packets are merely late.
inline constexpr Duration kLongestHiccup = 700ms;

// The receiver's side.
class Grantor {
 public:
  void note_read(std::size_t bytes) { bytes_read_ += bytes; }
  void note_wait(Duration waited) { least_wait_ = std::min(least_wait_, waited); }

  struct Worker {
    bool is_behind = false;
    Instant socket_dropped = Instant::min();
  };
  // Once every kReviewInterval.
  void review(const Worker& worker, Instant now);
  // In bytes a second. 0 sets no limit.
  std::uint64_t grant() const { return grant_; }

 private:
  std::size_t bytes_read_ = 0;  // These two are since the last review.
  Duration least_wait_ = Duration::max();
  Instant last_review_{};
  bool had_standing_queue_ = false;
  double recent_bytes_ = 0;  // Both fade.
  double recent_seconds_ = 0;
  Instant behind_since_{};
  Instant last_behind_ = Instant::min();
  Instant last_excess_ = Instant::min();
  std::uint64_t grant_ = 0;
};

// The sender's side.
class Grantee {
 public:
  void hear(std::uint64_t grant, Instant now);
  bool is_limited(Instant now) const { return now < ends_; }
  // While it is limited. Packets on which least has been spent are refused first.
  bool admits(ProtectedTraffic::Kind kind, unsigned hops, std::size_t bytes, Instant now);

 private:
  Instant ends_{};
  double rate_ = 0;
  double balance_ = 0;  // In bytes.
  Instant credited_{};
  ProtectedTraffic protected_traffic_;
};

}  // namespace plantain
