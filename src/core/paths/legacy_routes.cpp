#include "core/paths/legacy_routes.hpp"

#include <algorithm>

#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// A ball is filled from its centre each time, so it grows by more than is asked: by half its radius, or in a
// mesh, where that could be the whole network, to this many times the routers.
constexpr std::size_t kBallGrowth = 3;
constexpr std::size_t kSmallBall = 32;

}  // namespace

bool LegacyRoutes::is_next_hop(EdgeIndex edge, NodeIndex end, Cost cost, std::uint64_t max_work) {
  NextHops& known = to_[end];
  const NodeIndex from = graph_.shape->edges()[edge].from;
  if (cost > known.radius && out_of(from, known.edges).empty() && max_work > known.ball_size) {
    const Ball::Enough enough{from, std::max(kSmallBall, kBallGrowth * known.ball_size), max_work};
    known.radius = ball_.fill(graph_, end, Ball::Direction::kToCentre, cost + cost / 2, enough);
    known.ball_size = ball_.members().size();
    work_ += known.ball_size;
    known.edges.clear();
    for (const NodeIndex node : ball_.members().subspan(1)) {
      if (graph_.modes[node] == Mode::kLegacy && ball_.distance(node) <= known.radius)
        known.edges.push_back(ball_.next_hop(graph_, node));
    }
    std::sort(known.edges.begin(), known.edges.end());
  }
  return std::binary_search(known.edges.begin(), known.edges.end(), edge);
}

std::span<const EdgeIndex> LegacyRoutes::onward_edges(NodeIndex start, NodeIndex node) {
  const auto [tree, is_new] = from_.try_emplace(start);
  if (is_new) tree->second = stretches_from(start);
  return out_of(node, tree->second);
}

std::span<const EdgeIndex> LegacyRoutes::out_of(NodeIndex node, std::span<const EdgeIndex> sorted) const {
  const auto first = std::lower_bound(sorted.begin(), sorted.end(), graph_.shape->first_edge(node));
  return {first, std::find_if(first, sorted.end(),
                              [&](EdgeIndex edge) { return edge >= graph_.shape->end_edge(node); })};
}

std::vector<EdgeIndex> LegacyRoutes::stretches_from(NodeIndex start) {
  const GraphShape& shape = *graph_.shape;
  const RouteTree tree(graph_, start);
  work_ += shape.node_count();
  std::vector<EdgeIndex> edges;
  const auto go_on = [&](NodeIndex node) {
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      const NodeIndex to = shape.edges()[edge].to;
      if (tree[to].parent == edge && graph_.modes[to] == Mode::kLegacy && is_clean(graph_.costs[edge]))
        edges.push_back(edge);
    }
  };
  go_on(start);
  for (std::size_t next = 0; next < edges.size(); ++next) go_on(shape.edges()[edges[next]].to);
  std::sort(edges.begin(), edges.end());
  return edges;
}

}  // namespace plantain
