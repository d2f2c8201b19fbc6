// Receives what some routers deliver, verifies every byte and notes each arrival. It runs in a process
// of its own.
#pragma once

#include "lab/runner/generator.hpp"

namespace plantain {

// Returns when the scenario's last packet has had time to arrive.
void run_sink(const TrafficJob& job);

}  // namespace plantain
