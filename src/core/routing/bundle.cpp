#include "core/routing/bundle.hpp"

#include <algorithm>

namespace plantain {

Bundle bundle_of(const Graph& graph, EdgeIndex edge, Members members) {
  if (!graph.shape->has_twin(edge) || graph.costs[edge] == kUnusable) return {edge};
  const GraphShape& shape = *graph.shape;
  const Edge& named = shape.edges()[edge];
  const auto has_same = [&](const EdgeLabels& labels, EdgeIndex other) {
    return members == Members::kAll || std::ranges::equal(labels.of(edge), labels.of(other));
  };
  Bundle bundle;
  for (EdgeIndex other = shape.first_edge(named.from); other < shape.end_edge(named.from); ++other) {
    if (shape.edges()[other].to == named.to && graph.costs[other] == graph.costs[edge] &&
        has_same(shape.tags(), other) && has_same(shape.risk_groups(), other) &&
        has_same(shape.stock_routers(), other))
      bundle.push_back(other);
  }
  return bundle;
}

EdgeIndex lasting_twin(const Graph& before, const Graph& after, EdgeIndex edge) {
  const Graph& better = before.costs[edge] < after.costs[edge] ? before : after;
  if (!is_clean(better.costs[edge]) || !joins_legacy_routers(after, edge)) return kNoEdge;
  for (const EdgeIndex twin : bundle_of(better, edge, Members::kWithSameLabels)) {
    if (twin != edge && before.costs[twin] == after.costs[twin]) return twin;
  }
  return kNoEdge;
}

bool narrows_a_bundle(const Graph& graph, std::span<const EdgeIndex> path) {
  return std::ranges::any_of(path, [&](EdgeIndex edge) {
    const std::size_t taken =
        joins_legacy_routers(graph, edge) ? bundle_of(graph, edge, Members::kWithSameLabels).size() : 1;
    return taken < bundle_of(graph, edge).size();
  });
}

}  // namespace plantain
