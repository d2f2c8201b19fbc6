// Bounds the floods that one link's load or one source's moves can cause, however they swing.
#pragma once

#include <algorithm>

#include "common/base/time.hpp"

namespace plantain {

class FloodAllowance {
 public:
  // Returns whether there was one to spend.
  bool spend(Instant now) {
    if (whole_at_ > now + kBurst * kTimeToEarn) return false;
    whole_at_ = std::max(whole_at_, now) + kTimeToEarn;
    return true;
  }

 private:
  static constexpr int kBurst = 16;
  static constexpr Duration kTimeToEarn = 4s;

  Instant whole_at_{};
};

}  // namespace plantain
