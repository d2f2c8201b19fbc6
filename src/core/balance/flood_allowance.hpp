// Bounds the floods that one link's load or one source's moves can cause, however they swing.
#pragma once

#include <algorithm>

#include "common/base/time.hpp"

namespace plantain {

class FloodAllowance {
 public:
  explicit FloodAllowance(int burst = 16, Duration time_to_earn = 4s)
      : burst_(burst), time_to_earn_(time_to_earn) {}

  // Returns whether there was one to spend.
  bool spend(Instant now) {
    if (whole_at_ > now + burst_ * time_to_earn_) return false;
    whole_at_ = std::max(whole_at_, now) + time_to_earn_;
    return true;
  }

 private:
  int burst_;
  Duration time_to_earn_;
  Instant whole_at_{};
};

}  // namespace plantain
