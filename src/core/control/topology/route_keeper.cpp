#include "core/control/topology/route_keeper.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Covers the last router's turn to install a change, and then a packet that waits out a stall or two.
constexpr Duration kCostMemory = 1400ms;
// Under churn the next change comes sooner, so forgetting costs no table of its own.
constexpr Duration kLongestMemory = 1800ms;

DefaultRoute route_of(const GraphShape& shape, const TreeNode& route) {
  if (route.first_port == PortNumber::kNone) return {};
  const Address last = shape.near_end(route.parent);
  return {.port = route.first_port,
          .via_port = last.port,
          .via = route.hops > 1 ? last.router : RouterId::kNone,
          .distance = route.distance};
}

std::shared_ptr<const RouteTable> table_of(const GraphShape& shape, const RouteTree& tree) {
  std::vector<DefaultRoute> routes(raw(shape.id_of(shape.node_count() - 1)) + 1);
  for (std::size_t node = 0; node < shape.node_count(); ++node)
    routes[raw(shape.id_of(node))] = route_of(shape, tree[node]);
  return std::make_shared<RouteTable>(routes);
}

Cost reach_of(const DefaultRoute& route) {
  return route.port == PortNumber::kNone ? kUnusable : route.distance / kStandbyPenalty;
}

// Gives `routers` the routes that `route_to` names. Pages that then equal those of `twin` are shared with it.
template <typename RouteTo>
void patch(std::shared_ptr<const RouteTable>& table, std::span<const RouteTable::Index> routers,
           const RouteTable* twin, const RouteTo& route_to) {
  std::shared_ptr<RouteTable> next;
  for (const std::size_t router : routers) {
    const DefaultRoute route = route_to(router);
    if (route == (*table)[router]) continue;
    if (!next) next = std::make_shared<RouteTable>(*table);
    next->set(router, route);
  }
  if (!next) return;
  if (twin != nullptr) next->share_changes(*table, *twin);
  table = std::move(next);
}

}  // namespace

// New wiring numbers the edges anew, and is rare enough to start afresh.
void RouteKeeper::learn(GraphPtr latest, std::span<const EdgeIndex> repriced,
                        std::span<const EdgeIndex> alarmed, Instant now) {
  std::vector<FormerCost> former;
  if (recent_ && recent_->latest->shape == latest->shape) {
    std::ranges::copy_if(recent_->former, std::back_inserter(former),
                         [now](const FormerCost& old) { return now < old.replaced + kCostMemory; });
    for (const EdgeIndex edge : repriced) former.push_back({edge, recent_->latest->costs[edge], now});
    for (const EdgeIndex edge : alarmed) {
      if (latest->costs[edge] < kSuspectPenalty)
        former.push_back({edge, latest->costs[edge] + kSuspectPenalty, now});
    }
  }
  recent_ = std::make_shared<RecentCosts>(RecentCosts{std::move(latest), std::move(former)});
}

bool RouteKeeper::follow(const OrderedFib& views, const OrderedFib::Moves& moves, Instant now) {
  const GraphShape& shape = *views.latest()->shape;
  const auto follow_tree = [&](std::shared_ptr<const RouteTable>& table, const RouteTree& tree,
                               std::span<const NodeIndex> nodes, const RouteTable* twin) {
    if (moves.has_new_shape) return void(table = table_of(shape, tree));
    for (const NodeIndex node : nodes) moved_.push_back(raw(shape.id_of(node)));
    patch(table, std::span(moved_).last(nodes.size()), twin, [&](std::size_t router) {
      return route_of(shape, tree[*shape.node_of(static_cast<RouterId>(router))]);
    });
  };
  const std::shared_ptr<const RouteTable> before = present_;
  follow_tree(present_, views.tree(), moves.installed, nullptr);
  if (views.steady_tree() == nullptr) {
    steady_ = nullptr;
  } else {
    if (!steady_) steady_ = before;
    follow_tree(steady_, *views.steady_tree(), moves.steady, present_.get());
  }
  may_be_false_alarm_ = views.steady_view_hides_failure();
  if (moves.has_new_shape) hopeful_ = nullptr;
  if (recent_ && !recent_->former.empty() && now >= recent_->former.front().replaced + kLongestMemory)
    learn(recent_->latest, {}, {}, now);
  return moves.has_new_shape || std::ranges::any_of(moves.installed, [&](NodeIndex node) {
           const std::size_t router = raw(shape.id_of(node));
           return reach_of((*before)[router]) != reach_of((*present_)[router]);
         });
}

// A router that only suspect links lead to keeps its distance just while packets can wait for it.
void RouteKeeper::hope(bool has_doubts) {
  std::vector<RouteTable::Index> routers = std::exchange(moved_, {});
  if (!may_be_false_alarm_ || steady_ == present_) return void(hopeful_ = nullptr);
  if (std::exchange(had_doubts_, has_doubts) != has_doubts || !hopeful_) {
    hopeful_ = present_;
    routers = present_->differences_from(*steady_);
  }
  patch(hopeful_, routers, present_.get(), [&](std::size_t router) {
    DefaultRoute route = (*present_)[router];
    const DefaultRoute& steady = (*steady_)[router];
    const bool has_hope = route.distance < kLossyPenalty || (has_doubts && route.distance >= kSuspectPenalty);
    if (has_hope && steady.port != PortNumber::kNone)
      route.distance = std::min(route.distance, steady.distance);
    return route;
  });
}

bool RouteKeeper::is_in(const ForwardingTable& table) const {
  return table.routes == present_ && table.steady_routes == steady_ && table.recent_costs == recent_ &&
         table.hopeful_routes == hopeful_;
}

void RouteKeeper::put_in(ForwardingTable& table) const {
  table.routes = present_;
  table.steady_routes = steady_;
  table.recent_costs = recent_;
  table.hopeful_routes = hopeful_;
}

}  // namespace plantain
