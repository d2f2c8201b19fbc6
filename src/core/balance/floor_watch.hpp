// Decides whether a full link asks pairs for less than a twentieth of their flows (rule B4). So few do not
// surely spread, which is worth it only if it is they that overfill the link. The link cannot tell whose its
// packets are, so it compares its load with and without them.
#pragma once

#include <optional>

#include "core/balance/load_history.hpp"

namespace plantain {

class FloorWatch {
 public:
  // After each reading, with the link's price.
  void note(const LinkReading& reading, double price, Instant now);

  bool thins() const { return state_ == State::kThinning; }

 private:
  enum class State : std::uint8_t { kCheap, kThinning, kSparing };

  void judge_thinning(double price, Instant now);
  void judge_sparing();
  void enter(State state, double load);

  State state_ = State::kCheap;
  LoadHistory history_;  // Since the last finding.
  // These are shares of the link's rate.
  double load_before_ = 0;  // In the last state, until the comparison is made.
  double highest_load_ = 0;
  double floors_load_ = 0;  // What thinning took away.
  Instant compared_ = Instant::min();
};

}  // namespace plantain
