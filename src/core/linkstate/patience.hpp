// How much silence to put up with, learned from silences that turned out to be mere lateness (rule D2).
// Each false alarm is flooded, which makes a crowded machine later still, so repeated lateness must buy
// more patience, and for longer. A single one, such as a real pause, buys little.
#pragma once

#include <algorithm>

#include "core/linkstate/settings.hpp"

namespace plantain {

class Patience {
 public:
  void learn(const Timers& timers, Duration harmless_silence, Instant now) {
    if (harmless_silence < timers.suspect) return;
    const Duration present = allowance(timers, now);
    const Duration wanted =
        std::min({harmless_silence + 2 * timers.beat, 3 * present, timers.longest_patience()});
    allowance_ = std::max(wanted, present);
    until_ = std::clamp(until_, now, now + kLongestMemory) + kMemory;
  }

  Duration allowance(const Timers& timers, Instant now) const {
    return now < until_ ? allowance_ : timers.suspect;
  }

 private:
  static constexpr Duration kMemory = 2s;
  static constexpr Duration kLongestMemory = 8s;

  Duration allowance_{};
  Instant until_{};
};

}  // namespace plantain
