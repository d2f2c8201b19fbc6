// What the links cost now, and what they have cost of late. News reaches routers at different moments and in
// different orders, so a neighbour may have routed a packet on any mixture of the two. Immutable.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

struct FormerCost {
  EdgeIndex edge = kNoEdge;
  Cost cost = 0;
  Instant replaced;
};

struct RecentCosts {
  GraphPtr latest;
  std::vector<FormerCost> former;  // Oldest first.
};

}  // namespace plantain
