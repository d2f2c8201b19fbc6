#include "core/paths/ball.hpp"

namespace plantain {

Cost Ball::fill(const Graph& graph, NodeIndex centre, Direction direction, Cost radius,
                std::optional<Enough> enough) {
  const GraphShape& shape = *graph.shape;
  for (const NodeIndex node : members_) distances_[node] = kUnusable;
  distances_.resize(shape.node_count(), kUnusable);
  members_.assign(1, centre);
  distances_[centre] = 0;

  // Most routers have two links. The search runs straight through those, and queues only junctions.
  const auto follow = [&](EdgeIndex out, Cost distance) {
    for (;;) {
      const Edge& edge = shape.edges()[out];
      const Cost cost = graph.costs[direction == Direction::kToCentre ? edge.reverse : out];
      if (cost > radius - distance || distance + cost >= distances_[edge.to]) return;
      if (distances_[edge.to] == kUnusable) members_.push_back(edge.to);
      distances_[edge.to] = distance += cost;
      const EdgeIndex first = shape.first_edge(edge.to);
      if (shape.end_edge(edge.to) != first + 2 || (enough && edge.to == enough->router))
        return void(queue_.emplace(distance, edge.to));
      out = edge.reverse == first ? first + 1 : first;
    }
  };
  for (queue_.emplace(0, centre); !queue_.empty();) {
    const auto [distance, node] = queue_.top();
    queue_.pop();
    if (enough && has_enough(*enough, distance)) {
      queue_ = {};
      return distance;
    }
    if (distance != distances_[node]) continue;
    for (EdgeIndex out = shape.first_edge(node); out < shape.end_edge(node); ++out) follow(out, distance);
  }
  return radius;
}

bool Ball::has_enough(const Enough& enough, Cost distance) const {
  return members_.size() > enough.most_members ||
         (members_.size() >= enough.least_members && distance >= distances_[enough.router]);
}

EdgeIndex Ball::next_hop(const Graph& graph, NodeIndex node) const {
  EdgeIndex edge = graph.shape->first_edge(node);
  while (add_costs(graph.costs[edge], distances_[graph.shape->edges()[edge].to]) != distances_[node]) ++edge;
  return edge;
}

}  // namespace plantain
