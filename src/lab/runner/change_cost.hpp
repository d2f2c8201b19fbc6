// Separates what changes cost from what beats cost all the time, which is several times more.
#pragma once

#include <optional>
#include <span>

#include "lab/check/run.hpp"
#include "lab/runner/usage_meter.hpp"

namespace plantain {

// What was used between two readings.
struct UsageSlice {
  Usage used;
  bool is_in_lull = false;  // The scenario changes nothing in it or shortly before.

  // A lull can still hold false alarms, or work left over, so the routers' counters have the last word.
  bool is_quiet() const { return is_in_lull && used.adverts_stored == 0 && used.planner_seconds == 0; }
};

struct ChangeCost {
  Usage changing;
  Usage quiet;
  std::optional<ControlCpu> cpu;  // None without two quiet slices.
};

ChangeCost change_cost(std::span<const UsageSlice> slices);

}  // namespace plantain
