// Draws bursts of faults: the cases that are known to be hard, and plain disorder.
#pragma once

#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain::sim {

// One to three overlapping episodes from `start` on, in order of time. Some faults are never undone.
// An event may make no sense where it lands, such as pausing a router that another episode crashed.
// `with_restarts` adds as many more, in each of which routers restart.
std::vector<Event> draw_burst(Random& random, const Topology& topology, Duration start, bool with_restarts);

}  // namespace plantain::sim
