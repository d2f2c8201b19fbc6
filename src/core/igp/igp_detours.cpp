#include "core/igp/igp_detours.hpp"

#include <algorithm>

namespace plantain {
namespace {

using Node = IgpMap::Node;

bool may_carry_tunnel(const IgpMap& map, IgpMap::ArcIndex index) {
  const IgpMap::Arc& arc = map.arcs()[index];
  return (!map.is_upgraded(arc.from) || std::ranges::binary_search(map.interfaces(), index)) &&
         (!map.is_upgraded(arc.to) || std::ranges::binary_search(map.interfaces(), arc.reverse));
}

template <typename Filter>
std::vector<Cost> distances_from(RouterId self, const IgpMap& map, const Filter& may_take) {
  std::vector<Cost> distances(map.routers().size(), kUnusable);
  if (!map.upgraded().contains(self)) return distances;
  for (std::set<std::pair<Cost, Node>> offers{{0, map.upgraded().at(self)}}; !offers.empty();) {
    const auto [distance, node] = offers.extract(offers.begin()).value();
    if (distances[node] != kUnusable) continue;
    distances[node] = distance;
    if (map.routers()[node].is_overloaded) continue;
    for (const IgpMap::ArcIndex index : map.routers()[node].out) {
      if (may_take(index)) offers.emplace(distance + map.arcs()[index].cost, map.arcs()[index].to);
    }
  }
  return distances;
}

}  // namespace

IgpDetours::IgpDetours(const IgpMap& map, RouterId self, bool is_beside_0_10) {
  const std::vector<Cost> by_igp = distances_from(self, map, [](IgpMap::ArcIndex) { return true; });
  const std::vector<Cost> by_tunnels = distances_from(self, map, [&](IgpMap::ArcIndex index) {
    const IgpMap::Arc& arc = map.arcs()[index];
    return may_carry_tunnel(map, index) && !(is_beside_0_10 && (arc.alias || map.arcs()[arc.reverse].alias));
  });
  for (const auto& [id, node] : map.upgraded()) {
    if (by_tunnels[node] > by_igp[node]) owners_.insert(id);
  }
}

std::vector<IgpMap::ArcIndex> links_towards_boxes(const IgpMap& map, RouterId self) {
  if (!map.upgraded().contains(self)) return {};
  const Node own = map.upgraded().at(self);
  std::vector<bool> is_reached(map.routers().size());
  std::vector<Node> pending;
  for (const auto& [id, node] : map.upgraded()) pending.push_back(node);
  while (!pending.empty()) {
    const Node node = pending.back();
    pending.pop_back();
    if (node == own || is_reached[node]) continue;
    is_reached[node] = true;
    for (const IgpMap::ArcIndex index : map.routers()[node].out) pending.push_back(map.arcs()[index].to);
  }
  std::vector<IgpMap::ArcIndex> links = map.routers()[own].out;
  std::erase_if(links, [&](IgpMap::ArcIndex index) { return !is_reached[map.arcs()[index].to]; });
  return links;
}

}  // namespace plantain
