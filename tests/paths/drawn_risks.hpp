// Risk groups drawn over a map whose routers have sites: as trenches are, as tunnels across stock routers
// are, and with no pattern at all.
#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "core/routing/route_tree.hpp"
#include "lab/emulation/random.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

using GroupNames = std::vector<std::string>;

inline Topology regrouped(const Topology& map,
                          const std::function<GroupNames(const TopologyLink&)>& groups_of) {
  Topology result;
  for (const TopologyRouter& router : map.routers()) result.add_router(router);
  for (TopologyLink link : map.links()) {
    link.risk_groups = groups_of(link);
    result.add_link(link);
  }
  return result;
}

// Links between two sites share a trench, and leave each by one of its three ducts. A third of the routers
// have their links within the site in one tray.
inline Topology with_trenches(const Topology& map, Random& random) {
  return regrouped(map, [&](const TopologyLink& link) {
    const auto [one, other] = std::minmax(map.routers()[link.a].pop, map.routers()[link.b].pop);
    const RouterIndex last = std::max(link.a, link.b);
    if (one == other) return last % 3 == 0 ? GroupNames{"tray " + std::to_string(last)} : GroupNames{};
    return GroupNames{one + " to " + other, one + " duct " + std::to_string(random.below(3)),
                      other + " duct " + std::to_string(random.below(3))};
  });
}

// Each link is in `each` of `groups`. With few groups, this is the hardest kind.
inline Topology with_scattered_risks(const Topology& map, unsigned groups, unsigned each, Random& random) {
  return regrouped(map, [&](const TopologyLink&) {
    GroupNames names;
    for (unsigned draw = 0; draw < each; ++draw)
      names.push_back(std::to_string(draw + each * random.below(groups / each)));
    return names;
  });
}

// Only `share` of the routers remain. Each has tunnels from each of its links to the few nearest others,
// whose groups are the links and routers under them.
inline Topology as_tunnels(const Topology& map, double share, Random& random) {
  constexpr std::size_t kTunnelsPerLink = 4;
  Topology overlay;
  std::vector<NodeIndex> ends;
  Graph stock = to_graph(map);
  const GraphShape& shape = *stock.shape;
  for (RouterIndex router = 0; router < map.routers().size(); ++router) {
    if (!random.chance(share)) continue;
    overlay.add_router(map.routers()[router]);
    ends.push_back(router);
    for (EdgeIndex edge = shape.first_edge(router); edge < shape.end_edge(router); ++edge)
      stock.costs.set(edge, kUnusable);
  }
  const auto add_tunnel = [&](RouterIndex from, RouterIndex to, const std::vector<EdgeIndex>& under) {
    TopologyLink tunnel{from, to, 0, 0};
    for (const EdgeIndex index : under) {
      const Edge& edge = shape.edges()[index];
      const LinkIndex link = map.links_of(edge.from)[raw(edge.port) - 1];
      tunnel.cost_ba = tunnel.cost_ab += map.links()[link].cost_ab;
      tunnel.risk_groups.push_back("link " + std::to_string(link));
      if (edge.to != ends[to]) tunnel.risk_groups.push_back(map.routers()[edge.to].name);
    }
    if (std::max(overlay.links_of(from).size(), overlay.links_of(to).size()) < kMaxPortsPerRouter)
      overlay.add_link(tunnel);
  };
  for (RouterIndex from = 0; from < ends.size(); ++from) {
    for (EdgeIndex first = shape.first_edge(ends[from]); first < shape.end_edge(ends[from]); ++first) {
      const RouteTree tree(stock, shape.edges()[first].to);
      std::vector<std::pair<Cost, RouterIndex>> nearest;
      for (RouterIndex to = 0; to < ends.size(); ++to) {
        if (to != from && is_clean(tree[ends[to]].distance))
          nearest.emplace_back(tree[ends[to]].distance, to);
      }
      std::ranges::sort(nearest);
      nearest.resize(std::min(nearest.size(), kTunnelsPerLink));
      for (const auto& [distance, to] : nearest) {
        std::vector<EdgeIndex> under = tree.route_to(shape, ends[to]);
        under.push_back(first);
        add_tunnel(from, to, under);
      }
    }
  }
  return overlay;
}

inline Graph partly_upgraded(const Topology& map, double share, Random& random) {
  Graph graph = to_graph(map);
  for (Mode& mode : graph.modes) mode = random.chance(share) ? Mode::kMultipath : Mode::kLegacy;
  return graph;
}

}  // namespace plantain
