#include "core/forward/way_search.hpp"

#include <algorithm>

namespace plantain {
namespace {

// A trapped packet would try every mixture. These bound its time, and a worker's time and memory for each
// change.
constexpr int kViewsPerPacket = 32;
constexpr std::size_t kMostViews = 128;

}  // namespace

// False if no link is known.
bool WaySearch::follow_table() {
  if (costs_ == table_.recent_costs) return costs_ != nullptr;
  costs_ = table_.recent_costs;
  views_.clear();
  lowest_ = {};
  if (!costs_) return false;
  self_ = costs_->latest->shape->node_of(table_.self).value_or(0);
  highest_ = costs_->latest->costs;
  for (const FormerCost& former : costs_->former) {
    if (former.cost > highest_[former.edge]) highest_.set(former.edge, former.cost);
  }
  return true;
}

WaySearch::View& WaySearch::lowest_view(Links links) {
  View*& view = lowest_[raw(links)];
  if (view != nullptr) return *view;
  Graph graph = *costs_->latest;
  for (const FormerCost& former : costs_->former) {
    const Cost cost = graph.costs[former.edge];
    if (former.cost < cost && (links == Links::kAny || cost < kSuspectPenalty))
      graph.costs.set(former.edge, former.cost);
  }
  RouteTree tree(graph, self_);
  view = &views_.emplace_back(View{std::move(graph), std::move(tree)});
  return *view;
}

// Null if there is no room for it.
WaySearch::View* WaySearch::with_dearer(View& view, EdgeIndex edge) {
  const auto known = std::ranges::find(view.dearer, edge, &std::pair<EdgeIndex, View*>::first);
  if (known != view.dearer.end()) return known->second;
  if (views_.size() >= kMostViews) return nullptr;
  View& next = views_.emplace_back(View{view.graph, view.tree});
  next.graph.costs.set(edge, highest_[edge]);
  next.tree.update(next.graph, {&edge, 1});
  view.dearer.emplace_back(edge, &next);
  return &next;
}

bool WaySearch::is_barred(EdgeIndex edge, TrailView visited) const {
  const GraphShape& shape = *costs_->latest->shape;
  const Edge& ends = shape.edges()[edge];
  if (visited.contains(shape.id_of(ends.to))) return true;
  if (ends.from != self_) return visited.contains(shape.id_of(ends.from));
  return leave_by(ends.port, next_routers_, visited).port == PortNumber::kNone;
}

PortNumber WaySearch::search(View& view, Quest& quest) {
  const TreeNode& end = view.tree[quest.egress];
  const Cost too_far = quest.links == Links::kWorking ? kSuspectPenalty : kUnusable;
  if (--quest.views_left < 0 || end.distance >= too_far) return PortNumber::kNone;

  std::vector<EdgeIndex> route = view.tree.route_to(*view.graph.shape, quest.egress);
  const auto is_in_the_way = [&](EdgeIndex edge) { return is_barred(edge, quest.visited); };
  if (std::ranges::none_of(route, is_in_the_way)) return end.first_port;

  std::erase_if(route, [&](EdgeIndex edge) { return view.graph.costs[edge] >= highest_[edge]; });
  // No clear route has such an edge, so making it dearer hides none.
  if (const auto barred = std::ranges::find_if(route, is_in_the_way); barred != route.end())
    route = {*barred};
  for (const EdgeIndex edge : route) {
    View* const next = with_dearer(view, edge);
    const PortNumber port = next != nullptr ? search(*next, quest) : PortNumber::kNone;
    if (port != PortNumber::kNone) return port;
  }
  return PortNumber::kNone;
}

PortNumber WaySearch::recent_default(RouterId egress, TrailView visited, Links links) {
  if (!follow_table() || costs_->former.empty()) return PortNumber::kNone;
  const std::optional<NodeIndex> node = costs_->latest->shape->node_of(egress);
  if (!node) return PortNumber::kNone;
  Quest quest{*node, visited, links, kViewsPerPacket};
  return search(lowest_view(links), quest);
}

}  // namespace plantain
