// Random changes, each undone a little later.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace plantain {

struct Churn {
  Duration from{};
  Duration to{};
  double per_second = 0;         // A change and its repair count as two, and a stall as one.
  std::vector<EventKind> kinds;  // link_down, link_cut, cost, drain (of a link), crash, pause, stop, stall.
  // Changes come evenly and take the kinds in turn. A batch of them is made, and then undone in order.
  bool isolated = false;
  std::int64_t batch = 1;
  // Only links and transit routers on the probes' shortest paths.
  bool probed_only = false;

  // How long a change lasts, unless they are isolated.
  Duration shortest_hold = 500ms;
  Duration longest_hold = 3s;

  Duration shortest_stall = 20ms;
  Duration longest_stall = kLongestScenarioStall;
  float stall_loss = 0;
};

// Adds the churn's events to the scenario's. It leaves alone what an earlier event still holds.
void add_churn(Scenario& scenario, const Churn& churn);

}  // namespace plantain
