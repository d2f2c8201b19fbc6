#include "core/balance/last_resorts.hpp"

#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

constexpr Cost penalty_in(Cost cost) { return cost - without_penalty(cost); }

bool has_last_resort(const Graph& graph) {
  for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
    if (!is_clean(graph.costs[edge]) && graph.costs[edge] < kSuspectPenalty) return true;
  }
  return false;
}

}  // namespace

GraphPtr with_last_resorts(const GraphPtr& graph, NodeIndex source) {
  if (!has_last_resort(*graph)) return graph;
  const RouteTree tree(*graph, source);
  const std::vector<Edge>& edges = graph->shape->edges();
  auto view = std::make_shared<Graph>(*graph);
  bool leaves_by_last_resort = false;
  for (EdgeIndex edge = 0; edge < edges.size(); ++edge) {
    const Cost cost = graph->costs[edge];
    const Cost before = tree[edges[edge].from].distance;
    if (cost >= kSuspectPenalty || before >= kSuspectPenalty) continue;
    if (penalty_in(before) + penalty_in(cost) == penalty_in(tree[edges[edge].to].distance)) {
      view->costs.set(edge, cost - penalty_in(cost));
      leaves_by_last_resort |= edges[edge].from == source && !is_clean(cost);
    } else if (is_clean(cost)) {
      view->costs.set(edge, cost + kDrainedPenalty);
    }
  }
  // Others may count no router's drain on such a link (rule T2), so their default routes may lead back here.
  for (EdgeIndex out = graph->shape->first_edge(source); out < graph->shape->end_edge(source); ++out) {
    const Cost cost = graph->costs[edges[out].reverse];
    if (leaves_by_last_resort && cost / kDrainedPenalty == 1)
      view->costs.set(edges[out].reverse, cost - kDrainedPenalty);
  }
  return view;
}

}  // namespace plantain
