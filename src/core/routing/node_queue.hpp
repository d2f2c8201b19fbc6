// The frontier of a shortest-path search.
#pragma once

#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "core/routing/graph.hpp"

namespace plantain {

using QueuedNode = std::pair<Cost, NodeIndex>;
// Nearest first.
using NodeQueue = std::priority_queue<QueuedNode, std::vector<QueuedNode>, std::greater<>>;

// kUnusable if either part is.
constexpr Cost add_costs(Cost a, Cost b) { return a + b < a ? kUnusable : a + b; }

}  // namespace plantain
