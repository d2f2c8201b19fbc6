#include "core/control/route_keeper.hpp"

#include <algorithm>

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
  auto routes = std::make_shared<RouteTable>(raw(shape.id_of(shape.node_count() - 1)) + 1);
  for (std::size_t node = 0; node < shape.node_count(); ++node)
    (*routes)[raw(shape.id_of(node))] = route_of(shape, tree[node]);
  return routes;
}

Cost reach_of(const DefaultRoute& route) {
  return route.port == PortNumber::kNone ? kUnusable : route.distance / kStandbyPenalty;
}

// The table stays flat, since pages would cost every packet a load to save this copy.
void patch(std::shared_ptr<const RouteTable>& table, const GraphShape& shape, const RouteTree& tree,
           std::span<const NodeIndex> moved) {
  if (moved.empty()) return;
  auto routes = std::make_shared<RouteTable>(*table);
  for (const NodeIndex node : moved) (*routes)[raw(shape.id_of(node))] = route_of(shape, tree[node]);
  table = std::move(routes);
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

bool RouteKeeper::follow(const OrderedViews& views, const OrderedViews::Moves& moves, Instant now) {
  const GraphShape& shape = *views.latest()->shape;
  if (views.steady_tree() == nullptr) {
    steady_ = nullptr;
  } else if (moves.has_new_shape) {
    steady_ = table_of(shape, *views.steady_tree());
  } else {
    if (!steady_) steady_ = present_;
    patch(steady_, shape, *views.steady_tree(), moves.steady);
  }
  const std::shared_ptr<const RouteTable> before = present_;
  if (moves.has_new_shape) {
    present_ = table_of(shape, views.tree());
  } else {
    patch(present_, shape, views.tree(), moves.installed);
  }
  if (recent_ && !recent_->former.empty() && now >= recent_->former.front().replaced + kLongestMemory)
    learn(recent_->latest, {}, {}, now);
  return moves.has_new_shape || std::ranges::any_of(moves.installed, [&](NodeIndex node) {
           const std::size_t router = raw(shape.id_of(node));
           return reach_of((*before)[router]) != reach_of((*present_)[router]);
         });
}

// A router that only suspect links lead to keeps its distance just while packets can wait for it.
void RouteKeeper::hope(bool has_doubts) {
  if (hoped_on_ == std::tie(present_, steady_, has_doubts)) return;
  hoped_on_ = {present_, steady_, has_doubts};
  hopeful_ = nullptr;
  if (!steady_ || steady_ == present_ || steady_->size() != present_->size()) return;
  auto routes = std::make_shared<RouteTable>(*present_);
  for (std::size_t router = 0; router < routes->size(); ++router) {
    Cost& distance = (*routes)[router].distance;
    const DefaultRoute& steady = (*steady_)[router];
    const bool has_hope = distance < kLossyPenalty || (has_doubts && distance >= kSuspectPenalty);
    if (has_hope && steady.port != PortNumber::kNone) distance = std::min(distance, steady.distance);
  }
  hopeful_ = std::move(routes);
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
