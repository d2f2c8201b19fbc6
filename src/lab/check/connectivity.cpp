#include "lab/check/connectivity.hpp"

#include <algorithm>
#include <queue>

namespace plantain {
namespace {

template <typename CanUse>
Groups flood_groups(const Snapshot& network, CanUse can_use) {
  std::vector<std::uint16_t> group(network.routers.size(), Groups::kNoGroup);
  std::vector<RouterIndex> pending;
  for (RouterIndex first = 0; first < group.size(); ++first) {
    if (group[first] != Groups::kNoGroup || !network.routers[first].running) continue;
    group[first] = static_cast<std::uint16_t>(first);
    pending.push_back(first);
    while (!pending.empty()) {
      const RouterIndex router = pending.back();
      pending.pop_back();
      for (const LinkIndex link : network.topology.links_of(router)) {
        const RouterIndex next = network.topology.links()[link].other(router);
        if (group[next] != Groups::kNoGroup || !can_use(link)) continue;
        group[next] = group[first];
        pending.push_back(next);
      }
    }
  }
  return Groups(std::move(group));
}

// Depth first from `root`, lowest port first. enter(from, link, to) says whether to go on to `to`;
// leave(from, link, to) is called on the way back.
template <typename Enter, typename Leave>
void walk_depth_first(const Topology& topology, RouterIndex root, Enter enter, Leave leave) {
  struct Frame {
    RouterIndex router;
    LinkIndex arrived_by;
    std::size_t next_port;
  };
  std::vector<Frame> stack{{root, kNoLink, 0}};
  while (!stack.empty()) {
    const Frame frame = stack.back();
    const auto links = topology.links_of(frame.router);
    if (frame.next_port == links.size()) {
      stack.pop_back();
      if (!stack.empty()) leave(stack.back().router, frame.arrived_by, frame.router);
      continue;
    }
    const LinkIndex link = links[stack.back().next_port++];
    const RouterIndex next = topology.links()[link].other(frame.router);
    if (link != frame.arrived_by && enter(frame.router, link, next)) stack.push_back({next, link, 0});
  }
}

// Tarjan's method: a link is a bridge if nothing below it in the walk reaches back above it.
std::vector<bool> clean_bridges(const Snapshot& network) {
  std::vector<bool> is_bridge(network.links.size());
  std::vector<std::size_t> order(network.routers.size());
  std::vector<std::size_t> highest_reached(order.size());
  std::size_t entered = 0;
  const auto enter = [&](RouterIndex from, LinkIndex link, RouterIndex to) {
    if (!network.links[link].is_clean()) return false;
    if (order[to] != 0) {
      highest_reached[from] = std::min(highest_reached[from], order[to]);
      return false;
    }
    order[to] = highest_reached[to] = ++entered;
    return true;
  };
  const auto leave = [&](RouterIndex from, LinkIndex link, RouterIndex to) {
    highest_reached[from] = std::min(highest_reached[from], highest_reached[to]);
    is_bridge[link] = highest_reached[to] > order[from];
  };
  for (RouterIndex root = 0; root < order.size(); ++root) {
    if (order[root] != 0) continue;
    order[root] = highest_reached[root] = ++entered;
    walk_depth_first(network.topology, root, enter, leave);
  }
  return is_bridge;
}

// Routers use a drained link only if there is no other way, and a lossy one only after that.
std::uint64_t cost_from(const Snapshot& network, LinkEnd end) {
  const LinkTruth& truth = network.links[end.link];
  if (truth.failed) return kFar;
  const std::uint64_t last_resort = truth.lossy ? kCostOfLoss : truth.drained[end.side] ? kCostOfADrain : 0;
  return truth.cost[end.side] + last_resort;
}

}  // namespace

std::vector<std::uint64_t> distances_from(const Topology& topology, RouterIndex source,
                                          const std::function<std::uint64_t(LinkEnd)>& cost) {
  using Entry = std::pair<std::uint64_t, RouterIndex>;
  std::vector<std::uint64_t> distance(topology.routers().size(), kFar);
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> pending;
  pending.emplace(distance[source] = 0, source);
  while (!pending.empty()) {
    const auto [so_far, router] = pending.top();
    pending.pop();
    if (so_far > distance[router]) continue;
    for (const LinkIndex link : topology.links_of(router)) {
      const RouterIndex next = topology.links()[link].other(router);
      const std::uint64_t total = so_far + cost(end_at(topology, link, router));
      if (total < distance[next]) pending.emplace(distance[next] = total, next);
    }
  }
  return distance;
}

Groups connected_groups(const Snapshot& network, Usable usable) {
  return flood_groups(network, [&](LinkIndex link) {
    const TopologyLink& ends = network.topology.links()[link];
    if (usable == Usable::kFed && (network.routers[ends.a].starved || network.routers[ends.b].starved))
      return false;
    return usable == Usable::kHealthy ? network.links[link].is_healthy() : !network.links[link].failed;
  });
}

Groups twice_connected_groups(const Snapshot& network) {
  const std::vector<bool> is_bridge = clean_bridges(network);
  return flood_groups(network,
                      [&](LinkIndex link) { return network.links[link].is_clean() && !is_bridge[link]; });
}

bool share_no_link(const LinkPath& a, const LinkPath& b) {
  return std::find_first_of(a.begin(), a.end(), b.begin(), b.end()) == a.end();
}

std::vector<bool> reached_without(const Snapshot& network, RouterIndex start, RouterIndex avoided) {
  const Groups groups = flood_groups(network, [&](LinkIndex link) {
    const TopologyLink& ends = network.topology.links()[link];
    return !network.links[link].failed && ends.a != avoided && ends.b != avoided;
  });
  std::vector<bool> reached(network.routers.size());
  for (RouterIndex router = 0; router < reached.size(); ++router)
    reached[router] = groups.joins({start, router});
  return reached;
}

std::vector<PathDelivery> best_delivery_from(const Snapshot& network, RouterIndex source) {
  std::vector<PathDelivery> best(network.routers.size());
  std::priority_queue<std::pair<double, RouterIndex>> pending;
  pending.emplace(best[source].share = 1, source);
  while (!pending.empty()) {
    const auto [so_far, router] = pending.top();
    pending.pop();
    if (so_far < best[router].share) continue;
    for (const LinkIndex link : network.topology.links_of(router)) {
      const RouterIndex next = network.topology.links()[link].other(router);
      const LinkTruth& truth = network.links[link];
      const double share = so_far * truth.delivery;
      if (truth.failed || share <= best[next].share) continue;
      best[next] = {share, best[router].unrepaired * truth.unrepaired,
                    std::max(best[router].burst, truth.lossy ? truth.burst : 1)};
      pending.emplace(share, next);
    }
  }
  return best;
}

// If each router takes its lowest port among equal costs, a route is the shortest path whose ports come
// first in dictionary order. A depth-first walk over shortest paths meets that one first.
DefaultRoutes::DefaultRoutes(const Snapshot& network, RouterIndex source)
    : topology_(network.topology), last_link_(network.routers.size(), kNoLink) {
  const auto cost = [&](LinkEnd end) { return cost_from(network, end); };
  const std::vector<std::uint64_t> distance = distances_from(topology_, source, cost);
  const auto enter = [&](RouterIndex from, LinkIndex link, RouterIndex to) {
    if (network.links[link].failed || last_link_[to] != kNoLink) return false;
    if (distance[from] + cost(end_at(topology_, link, from)) != distance[to]) return false;
    last_link_[to] = link;
    return true;
  };
  walk_depth_first(topology_, source, enter, [](RouterIndex, LinkIndex, RouterIndex) {});
}

LinkPath DefaultRoutes::route_to(RouterIndex destination) const {
  LinkPath route;
  for (RouterIndex at = destination; last_link_[at] != kNoLink;
       at = topology_.links()[route.back()].other(at)) {
    route.push_back(last_link_[at]);
  }
  std::reverse(route.begin(), route.end());
  return route;
}

bool DefaultRoutes::leaves_by(RouterIndex destination, LinkEnd end) const {
  return last_link_[router_at(topology_, end.far())] == end.link &&
         !share_no_link(route_to(destination), {end.link});
}

}  // namespace plantain
