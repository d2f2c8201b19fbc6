// Lists every simple path of a small graph and asks the hop-by-hop model whether it is carriable.
#pragma once

#include <bitset>
#include <set>
#include <vector>

#include "core/forward/path_table.hpp"
#include "routing/small_graphs.hpp"

namespace plantain::testing {

using Route = std::vector<EdgeIndex>;

class BruteForce {
 public:
  explicit BruteForce(const Graph& graph) : graph_(graph), edges_(graph.shape->edges()), forwarding_(graph) {}

  Cost shortest(NodeIndex from, NodeIndex to) const { return forwarding_.distance(from, to); }

  bool is_carriable(const Route& route, NodeIndex from, NodeIndex to) const {
    return is_clean(cost_of(route)) && is_followed(route, from, to);
  }

  // A detour may have as much penalty as the default route.
  bool is_carriable_detour(const Route& route, NodeIndex from, NodeIndex to) const {
    const Cost cost = cost_of(route);
    return cost < kSuspectPenalty && cost / kDrainedPenalty == shortest(from, to) / kDrainedPenalty &&
           is_followed(route, from, to);
  }

  bool is_followed(const Route& route, NodeIndex from, NodeIndex to) const {
    std::set<NodeIndex> seen{from};
    NodeIndex at = from;
    Route stretch;
    for (const EdgeIndex edge : route) {
      if (edges_[edge].from != at) return false;
      if (!seen.insert(edges_[edge].to).second) return false;
      if (at != from && is_legacy(at) && is_legacy(edges_[edge].to)) {
        stretch.push_back(edge);
      } else if (!stretch.empty()) {
        if (forwarding_.route(edges_[stretch.front()].from, at) != stretch) return false;
        stretch.clear();
      }
      at = edges_[edge].to;
    }
    return at == to && (stretch.empty() || forwarding_.route(edges_[stretch.front()].from, to) == stretch);
  }

  bool are_disjoint(const Route& a, const Route& b) const { return (links_of(a) & links_of(b)).none(); }

  std::vector<Route> routes(NodeIndex from, NodeIndex to) const {
    std::vector<Route> found;
    Route route;
    list_routes(from, to, std::uint64_t{1} << from, route, found);
    return found;
  }

  PairStatus status(NodeIndex from, NodeIndex to) const {
    if (is_legacy(to)) return PairStatus::kLegacyEgress;
    std::vector<Route> routes = this->routes(from, to);
    if (!has_pair(routes)) return PairStatus::kNoDisjointPaths;
    std::erase_if(routes, [&](const Route& each) { return !is_carriable(each, from, to); });
    return has_pair(routes) ? PairStatus::kFound : PairStatus::kImpossible;
  }

  std::size_t shared_risks(const Route& a, const Route& b) const {
    return (risks_of(a) & risks_of(b)).count();
  }

  // Among link-disjoint carriable pairs.
  std::size_t fewest_shared_risks(NodeIndex from, NodeIndex to) const {
    std::size_t fewest = SIZE_MAX;
    std::vector<std::pair<LinkSet, GroupSet>> earlier;
    for (const Route& route : routes(from, to)) {
      if (!is_carriable(route, from, to)) continue;
      const auto [links, risks] = earlier.emplace_back(links_of(route), risks_of(route));
      for (const auto& [other_links, other_risks] : earlier) {
        if ((links & other_links).none()) fewest = std::min(fewest, (risks & other_risks).count());
      }
    }
    return fewest;
  }

 private:
  using LinkSet = std::bitset<128>;
  using GroupSet = std::bitset<64>;

  GroupSet risks_of(const Route& route) const {
    GroupSet risks;
    for (const EdgeIndex edge : route) {
      for (const LabelIndex group : graph_.shape->risk_groups().of(edge)) risks.set(group);
    }
    return risks;
  }

  bool is_legacy(NodeIndex node) const { return graph_.modes[node] == Mode::kLegacy; }

  Cost cost_of(const Route& route) const {
    Cost sum = 0;
    for (const EdgeIndex edge : route) {
      if (edge == kNoEdge || graph_.costs[edge] == kUnusable) return kUnusable;
      sum += graph_.costs[edge];
    }
    return sum;
  }

  LinkSet links_of(const Route& route) const {
    LinkSet links;
    for (const EdgeIndex edge : route) links.set(std::min(edge, edges_[edge].reverse));
    return links;
  }

  bool has_pair(const std::vector<Route>& routes) const {
    std::vector<LinkSet> earlier;
    for (const Route& route : routes) {
      const LinkSet links = links_of(route);
      for (const LinkSet& other : earlier) {
        if ((links & other).none()) return true;
      }
      earlier.push_back(links);
    }
    return false;
  }

  void list_routes(NodeIndex at, NodeIndex to, std::uint64_t seen, Route& route,
                   std::vector<Route>& routes) const {
    if (at == to) return routes.push_back(route);
    for (EdgeIndex edge = graph_.shape->first_edge(at); edge < graph_.shape->end_edge(at); ++edge) {
      const std::uint64_t next = std::uint64_t{1} << edges_[edge].to;
      if ((seen & next) != 0 || !is_clean(graph_.costs[edge])) continue;
      route.push_back(edge);
      list_routes(edges_[edge].to, to, seen | next, route, routes);
      route.pop_back();
    }
  }

  Graph graph_;
  const std::vector<Edge>& edges_;
  HopByHop forwarding_;
};

}  // namespace plantain::testing
