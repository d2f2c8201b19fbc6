// A router that is kept from its CPU and falls behind keeps transit traffic away (rule L19). Its neighbours
// would each have to find that out from their losses, which takes longer than recovery may. See
// journal/self-drain.md.
#pragma once

#include "common/base/decaying_penalty.hpp"

namespace plantain {

class SelfDrain {
 public:
  struct Signs {
    bool is_throttled = false;  // A worker is.
    Duration lateness{};        // That the router states.
    // Where all are short of CPU, new routes would only add to the work.
    bool has_prompt_neighbor = false;
  };

  void note(const Signs& signs, Instant now) {
    const bool suffers =
        signs.is_throttled && signs.lateness >= kHarmfulLateness && signs.has_prompt_neighbor;
    suffers_since_ = suffers ? std::min(suffers_since_, now) : kNever;
    if (!is_on_ && suffers && now >= suffers_since_ + kToHearNeighbors) {
      is_on_ = true;
      relapses_.add(1, now);
      hold_ = std::max(relapses_.hold(2 * kShortestHold, kLongestHold, now), kShortestHold);
    }
    if (signs.is_throttled) last_throttled_ = now;
    is_on_ = is_on_ && now < last_throttled_ + hold_;
  }

  bool is_on() const { return is_on_; }

 private:
  // A wait of 100 ms. A router that only answers in fits loses nothing, and the way round may lack room.
  static constexpr Duration kHarmfulLateness = 180ms;
  static constexpr Duration kToHearNeighbors = 150ms;
  // Under a quota, only traffic shows that a router is still throttled.
  static constexpr Duration kShortestHold = 1s;
  static constexpr Duration kLongestHold = 60s;

  bool is_on_ = false;
  Instant suffers_since_ = kNever;
  Instant last_throttled_{};
  DecayingPenalty relapses_{kLongestHold};
  Duration hold_{};
};

}  // namespace plantain
