#include "core/paths/edge_path.hpp"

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
  for (const EdgeIndex edge : a) {
    const EdgeIndex reverse = shape.edges()[edge].reverse;
    for (const EdgeIndex other : b) {
      if (other == edge || other == reverse) return true;
    }
  }
  return false;
}

}  // namespace plantain
