#include "tools/topology/router_views.hpp"

#include "core/routing/edge_penalty.hpp"

namespace plantain {
namespace {

Cost cost_of(const Topology& topology, const LiveState& live, LinkIndex index, RouterIndex from,
             std::optional<RouterIndex> self) {
  const TopologyLink& link = topology.links()[index];
  const Cost cost = link.cost_from(from);
  return cost +
         EdgePenalty{.of_link = std::max(live.links[index].penalty, link.routed_cost_from(from) - cost),
                     .leaves_other_drained_router = live.drained[from] && from != self,
                     .enters_drained_self = live.drained[link.other(from)] && link.other(from) == self,
                     .is_standby = live.links[index].is_standby}
             .total();
}

}  // namespace

Graph common_view(const Topology& topology, std::vector<Mode> modes) {
  Graph graph = to_graph(topology);
  graph.modes = std::move(modes);
  const std::optional<LiveState>& live = topology.live();
  for (EdgeIndex index = 0; live && index < graph.costs.size(); ++index) {
    const Edge& edge = graph.shape->edges()[index];
    graph.costs.set(index, cost_of(topology, *live, topology.link_of(edge), edge.from, std::nullopt));
  }
  return graph;
}

OwnViews::OwnViews(const Topology& topology) {
  const std::optional<LiveState>& live = topology.live();
  for (RouterIndex router = 0; live && router < live->drained.size(); ++router) {
    if (!live->drained[router]) continue;
    for (const LinkIndex link : topology.links_of(router))
      drained_[router].emplace_back(
          cost_of(topology, *live, link, router, router),
          cost_of(topology, *live, link, topology.links()[link].other(router), router));
  }
}

Graph OwnViews::of(NodeIndex router, Graph common) const {
  if (!differs_for(router)) return common;
  EdgeIndex edge = common.shape->first_edge(router);
  for (const auto& [out, in] : drained_.at(router)) {
    if (common.costs[edge] != kUnusable) {
      common.costs.set(edge, out);
      common.costs.set(common.shape->edges()[edge].reverse, in);
    }
    ++edge;
  }
  return common;
}

}  // namespace plantain
