#include "core/paths/edge_path.hpp"

#include <bitset>

namespace plantain {

Cost clean_cost(const Graph& graph, EdgeSpan path) {
  Cost total = 0;
  for (const EdgeIndex edge : path) {
    if (!is_clean(graph.costs[edge])) return kUnusable;
    total += graph.costs[edge];
  }
  return total;
}

bool share_link(const GraphShape& shape, EdgeSpan a, EdgeSpan b) {
  std::bitset<2048> may_be_in_b;
  const auto bit = [&](EdgeIndex edge) { return may_be_in_b[edge % may_be_in_b.size()]; };
  for (const EdgeIndex edge : b) bit(edge) = true;
  for (const EdgeIndex edge : a) {
    const EdgeIndex reverse = shape.edges()[edge].reverse;
    if (!bit(edge) && !bit(reverse)) continue;
    for (const EdgeIndex other : b) {
      if (other == edge || other == reverse) return true;
    }
  }
  return false;
}

}  // namespace plantain
