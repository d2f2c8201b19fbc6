// How late this router's control thread has lately been. A late router spaces out the work that can wait
// (rule O5).
#pragma once

#include "core/linkstate/settings.hpp"

namespace plantain {

class Lateness {
 public:
  void note(Duration late, const Timers& timers, Instant now) {
    if (late < timers.beat) return;
    factor_ = std::max(factor(now), 1 + late / std::chrono::duration<double>(3 * timers.beat));
    until_ = now + kMemory;
  }

  // 1 if it has been on time.
  double factor(Instant now) const { return now < until_ ? factor_ : 1; }

 private:
  static constexpr Duration kMemory = 2s;

  double factor_ = 1;
  Instant until_{};
};

}  // namespace plantain
