#include "core/forward/way_search.hpp"

#include <algorithm>

namespace plantain {
namespace {

// A trapped packet would try every mixture. These bound its time, and a worker's time and memory for each
// change.
constexpr int kViewsPerPacket = 32;
constexpr std::size_t kMostViews = 128;

constexpr Cost too_far(WaySearch::Links links) {
  return links == WaySearch::Links::kWorking ? kSuspectPenalty : kUnusable;
}

}  // namespace

void WaySearch::forget_if_outdated() {
  if (!costs_ || costs_ == table_.recent_costs) return;
  costs_ = nullptr;
  former_ = {};
  highest_ = {};
  views_.clear();
  lowest_ = {};
  latest_ = nullptr;
}

std::optional<NodeIndex> WaySearch::find(RouterId egress) {
  if (!table_.recent_costs) return std::nullopt;
  const Graph& latest = *table_.recent_costs->latest;
  forget_if_outdated();
  if (!costs_) {
    costs_ = table_.recent_costs;
    former_ = costs_->former;
    while (!former_.empty() && former_.back().replaced - former_.front().replaced > reach_)
      former_ = former_.subspan(1);
    self_ = latest.shape->node_of(table_.self).value_or(0);
    highest_ = latest.costs;
    for (const FormerCost& former : former_) {
      if (former.cost > highest_[former.edge]) highest_.set(former.edge, former.cost);
    }
  }
  return latest.shape->node_of(egress);
}

WaySearch::View& WaySearch::add_view(Graph graph) {
  RouteTree tree(graph, self_);
  return views_.emplace_back(View{std::move(graph), std::move(tree)});
}

WaySearch::View& WaySearch::lowest_view(Links links) {
  View*& view = lowest_[raw(links)];
  if (view != nullptr) return *view;
  Graph graph = *costs_->latest;
  for (const FormerCost& former : former_) {
    const Cost cost = graph.costs[former.edge];
    if (former.cost < cost && (links == Links::kAny || cost < kSuspectPenalty))
      graph.costs.set(former.edge, former.cost);
  }
  view = &add_view(std::move(graph));
  return *view;
}

// reprice(costs) makes the difference, and returns the edges that it changed. Null if there is no room.
template <typename Reprice>
WaySearch::View* WaySearch::next_view(View& view, EdgeIndex edge, Reprice reprice) {
  const auto known = std::ranges::find(view.next, edge, &std::pair<EdgeIndex, View*>::first);
  if (known != view.next.end()) return known->second;
  if (views_.size() >= kMostViews) return nullptr;
  View& next = views_.emplace_back(View{view.graph, view.tree});
  next.tree.update(next.graph, reprice(next.graph.costs));
  view.next.emplace_back(edge, &next);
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
  if (--quest.views_left < 0 || end.distance >= too_far(quest.links)) return PortNumber::kNone;

  std::vector<EdgeIndex> route = view.tree.route_to(*view.graph.shape, quest.egress);
  const auto is_in_the_way = [&](EdgeIndex edge) { return is_barred(edge, quest.visited); };
  if (std::ranges::none_of(route, is_in_the_way)) return end.first_port;

  std::erase_if(route, [&](EdgeIndex edge) { return view.graph.costs[edge] >= highest_[edge]; });
  // No clear route has such an edge, so making it dearer hides none.
  if (const auto barred = std::ranges::find_if(route, is_in_the_way); barred != route.end())
    route = {*barred};
  for (const EdgeIndex edge : route) {
    View* const next = next_view(view, edge, [&](EdgeCosts& costs) {
      costs.set(edge, highest_[edge]);
      return std::array{edge};
    });
    const PortNumber port = next != nullptr ? search(*next, quest) : PortNumber::kNone;
    if (port != PortNumber::kNone) return port;
  }
  return PortNumber::kNone;
}

PortNumber WaySearch::recent_default(RouterId egress, TrailView visited, Links links) {
  const std::optional<NodeIndex> node = find(egress);
  if (!node || former_.empty()) return PortNumber::kNone;
  Quest quest{*node, visited, links, kViewsPerPacket};
  return search(lowest_view(links), quest);
}

// Leaves out only the routers that are in the way, so that packets with different trails share views.
PortNumber WaySearch::cheapest_clear(RouterId egress, TrailView visited, Links links) {
  const std::optional<NodeIndex> node = find(egress);
  if (!node) return PortNumber::kNone;
  const GraphShape& shape = *costs_->latest->shape;
  if (latest_ == nullptr) latest_ = &add_view(*costs_->latest);
  for (View* view = latest_; view != nullptr && view->tree[*node].distance < too_far(links);) {
    const std::vector<EdgeIndex> route = view->tree.route_to(shape, *node);
    const auto barred = std::ranges::find_if(route, [&](EdgeIndex edge) { return is_barred(edge, visited); });
    if (barred == route.end()) return view->tree[*node].first_port;
    view = next_view(*view, *barred, [&](EdgeCosts& costs) {
      const NodeIndex router = shape.edges()[*barred].to;
      std::vector<EdgeIndex> into;
      for (EdgeIndex out = shape.first_edge(router); out < shape.end_edge(router); ++out)
        costs.set(into.emplace_back(shape.edges()[out].reverse), kUnusable);
      return into;
    });
  }
  return PortNumber::kNone;
}

}  // namespace plantain
