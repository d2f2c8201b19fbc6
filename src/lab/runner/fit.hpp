// Scales a scenario down to what a small machine can run. journal/lab-fit.md has the measurements.
#pragma once

#include <string>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// How the lab itself runs a scenario.
struct Fitting {
  Duration bundle_wait = 2ms;  // Bulk packets may wait this long to share a datagram.
  // A generator that is later than this skips what it has missed, and the run is not judged.
  Duration longest_lag = 250ms;
  std::vector<int> nice_by;  // By router; may be empty.
};

// Slows the timers and lowers the packet rate, but keeps every router and event, and runs on until every
// flow has sent. Says what it chose.
std::string fit_to_machine(Scenario& scenario, Fitting& fitting, unsigned cores);

}  // namespace plantain
