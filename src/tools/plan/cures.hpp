// Finds upgrades that let stuck pairs spread.
#pragma once

#include <span>
#include <vector>

#include "tools/plan/census.hpp"
#include "tools/topology/router_views.hpp"

namespace plantain {

struct CureStep {
  NodeIndex router = 0;
  std::size_t pairs = 0;  // Cured by this upgrade, given those before it.
};

struct Cures {
  std::vector<CureStep> steps;  // Together they cure every pair that has a cure.
  // By stuck pair: the routers among `steps` that it needs. Empty if a path would have too many hops.
  std::vector<std::vector<NodeIndex>> by_pair;
};

// The cures are certain, and few, but may not be the fewest.
Cures find_cures(const Graph& graph, std::span<const StuckPair> stuck, const OwnViews& views = {});

}  // namespace plantain
