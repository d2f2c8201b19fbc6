#include "core/paths/graph_change.hpp"

#include <algorithm>

namespace plantain {

std::vector<EdgeIndex> changes_that_matter(const Graph& before, const Graph& after) {
  std::vector<EdgeIndex> edges = edges_with_other_cost(before, after);
  std::erase_if(edges,
                [&](EdgeIndex edge) { return !is_clean(std::min(before.costs[edge], after.costs[edge])); });
  return edges;
}

Renumbering::Renumbering(const GraphShape& before, const GraphShape& after)
    : edges_(before.edges().size(), kNoEdge) {
  for (EdgeIndex edge = 0; edge < edges_.size(); ++edge) {
    const EdgeIndex reverse = before.edges()[edge].reverse;
    if (reverse < edge) continue;
    const EdgeIndex now = after.edge_at(before.near_end(edge));
    if (now == kNoEdge || after.far_end(now) != before.far_end(edge)) continue;
    edges_[edge] = now;
    edges_[reverse] = after.edges()[now].reverse;
  }
}

bool Renumbering::keeps(EdgeSpan path) const {
  return std::none_of(path.begin(), path.end(), [this](EdgeIndex edge) { return edges_[edge] == kNoEdge; });
}

void Renumbering::apply(EdgePath& path) const {
  for (EdgeIndex& edge : path) edge = edges_[edge];
}

GraphPtr Renumbering::apply(const Graph& before, const Graph& after) const {
  Graph graph{.shape = after.shape, .modes = after.modes};
  std::vector<Cost> costs(after.costs.size(), kUnusable);
  for (EdgeIndex edge = 0; edge < edges_.size(); ++edge) {
    if (edges_[edge] == kNoEdge) continue;
    costs[edges_[edge]] = before.costs[edge];
    graph.modes[after.shape->edges()[edges_[edge]].from] = before.modes[before.shape->edges()[edge].from];
  }
  graph.costs = EdgeCosts(costs);
  return std::make_shared<const Graph>(std::move(graph));
}

GraphPtr Renumbering::apply_beside(const Graph& before, const Graph& twin,
                                   const Graph& renumbered_twin) const {
  auto graph = std::make_shared<Graph>(renumbered_twin);
  for (const EdgeIndex edge : edges_with_other_cost(twin, before)) {
    if (edges_[edge] != kNoEdge) graph->costs.set(edges_[edge], before.costs[edge]);
  }
  return graph;
}

}  // namespace plantain
