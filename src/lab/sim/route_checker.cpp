#include "lab/sim/route_checker.hpp"

#include <algorithm>
#include <utility>

#include "core/routing/node_queue.hpp"
#include "core/routing/recent_costs.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain::sim {
namespace {

// What the third promise allows for recovery.
constexpr Duration kJustPast = 2s;

}  // namespace

void RouteChecker::note_installed(std::shared_ptr<const ForwardingTable> table, Instant now) {
  table_ = std::move(table);
  while (!past_.empty() && now >= past_.front().replaced + kJustPast) past_.pop_front();
  std::erase_if(own_costs_, [now](const auto& entry) { return entry.second <= now - kJustPast; });
  if (!table_->recent_costs || table_->recent_costs->latest == latest_) return;
  const GraphPtr before = std::exchange(latest_, table_->recent_costs->latest);
  if (before) note_own_costs(*before, now);
  note_own_costs(*latest_, kNever);
  if (!before || before->shape != latest_->shape) return past_.clear();
  for (const EdgeIndex edge : edges_with_other_cost(*before, *latest_))
    past_.push_back({edge, before->costs[edge], now});
}

// If a route by this port is the shortest in any mixture of recent costs, then at the lowest costs it is no
// longer than the shortest at the highest.
bool RouteChecker::could_be_shortest(RouterId router, PortNumber port) const {
  if (!latest_) return false;
  Graph lowest = *latest_;
  Graph highest = *latest_;
  for (const auto& [edge, cost, replaced] : past_) {
    lowest.costs.set(edge, std::min(cost, lowest.costs[edge]));
    highest.costs.set(edge, std::max(cost, highest.costs[edge]));
  }
  const GraphShape& shape = *latest_->shape;
  for (const FormerCost& claim : table_->recent_costs->former) {
    const bool is_true =
        troubled_->contains(shape.near_end(claim.edge)) || troubled_->contains(shape.far_end(claim.edge));
    if (is_true && claim.cost > highest.costs[claim.edge]) highest.costs.set(claim.edge, claim.cost);
  }
  // With only one view, ties too are broken only one way (rule T3).
  if (edges_with_other_cost(lowest, highest).empty()) return false;
  const EdgeIndex first = shape.edge_at({table_->self, port});
  const std::optional<NodeIndex> end = shape.node_of(router);
  if (first == kNoEdge || !end) return false;
  const Edge& hop = shape.edges()[first];
  const Cost by_port = add_costs(lowest.costs[first], RouteTree(lowest, hop.to)[*end].distance);
  return by_port != kUnusable && by_port <= RouteTree(highest, hop.from)[*end].distance;
}

// Where a route names a bundle, any member will do (rule T13).
bool RouteChecker::leaves_by(const std::shared_ptr<const RouteTable>& routes, RouterId router,
                             PortNumber port) const {
  if (!routes || raw(router) >= routes->size()) return false;
  const PortNumber named = (*routes)[raw(router)].port;
  return port == named || std::ranges::any_of(own_costs_, [&](const auto& entry) {
           const auto& [member, neighbor, cost] = entry.first;
           return member == port && own_costs_.contains({named, neighbor, cost});
         });
}

void RouteChecker::note_own_costs(const Graph& graph, Instant until) {
  const GraphShape& shape = *graph.shape;
  const NodeIndex self = shape.node_of(table_->self).value_or(0);
  for (EdgeIndex edge = shape.first_edge(self); edge < shape.end_edge(self); ++edge) {
    if (graph.costs[edge] != kUnusable)
      own_costs_[{shape.edges()[edge].port, shape.far_end(edge).router, graph.costs[edge]}] = until;
  }
}

bool RouteChecker::allows(const PacketEvent& event) const {
  const PortNumber port = event.out_port;
  if (port == PortNumber::kNone || (table_->fast_reroute && event.is_rerouted)) return true;
  if (event.is_completed_here) return true;
  if (event.to.port == PortNumber::kNone || event.mark_out != Downgrade::kNone)
    return leaves_by(table_->routes, event.egress, port) || could_be_shortest(event.egress, port);
  if (table_->mode == Mode::kMultipath) return true;
  // It is addressed to the link that ends its legacy stretch.
  if (event.to.router == table_->self) return port == event.to.port;
  return leaves_by(table_->routes, event.to.router, port) ||
         leaves_by(table_->steady_routes, event.to.router, port);
}

}  // namespace plantain::sim
