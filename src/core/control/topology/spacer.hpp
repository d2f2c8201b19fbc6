// Spaces out work that takes time in proportion to the network, while a cold start keeps asking for it.
// The first few turns come at once, which is all that one restarting router needs.
#pragma once

#include <algorithm>

#include "common/base/time.hpp"

namespace plantain {

class Spacer {
 public:
  bool allows(Instant now) const { return now >= next_; }

  void note_turn(Duration gap, Instant now) {
    paid_until_ = std::max(paid_until_, now) + gap;
    next_ = std::min(paid_until_ - kFreeTurns * gap, now + gap);
  }

 private:
  static constexpr int kFreeTurns = 4;

  Instant paid_until_{};
  Instant next_{};
};

}  // namespace plantain
