#include "core/routing/bundle.hpp"

#include <algorithm>

namespace plantain {

bool are_alike(const GraphShape& shape, EdgeIndex one, EdgeIndex other, Members members) {
  const auto have_same = [&](const EdgeLabels& labels) {
    return std::ranges::equal(labels.of(one), labels.of(other));
  };
  return shape.edges()[one].to == shape.edges()[other].to &&
         (members == Members::kAll ||
          (have_same(shape.tags()) && have_same(shape.risk_groups()) && have_same(shape.stock_routers())));
}

Bundle bundle_of(const Graph& graph, EdgeIndex edge, Members members) {
  const GraphShape& shape = *graph.shape;
  if (!shape.has_twin(edge) || graph.costs[edge] == kUnusable) return {edge};
  const NodeIndex from = shape.edges()[edge].from;
  Bundle bundle;
  for (EdgeIndex other = shape.first_edge(from); other < shape.end_edge(from); ++other) {
    if (are_alike(shape, edge, other, members) && graph.costs[other] == graph.costs[edge])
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
