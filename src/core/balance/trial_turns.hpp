// Says when a link whose traffic is being lost may try its other choice (rule B7). Trials add about a tenth
// to the loss, grow rare while it lasts, and come at other times on other links.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "common/base/time.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

inline constexpr Duration kLongestWait = 60s;

class TrialTurns {
 public:
  // `lost` is the rate of all loss that the choice can affect.
  void note(double lost, Instant now) {
    const Duration passed = std::min<Duration>(now - std::exchange(last_noted_, now), 300ms);
    if (lost == 0) return;
    if (now > std::exchange(last_loss_, now) + kCalm) {
      troubled_since_ = now;
      endured_ = 0;
    }
    endured_ += lost * (passed / 1.0s);
  }
  // A trial may be undone at once. The undoing is no trial.
  void note_switch(bool is_trial, Instant now) {
    switched_ = now;
    is_trial_ = is_trial;
    ++switches_;
    endured_ = 0;
  }

  // `risk` is by how much the other choice is thought to lose more, in a trial of about a second.
  bool has_turn(Address link, double risk, Instant now) const {
    const double draw =
        std::fmod((7.0 * raw(link.router) + 3 * raw(link.port) + switches_) * std::numbers::phi, 1);
    const Duration wait = std::clamp<Duration>((switched_ - troubled_since_) / 4, 1s, kLongestWait);
    return now - switched_ >= wait * (1 + draw / 2) && kShareForTrials * endured_ >= risk;
  }
  bool has_been_troubled_since(Instant time, Instant now) const {
    return troubled_since_ <= time && now <= last_loss_ + kCalm;
  }
  Instant switched() const { return switched_; }
  bool is_trial() const { return is_trial_; }
  // The bytes lost since the last switch or calm.
  double endured() const { return endured_; }

 private:
  static constexpr Duration kCalm = 2s;
  static constexpr double kShareForTrials = 0.1;

  Instant switched_{-1h};
  bool is_trial_ = false;
  unsigned switches_ = 0;
  Instant last_noted_{};
  Instant last_loss_{-1h};
  Instant troubled_since_{};
  double endured_ = 0;
};

}  // namespace plantain
