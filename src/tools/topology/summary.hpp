#pragma once

#include "tools/topology/topology.hpp"

namespace plantain {

// The facts about a network's shape that decide what multipath can do in it.
struct TopologySummary {
  std::size_t parallel_links = 0;  // Beyond the first between a pair.
  std::size_t bridges = 0;         // Links whose loss splits the network.
  std::size_t components = 0;
  std::size_t largest_degree = 0;
  std::size_t routers_without_position = 0;
  std::size_t diameter_hops = 0;  // Between routers that can reach each other.
};

TopologySummary summarize(const Topology& topology);

}  // namespace plantain
