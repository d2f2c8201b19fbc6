#include "core/balance/displaced_routes.hpp"

#include <algorithm>
#include <queue>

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

// Whether a router before `left` has a way to one after it that is as short without `other` as with it. The
// two may never have had `left` between them: to be sure of that would take a tree for each router.
bool has_bypass_from_further_back(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other) {
  const GraphShape& shape = *without.shape;
  const auto ball = [&](NodeIndex centre, Ball::Direction direction) {
    Ball filled;
    filled.fill(without, centre, direction, kSuspectPenalty);
    return filled;
  };
  const auto took_left = [&](const Ball& by_near_end, const Ball& by_far_end, NodeIndex router) {
    return by_near_end.distance(router) != kUnusable &&
           by_near_end.distance(router) + left_cost <= by_far_end.distance(router);
  };
  const Edge& ends = shape.edges()[left];
  const Ball to_near = ball(ends.from, Ball::Direction::kToCentre);
  const Ball to_far = ball(ends.to, Ball::Direction::kToCentre);
  const Ball to_other = ball(shape.edges()[other].from, Ball::Direction::kToCentre);
  const Ball from_near = ball(ends.from, Ball::Direction::kFromCentre);
  const Ball from_far = ball(ends.to, Ball::Direction::kFromCentre);
  const Ball from_other = ball(shape.edges()[other].to, Ball::Direction::kFromCentre);

  // By how much a way is longer than its source's way to `other`.
  using Way = std::pair<std::int64_t, NodeIndex>;
  std::priority_queue<Way, std::vector<Way>, std::greater<>> ways;
  for (const NodeIndex source : to_other.members()) {
    if (took_left(to_near, to_far, source))
      ways.emplace(-static_cast<std::int64_t>(to_other.distance(source)), source);
  }
  std::vector<bool> is_reached(shape.node_count());
  while (!ways.empty()) {
    const auto [excess, node] = ways.top();
    ways.pop();
    if (is_reached[node]) continue;
    is_reached[node] = true;
    if (took_left(from_far, from_near, node) && from_other.distance(node) != kUnusable &&
        excess <= static_cast<std::int64_t>(without.costs[other] + from_other.distance(node)))
      return true;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      if (edge != other && without.costs[edge] < kSuspectPenalty)
        ways.emplace(excess + static_cast<std::int64_t>(without.costs[edge]), shape.edges()[edge].to);
    }
  }
  return false;
}

}  // namespace

// A default route over `other` is no longer than the way through either end of `left`.
bool may_inherit_routes(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other) {
  const Excess sources = least_excess(without, left, left_cost, other, Ball::Direction::kToCentre);
  const Excess destinations = least_excess(without, left, left_cost, other, Ball::Direction::kFromCentre);
  return std::max(sources.over_near_end + destinations.over_far_end,
                  sources.over_far_end + destinations.over_near_end) +
             static_cast<std::int64_t>(without.costs[other]) <=
         0;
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
      std::pair<Cost, NodeIndex> nearest{limit, 0};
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

bool may_avoid(const Graph& without, EdgeIndex left, Cost left_cost, const OwnerSets& sets, EdgeIndex other) {
  const GraphShape& shape = *without.shape;
  const Edge& ends = shape.edges()[left];
  const RouteTree from_near_end(without, ends.from);
  const RouteTree from_far_end(without, ends.to);
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    const Cost distance = from_near_end[node].distance;
    if (distance >= kSuspectPenalty || distance < left_cost ||
        from_far_end[node].distance > distance - left_cost)
      continue;
    if (std::ranges::count(from_near_end.route_to(shape, node), other) == 0) return true;
  }
  const RouteTree from_beyond(without, shape.edges()[other].to);
  const Cost back = from_beyond[ends.from].distance;
  if (back < kSuspectPenalty && back + left_cost <= from_beyond[ends.to].distance) return true;
  const std::vector<EdgeIndex> to_owners = ways_to_owners(without, left, left_cost, sets, kLossyPenalty);
  return (!to_owners.empty() && !std::ranges::binary_search(to_owners, other)) ||
         (without.costs[other] < kSuspectPenalty &&
          has_bypass_from_further_back(without, left, left_cost, other));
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

bool would_draw_steered_traffic(const Graph& graph, Address link, Cost cost,
                                std::span<const Address> way_round) {
  const GraphShape& shape = *graph.shape;
  const EdgeIndex edge = shape.edge_at(link);
  if (edge == kNoEdge || graph.modes[shape.edges()[edge].from] != Mode::kLegacy) return false;
  Graph with = graph;
  with.costs.set(edge, cost);
  return std::ranges::any_of(way_round, [&](Address hop) {
    const std::optional<NodeIndex> router = shape.node_of(hop.router);
    return router && graph.modes[*router] == Mode::kMultipath &&
           std::ranges::count(RouteTree(with, *router).route_to(shape, shape.edges()[edge].to), edge) > 0;
  });
}

}  // namespace plantain
