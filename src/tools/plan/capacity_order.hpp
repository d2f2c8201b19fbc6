// Orders upgrades by the traffic that they let the network carry.
#pragma once

#include "tools/plan/capacity.hpp"

namespace plantain {

// Rearranges `order`, which has every legacy router. Those that would add nothing stay last, as they were.
std::vector<NodeIndex> order_by_capacity(Graph graph, const CapacityModel& model,
                                         std::vector<NodeIndex> order);

struct Relief {
  std::vector<NodeIndex> upgrades;  // A beginning of the order. Empty if none is needed, or none is enough.
  bool is_enough = false;
};

// The upgrades after which the network carries `traffic`, in the unit of the links' capacities.
Relief find_relief(const Graph& graph, const CapacityModel& model, std::span<const NodeIndex> order,
                   double traffic);

}  // namespace plantain
