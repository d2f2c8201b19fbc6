// Whether a link's neighbour is short of CPU (rule L9).
#pragma once

#include "core/link/base/link_constants.hpp"
#include "core/link/queue/grant.hpp"

namespace plantain {

class OverloadDetector {
 public:
  // The neighbour says that it is falling ever further behind.
  void note_behind(Instant now) {
    if (!is_behind(now)) began_ = now;
    is_lasting_ = now > began_ + kLongestHiccup;
    behind_ = now;
  }

  bool is_behind(Instant now) const { return now < behind_ + kSheddingLasts; }
  // One overflow, as after a stall, is repaired. But now repairs and long queues would only add to the
  // excess.
  bool is_swamped(Instant now) const { return is_lasting_ && now < behind_ + kOverloadLasts / 2; }

 private:
  Instant behind_ = Instant::min();
  Instant began_{};
  bool is_lasting_ = false;
};

}  // namespace plantain
