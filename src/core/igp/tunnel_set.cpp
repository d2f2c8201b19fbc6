#include "core/igp/tunnel_set.hpp"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "common/base/invariant.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/stock_routes.hpp"

namespace plantain {
namespace {

using Node = IgpMap::Node;
using ArcIndex = IgpMap::ArcIndex;
using NodePairs = absl::btree_set<std::pair<Node, Node>>;  // The lower first.

// Beside those on the IGP's routes. See journal/stock-tunnels.md for what other numbers give.
constexpr std::size_t kRoutersPerInterface = 4;
constexpr std::size_t kFewPorts = 32;

struct Candidate {
  std::array<ArcIndex, 2> interfaces;
  std::array<Cost, 2> costs;
  bool is_sideways = false;
  bool is_direct = false;

  auto rank() const { return std::tuple(costs[0] + costs[1], is_sideways, interfaces); }
};

// Every two interfaces that have a clear way to each other, cheapest first.
std::vector<Candidate> all_candidates(const IgpMap& map, StockRoutes& routes) {
  const std::vector<IgpMap::Arc>& arcs = map.arcs();
  std::vector<std::vector<ArcIndex>> leading_to(map.routers().size());
  for (const ArcIndex interface : map.interfaces()) leading_to[arcs[interface].to].push_back(interface);

  // It would bring the backbone's traffic into an area that the IGP spares it.
  const auto is_transit = [&](Node a, Node b) {
    return map.kind() == AreaKind::kOuter && map.routers()[a].is_border && map.routers()[b].is_border;
  };
  std::vector<Candidate> candidates;
  absl::btree_map<std::pair<ArcIndex, ArcIndex>, StockRoutes::Way> one_way;
  for (const ArcIndex to : map.interfaces()) {
    if (map.is_upgraded(arcs[to].to)) {
      const ArcIndex from = arcs[to].reverse;
      if (from < to && std::ranges::binary_search(map.interfaces(), from))
        candidates.push_back(
            {.interfaces = {from, to}, .costs = {arcs[from].cost, arcs[to].cost}, .is_direct = true});
      continue;
    }
    routes.aim_at_interface(to);
    for (const Node node : routes.sources()) {
      if (map.is_upgraded(node) || map.routers()[node].is_overloaded) continue;
      const StockRoutes::Way& way = routes.way_from(node);
      for (const ArcIndex from : leading_to[node]) {
        if (arcs[from].from == arcs[to].from || is_transit(arcs[from].from, arcs[to].from)) continue;
        if (from > to) {
          one_way[{to, from}] = way;
        } else if (const auto back = one_way.find({from, to}); back != one_way.end()) {
          candidates.push_back({{from, to},
                                {arcs[from].cost + way.cost, arcs[to].cost + back->second.cost},
                                way.is_sideways || back->second.is_sideways});
        }
      }
    }
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);
  return candidates;
}

// Those that the IGP joins, in either direction, with no upgraded router between.
NodePairs adjacent_routers(const IgpMap& map, StockRoutes& routes) {
  NodePairs pairs;
  for (const auto& [id, target] : map.upgraded()) {
    routes.aim_at_router(target);
    for (const Node node : routes.sources()) {
      if (map.is_upgraded(node)) pairs.insert(std::minmax(node, target));
    }
  }
  return pairs;
}

// Where tunnels are few, ports are cheap and each may be some pair's only second path.
void top_up(const IgpMap& map, const std::vector<Candidate>& spare, std::vector<Candidate>& kept) {
  std::vector<std::size_t> ports(map.routers().size());
  const auto ports_at = [&](ArcIndex interface) -> std::size_t& { return ports[map.arcs()[interface].from]; };
  for (const Candidate& candidate : kept) {
    for (const ArcIndex interface : candidate.interfaces) ++ports_at(interface);
  }
  for (const Candidate& candidate : spare) {
    const auto [a, b] = candidate.interfaces;
    if (candidate.is_sideways || std::max(ports_at(a), ports_at(b)) >= kFewPorts) continue;
    ++ports_at(a);
    ++ports_at(b);
    kept.push_back(candidate);
  }
}

std::vector<Candidate> prune(const IgpMap& map, const std::vector<Candidate>& candidates,
                             NodePairs unjoined) {
  std::vector<Candidate> kept;
  std::vector<Candidate> others;
  std::vector<Candidate> spare;
  absl::btree_map<ArcIndex, absl::btree_set<Node>> reached;
  for (const Candidate& candidate : candidates) {
    const std::array nodes{map.arcs()[candidate.interfaces[0]].from,
                           map.arcs()[candidate.interfaces[1]].from};
    bool is_wanted = false;
    for (const int end : {0, 1}) {
      absl::btree_set<Node>& routers = reached[candidate.interfaces[end]];
      is_wanted |= !candidate.is_sideways && routers.size() < kRoutersPerInterface &&
                   routers.insert(nodes[1 - end]).second;
    }
    if (unjoined.erase(std::pair<Node, Node>(std::minmax(nodes[0], nodes[1]))) != 0 || candidate.is_direct) {
      kept.push_back(candidate);
    } else {
      (is_wanted ? others : spare).push_back(candidate);
    }
  }
  kept.insert(kept.end(), others.begin(), others.end());
  top_up(map, spare, kept);
  return kept;
}

TunnelEnd end_at(const IgpMap& map, ArcIndex interface, Cost cost) {
  const IgpMap::Arc& arc = map.arcs()[interface];
  const IpPrefix address = arc.end().value_or(IpPrefix{});
  // The largest cost would drain it.
  return {map.routers()[arc.from].upgraded, address, map.arcs()[arc.reverse].address.value_or(address),
          static_cast<std::uint32_t>(std::min<Cost>(cost, kMaxLinkCost - 1))};
}

void add_once(const std::string& name, std::vector<std::string>& names) {
  if (std::ranges::count(names, name) == 0) names.push_back(name);
}

std::vector<Tunnel> describe(const IgpMap& map, const std::vector<Candidate>& kept, StockRoutes& routes) {
  // By destination first, so that each is searched once.
  std::map<ArcIndex, std::map<ArcIndex, std::vector<ArcIndex>>> crossed;
  for (const auto& [ends, costs, is_sideways, is_direct] : kept) {
    if (is_direct) continue;
    for (const int end : {0, 1}) crossed[ends[1 - end]][ends[end]];
  }
  for (auto& [to, by_source] : crossed) {
    routes.aim_at_interface(to);
    for (auto& [from, arcs] : by_source) arcs = routes.arcs_from(map.arcs()[from].to);
  }

  std::vector<Tunnel> tunnels;
  for (const auto& [ends, costs, is_sideways, is_direct] : kept) {
    Tunnel tunnel{{end_at(map, ends[0], costs[0]), end_at(map, ends[1], costs[1])}};
    const auto cross = [&](ArcIndex index) {
      const IgpMap::Router& next = map.routers()[map.arcs()[index].to];
      add_once(map.arcs()[index].link, tunnel.links);
      if (next.upgraded == RouterId::kNone) return add_once(next.name, tunnel.stock_routers);
      PLANTAIN_INVARIANT(next.upgraded == tunnel.ends[0].router || next.upgraded == tunnel.ends[1].router);
    };
    for (const int end : {0, 1}) {
      cross(ends[end]);
      std::ranges::for_each(crossed[ends[1 - end]][ends[end]], cross);
    }
    absl::btree_set<Node> left;
    for (const ArcIndex index : crossed[ends[1]][ends[0]])
      tunnel.forks |= !left.insert(map.arcs()[index].from).second;
    tunnels.push_back(std::move(tunnel));
  }
  return tunnels;
}

}  // namespace

std::vector<Tunnel> choose_tunnels(const IgpMap& map, RouterId only) {
  StockRoutes routes(map);
  const std::vector<Candidate> all = all_candidates(map, routes);
  const NodePairs adjacent = adjacent_routers(map, routes);
  // Routers of 0.10.0 know only those between numbered links, so the others must not change that choice.
  const auto has_alias = [&](const Candidate& candidate) {
    return map.arcs()[candidate.interfaces[0]].alias || map.arcs()[candidate.interfaces[1]].alias;
  };
  std::vector<Candidate> numbered;
  std::ranges::remove_copy_if(all, std::back_inserter(numbered), has_alias);
  std::vector<Candidate> kept = prune(map, numbered, adjacent);
  if (numbered.size() < all.size())
    std::ranges::copy_if(prune(map, all, adjacent), std::back_inserter(kept), has_alias);
  if (only != RouterId::kNone) {
    const auto is_own = [&](ArcIndex interface) {
      return map.routers()[map.arcs()[interface].from].upgraded == only;
    };
    for (Candidate& candidate : kept) {
      if (!is_own(candidate.interfaces[1])) continue;
      std::ranges::reverse(candidate.interfaces);
      std::ranges::reverse(candidate.costs);
    }
    std::erase_if(kept, [&](const Candidate& candidate) { return !is_own(candidate.interfaces[0]); });
  }
  return describe(map, kept, routes);
}

Graph graph_of(const IgpMap& map, std::span<const Tunnel> tunnels) {
  std::map<RouterId, std::size_t> ports;
  std::vector<Link> links;
  std::map<Address, Cost> costs;
  StatedLabels labels;
  for (const auto& [ends, physical_links, stock_routers, forks] : tunnels) {
    if (std::max(ports[ends[0].router], ports[ends[1].router]) == kPortSlots - 1) continue;
    const auto take_port = [&](const TunnelEnd& end) {
      const Address port{end.router, static_cast<PortNumber>(++ports[end.router])};
      costs[port] = end.cost;
      return port;
    };
    const Address near = take_port(ends[0]);
    links.push_back({near, take_port(ends[1])});
    for (const std::string& name : physical_links)
      labels.risk_groups.push_back({name, near.router, {near.port}});
    for (const std::string& name : stock_routers)
      labels.stock_routers.push_back({name, near.router, {near.port}});
  }
  std::vector<RouterId> routers;
  routers.reserve(map.upgraded().size());
  for (const auto& [id, node] : map.upgraded()) routers.push_back(id);
  const auto shape = std::make_shared<const GraphShape>(routers, links, labels);
  std::vector<Cost> by_edge(shape->edges().size());
  for (EdgeIndex edge = 0; edge < by_edge.size(); ++edge) by_edge[edge] = costs[shape->near_end(edge)];
  return {shape, EdgeCosts(by_edge), std::vector(routers.size(), Mode::kMultipath)};
}

}  // namespace plantain
