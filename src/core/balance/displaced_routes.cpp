#include "core/balance/displaced_routes.hpp"

#include <algorithm>

#include "core/paths/ball.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// Sums of differences of such distances do not overflow.
constexpr std::int64_t kFar = std::int64_t{1} << 60;

// Of the routers that can have exchanged one edge for the other: the least by which the new one is further
// from them than each end of the old. kFar if there are none.
struct Excess {
  std::int64_t over_near_end = kFar;
  std::int64_t over_far_end = kFar;
};

// kToCentre is for sources, and kFromCentre for destinations.
Excess least_excess(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other,
                    Ball::Direction direction) {
  const std::vector<Edge>& edges = without.shape->edges();
  const auto ball_before = [&](const Graph& graph, EdgeIndex edge) {
    Ball ball;
    ball.fill(graph, direction == Ball::Direction::kToCentre ? edges[edge].from : edges[edge].to, direction,
              kFar);
    return ball;
  };
  Graph with_neither = without;  // A route that took both adds nothing to the other.
  with_neither.costs.set(other, kUnusable);
  const Ball before_left = ball_before(without, left);
  const Ball before_left_alone = ball_before(with_neither, left);
  const Ball after_left = ball_before(without, edges[left].reverse);
  const Ball before_other = ball_before(without, other);
  const Ball after_other = ball_before(without, edges[other].reverse);
  Excess least;
  for (const NodeIndex router : before_left.members()) {
    const Cost to_other = before_other.distance(router);
    if (to_other == kUnusable || to_other + without.costs[other] != after_other.distance(router) ||
        before_left.distance(router) + left_cost > after_left.distance(router) ||
        before_left.distance(router) != before_left_alone.distance(router))
      continue;
    const auto excess_over = [&](const Ball& end) {
      return static_cast<std::int64_t>(to_other - end.distance(router));
    };
    least = {std::min(least.over_near_end, excess_over(before_left)),
             std::min(least.over_far_end, excess_over(after_left))};
  }
  return least;
}

std::vector<EdgeIndex> ways_to_owners(const Graph& without, EdgeIndex left, Cost left_cost,
                                      const OwnerSets& sets, Cost limit) {
  if (sets.empty()) return {};
  const GraphShape& shape = *without.shape;
  const RouteTree from_near_end(without, shape.edges()[left].from);
  const RouteTree from_far_end(without, shape.edges()[left].to);
  absl::btree_set<NodeIndex> new_owners;
  for (const std::vector<RouterId>& owners : sets) {
    const auto nearest_in = [&](const RouteTree& tree) {
      std::pair<Cost, NodeIndex> nearest{kSuspectPenalty, 0};
      for (const RouterId owner : owners) {
        if (const auto node = shape.node_of(owner))
          nearest = std::min(nearest, {tree[*node].distance, *node});
      }
      return nearest;
    };
    const auto [distance, owner] = nearest_in(from_near_end);
    if (distance < limit && left_cost + nearest_in(from_far_end).first <= distance) new_owners.insert(owner);
  }
  absl::btree_set<EdgeIndex> edges;
  for (const NodeIndex owner : new_owners) {
    for (const EdgeIndex edge : from_near_end.route_to(shape, owner)) edges.insert(edge);
  }
  return {edges.begin(), edges.end()};
}

// A default route over `other` is no longer than the way through either end of `left`.
bool may_inherit_routes(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other) {
  const Excess sources = least_excess(without, left, left_cost, other, Ball::Direction::kToCentre);
  const Excess destinations = least_excess(without, left, left_cost, other, Ball::Direction::kFromCentre);
  return std::max(sources.over_near_end + destinations.over_far_end,
                  sources.over_far_end + destinations.over_near_end) +
             static_cast<std::int64_t>(without.costs[other]) <=
         0;
}

}  // namespace

bool may_inherit(const Graph& graph, EdgeIndex left, Cost left_cost, const OwnerSets& sets, EdgeIndex other) {
  Graph without = graph;
  without.costs.set(left, kUnusable);
  return may_inherit_routes(without, left, left_cost, other) ||
         std::ranges::binary_search(ways_to_owners(without, left, left_cost, sets, kSuspectPenalty), other);
}

AlternatePath alternate_path(const Graph& graph, EdgeIndex edge, const OwnerSets& sets, Cost limit) {
  const GraphShape& shape = *graph.shape;
  Graph without = graph;
  without.costs.set(edge, kUnusable);
  if (!ways_to_owners(without, edge, graph.costs[edge], sets, limit).empty())
    return AlternatePath::kUnsteered;
  const Edge& ends = shape.edges()[edge];
  const RouteTree tree(without, ends.from);
  if (tree[ends.to].distance >= limit) return AlternatePath::kNone;
  NodeIndex fork = ends.from;
  for (const EdgeIndex hop : tree.route_to(shape, ends.to)) {
    const NodeIndex router = shape.edges()[hop].from;
    if (std::ranges::count(RouteTree(graph, router).route_to(shape, ends.to), edge) > 0) fork = router;
  }
  return graph.modes[fork] == Mode::kLegacy ? AlternatePath::kUnsteered : AlternatePath::kSteered;
}

bool share_a_route(const Graph& graph, EdgeIndex one, EdgeIndex other) {
  const auto leads_to = [&](EdgeIndex first, EdgeIndex last) {
    const std::vector<Edge>& edges = graph.shape->edges();
    const std::vector<EdgeIndex> route =
        RouteTree(graph, edges[first].from).route_to(*graph.shape, edges[last].to);
    return !route.empty() && route.front() == first && route.back() == last;
  };
  return leads_to(one, other) || leads_to(other, one);
}

bool would_draw_steered_traffic(const Graph& graph, EdgeIndex left, Cost left_cost) {
  const GraphShape& shape = *graph.shape;
  const Edge& ends = shape.edges()[left];
  if (graph.modes[ends.from] != Mode::kLegacy) return false;
  const RouteTree tree(graph, ends.from);
  if (tree[ends.to].distance == kUnusable) return false;
  Graph with = graph;
  with.costs.set(left, left_cost);
  return std::ranges::any_of(tree.route_to(shape, ends.to), [&](EdgeIndex hop) {
    const NodeIndex router = shape.edges()[hop].from;
    return graph.modes[router] == Mode::kMultipath &&
           std::ranges::count(RouteTree(with, router).route_to(shape, ends.to), left) > 0;
  });
}

}  // namespace plantain
