#pragma once

#include "tools/topology/forest.hpp"

namespace plantain {

// The most hops between two routers that can reach each other. `forest` must span the topology.
std::size_t diameter_hops(const Topology& topology, Forest forest);

}  // namespace plantain
