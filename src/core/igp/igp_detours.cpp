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

std::vector<Cost> distances_from(RouterId self, const IgpMap& map, bool is_for_tunnels) {
  std::vector<Cost> distances(map.routers().size(), kUnusable);
  if (!map.upgraded().contains(self)) return distances;
  for (std::set<std::pair<Cost, Node>> offers{{0, map.upgraded().at(self)}}; !offers.empty();) {
    const auto [distance, node] = offers.extract(offers.begin()).value();
    if (distances[node] != kUnusable) continue;
    distances[node] = distance;
    if (map.routers()[node].is_overloaded) continue;
    for (const IgpMap::ArcIndex index : map.routers()[node].out) {
      if (!is_for_tunnels || may_carry_tunnel(map, index))
        offers.emplace(distance + map.arcs()[index].cost, map.arcs()[index].to);
    }
  }
  return distances;
}

}  // namespace

IgpDetours::IgpDetours(std::shared_ptr<const IgpMap> map, RouterId self, std::set<IpPrefix> once_advertised)
    : map_(std::move(map)),
      once_advertised_(std::move(once_advertised)),
      distances_(distances_from(self, *map_, false)),
      distances_for_tunnels_(distances_from(self, *map_, true)) {}

std::span<const IgpMap::Advertiser> IgpDetours::origins_for(const IpPrefix& prefix) const {
  std::span<const IgpMap::Advertiser> origins = map_->origins_of(prefix);
  if (!once_advertised_.contains(prefix)) return origins;
  for (std::uint8_t length = prefix.length; origins.empty() && length-- > 0;)
    origins = map_->origins_of({prefix.address.masked(length), length});
  return origins;
}

bool IgpDetours::operator()(const IpPrefix& prefix, RouterId owner) const {
  const auto box = map_->upgraded().find(owner);
  if (box == map_->upgraded().end()) return false;
  if (distances_for_tunnels_[box->second] > distances_[box->second]) return true;
  std::map<Cost, std::vector<Node>> by_distance;
  for (const auto& [node, cost] : origins_for(prefix)) {
    if (node == box->second) return false;
    if (distances_[node] != kUnusable) by_distance[distances_[node] + cost].push_back(node);
  }
  if (by_distance.empty()) return false;
  std::set<Node> on_the_way;
  for (std::vector<Node>& pending = by_distance.begin()->second; !pending.empty();) {
    const Node node = pending.back();
    pending.pop_back();
    for (const IgpMap::ArcIndex index : map_->routers()[node].in) {
      const IgpMap::Arc& arc = map_->arcs()[index];
      if (distances_[arc.from] != kUnusable && distances_[arc.from] + arc.cost == distances_[node] &&
          on_the_way.insert(arc.from).second)
        pending.push_back(arc.from);
    }
  }
  return !on_the_way.contains(box->second);
}

}  // namespace plantain
