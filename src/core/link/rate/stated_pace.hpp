// How much of `capacity_mbps` a link's data may take (rule L6).
#pragma once

#include <algorithm>

#include "core/link/rate/rate_controller.hpp"

namespace plantain {

// The rest is for control, and for the Ethernet header that a shaper counts.
inline constexpr double kPacedShare = 0.98;

// Beats take the same of any link, which on a slow one is more than that share leaves.
inline double pace_for(double capacity) {
  return std::clamp(capacity * (1 + kPacedShare) / 2 - kRateDoubt, capacity / 2, capacity * kPacedShare);
}

}  // namespace plantain
