// Orders upgrades by the traffic that they let the network carry.
#pragma once

#include "tools/plan/capacity.hpp"

namespace plantain {

// Rearranges `order`, which has every legacy router. Those that would add nothing stay last, as they were.
std::vector<NodeIndex> order_by_capacity(Graph graph, const CapacityModel& model,
                                         std::vector<NodeIndex> order);

}  // namespace plantain
