// The ways that traffic takes while no link is nearly full: the routers' own paths, with their own shares.
#pragma once

#include "tools/plan/plain_loads.hpp"

namespace plantain {

// `demands` are all from one router, and `graph` is its view. Each result is the part of a demand, in Mbit/s,
// that takes one path. A demand that has no route gives one with no path.
std::vector<SampledPair> planned_flows(const Graph& graph, std::span<const Demand> demands);

}  // namespace plantain
