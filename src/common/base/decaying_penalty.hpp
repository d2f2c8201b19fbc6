// A record of offences that fades, as in BGP's flap damping (RFC 2439). Whatever keeps failing is held for
// longer each time, and whatever behaves is forgiven without a ladder to climb down.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/base/time.hpp"

namespace plantain {

class DecayingPenalty {
 public:
  explicit DecayingPenalty(Duration half_life) : half_life_(half_life) {}

  void add(double points, Instant now) {
    points_ = value(now) + points;
    added_ = now;
  }

  double value(Instant now) const {
    return points_ * std::exp2(-(std::max(now - added_, Duration{}) / 1.0s) / (half_life_ / 1.0s));
  }

  // One point is free. Two cost `first`, and each further one doubles that. Points count to the nearest.
  Duration hold(Duration first, Duration longest, Instant now) const {
    const double points = std::round(value(now));
    if (points < 2) return {};
    return std::chrono::duration_cast<Duration>(std::min(first * std::exp2(points - 2), longest * 1.0));
  }

 private:
  Duration half_life_;
  double points_ = 0;
  Instant added_{};
};

}  // namespace plantain
