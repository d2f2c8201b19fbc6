// Sends some routers' streams to their access ports, open loop. It runs in a process of its own.
#pragma once

#include <filesystem>

#include "lab/runner/fit.hpp"
#include "lab/runner/placement.hpp"
#include "lab/runner/traffic_tally.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {

// One generator's or one sink's share of a host's traffic.
struct TrafficJob {
  const Scenario& scenario;
  const TrafficModel& model;
  const Placement& placement;
  std::vector<RouterIndex> routers;
  std::filesystem::path logs;
  const Fitting& fitting;
  TrafficTally& tally;

  // Blocks until the lab has chosen it.
  Instant await_zero() const;
};

// Real customers do not queue for their router's cores. So a generator or a sink that has once been kept
// waiting outranks the routers from then on, as far as Linux allows.
class CustomerPriority {
 public:
  void note_lag(Duration lag);

 private:
  bool is_raised_ = false;
};

// Returns at the scenario's end.
void run_generator(const TrafficJob& job);

}  // namespace plantain
