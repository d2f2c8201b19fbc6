#include "core/paths/held_path.hpp"

#include "core/paths/shared_risk.hpp"

namespace plantain {

PathHops hops_of(const Graph& graph, EdgeSpan path) {
  const GraphShape& shape = *graph.shape;
  PathHops hops;
  for (const EdgeIndex index : path) {
    const Edge& edge = shape.edges()[index];
    hops.push_back(
        {shape.id_of(edge.from), edge.port, hops.empty() ? Mode::kMultipath : graph.modes[edge.from]});
  }
  return hops;
}

void HeldPath::split_and_encode(PathContext& context) {
  const Graph& graph = *context.views[kLatest];
  const auto old_stretches = stretches;
  stretches.clear();
  for_each_stretch(graph, edges, [&](EdgeSpan run) { stretches.push_back(context.stretches.acquire(run)); });
  for (const StretchBook::Id stretch : old_stretches) context.stretches.release(stretch);
  const NodeIndex egress = graph.shape->edges()[edges.back()].to;
  const Bytes encoded =
      encode_path_id(hops_of(graph, edges), graph.shape->id_of(egress), graph.modes[egress]);
  id.assign(encoded.begin(), encoded.end());
}

void HeldPath::release(StretchBook& book) const {
  for (const StretchBook::Id stretch : stretches) book.release(stretch);
}

Cost HeldPath::carriable_cost(View view, const PathContext& context) const {
  const Graph& graph = *context.views[view];
  for (const StretchBook::Id stretch : stretches) {
    if (!context.stretches.is_carried(stretch, view)) return kUnusable;
  }
  if (context.modes_differ) {
    for (const EdgeIndex edge : edges) {
      const NodeIndex node = graph.shape->edges()[edge].to;
      if (graph.modes[node] != context.views[kLatest]->modes[node]) return kUnusable;
    }
  }
  return recrossing(*graph.shape, edges) ? kUnusable : clean_cost(graph, edges);
}

}  // namespace plantain
