#include "core/igp/stock_routes.hpp"

#include <queue>
#include <set>

namespace plantain {

using Node = IgpMap::Node;
using ArcIndex = IgpMap::ArcIndex;

void StockRoutes::aim_at_router(Node target) {
  target_ = target;
  entrance_.reset();
  search({{{target}}});
}

void StockRoutes::aim_at_interface(ArcIndex interface) {
  const IgpMap::Arc& arc = map_.arcs()[interface];
  target_ = arc.from;
  entrance_ = arc.reverse;
  is_by_marker_ = arc.alias.has_value();
  is_by_marker_ ? search({{{target_}}}) : search(map_.advertisers(arc.address.value_or(IpPrefix{})));
}

bool StockRoutes::is_at_entrance(Node node) const {
  return entrance_ && map_.arcs()[*entrance_].from == node;
}

// The neighbour on the addressed link has a connected route, which beats the IGP's.
template <typename Visit>
void StockRoutes::for_each_next_hop(Node node, const Visit& visit) const {
  if (is_at_entrance(node) && !is_by_marker_) return visit(*entrance_);
  if (states_[node].advertises) return;
  for (const ArcIndex index : map_.routers()[node].out) {
    const IgpMap::Arc& arc = map_.arcs()[index];
    const State& next = states_[arc.to];
    if (next.distance != kUnusable && next.distance + arc.cost == states_[node].distance &&
        (next.advertises || !map_.routers()[arc.to].is_overloaded))
      visit(index);
  }
}

bool StockRoutes::lets_pass(Node node) const {
  return node == target_ ||
         (states_[node].way.is_clear && !map_.is_upgraded(node) && !map_.routers()[node].is_overloaded);
}

StockRoutes::Way StockRoutes::judge(Node node) const {
  Way way;
  bool is_blocked = false;
  for_each_next_hop(node, [&](ArcIndex index) {
    const IgpMap::Arc& arc = map_.arcs()[index];
    const Way& rest = states_[arc.to].way;
    is_blocked |= arc.is_costed_out || !lets_pass(arc.to);
    way.cost = std::max(way.cost, arc.cost + rest.cost);
    way.is_sideways |= arc.to == target_ ? !is_at_entrance(node) : rest.is_sideways;
  });
  way.is_clear = way.cost > 0 && !is_blocked;
  return way;
}

void StockRoutes::search(std::span<const IgpMap::Advertiser> advertisers) {
  for (const Node node : touched_) states_[node] = {};
  touched_.clear();
  sources_.clear();

  using Offer = std::tuple<Cost, Node, bool>;  // The last: it may be of a clear way.
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> queue;
  std::size_t hopeful = 0;
  const auto offer = [&](Node node, Cost distance, bool may_be_clear) {
    if (distance >= states_[node].distance) return;
    states_[node].distance = distance;
    touched_.push_back(node);
    queue.emplace(distance, node, may_be_clear);
    hopeful += may_be_clear;
  };
  for (const auto& [node, cost] : advertisers) {
    offer(node, cost, true);
    states_[node].advertises = true;
  }
  while (hopeful > 0) {
    const auto [distance, node, may_be_clear] = queue.top();
    queue.pop();
    hopeful -= may_be_clear;
    if (distance != states_[node].distance) continue;
    if (node != target_) states_[node].way = judge(node);
    if (states_[node].way.is_clear) sources_.push_back(node);
    if (map_.routers()[node].is_overloaded && !states_[node].advertises) continue;
    for (const ArcIndex index : map_.routers()[node].in)
      offer(map_.arcs()[index].from, distance + map_.arcs()[index].cost, lets_pass(node));
  }
}

std::vector<ArcIndex> StockRoutes::arcs_from(Node node) const {
  std::vector<ArcIndex> arcs;
  std::set<std::pair<Cost, Node>, std::greater<>> pending{{states_[node].distance, node}};
  while (!pending.empty()) {
    for_each_next_hop(pending.extract(pending.begin()).value().second, [&](ArcIndex index) {
      arcs.push_back(index);
      if (const Node next = map_.arcs()[index].to; next != target_)
        pending.emplace(states_[next].distance, next);
    });
  }
  return arcs;
}

}  // namespace plantain
