#include "core/igp/moved_prefixes.hpp"

#include <algorithm>

namespace plantain {

using Node = IgpMap::Node;

MovedPrefixes::MovedPrefixes(std::shared_ptr<const IgpMap> map, RouterId self)
    : map_(std::move(map)), distances_(map_->routers().size(), kUnusable) {
  if (!map_->upgraded().contains(self)) return;
  for (std::set<std::pair<Cost, Node>> offers{{0, map_->upgraded().at(self)}}; !offers.empty();) {
    const auto [distance, node] = offers.extract(offers.begin()).value();
    if (distances_[node] != kUnusable) continue;
    distances_[node] = distance;
    if (map_->routers()[node].is_overloaded) continue;
    for (const IgpMap::ArcIndex index : map_->routers()[node].out)
      offers.emplace(distance + map_->arcs()[index].cost, map_->arcs()[index].to);
  }
}

bool MovedPrefixes::operator()(const IpPrefix& prefix, RouterId owner) const {
  const auto box = map_->upgraded().find(owner);
  if (box == map_->upgraded().end() || !map_->has_prefix(prefix)) return false;
  std::map<Cost, std::vector<Node>> by_distance;
  for (const auto& [node, cost] : map_->advertisers(prefix)) {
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
