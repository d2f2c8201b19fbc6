#include "tools/plan/obstacles.hpp"

#include <algorithm>

namespace plantain {
namespace {

void add_obstacles(const Graph& graph, EdgeSpan stretch, Ball& ball, std::vector<Obstacle>& obstacles) {
  const std::vector<Edge>& edges = graph.shape->edges();
  // stretch[first, end - 1) is a default route.
  for (std::size_t first = 0, end = 1; end <= stretch.size(); ++end) {
    const NodeIndex last = edges[stretch[end - 1]].to;
    ball.fill(graph, last, Ball::Direction::kToCentre,
              clean_cost(graph, stretch.subspan(first, end - first)));
    std::size_t hop = end;
    while (hop > first && ball.next_hop(graph, edges[stretch[hop - 1]].from) == stretch[hop - 1]) --hop;
    if (hop == first) continue;
    Obstacle& obstacle = obstacles.emplace_back(1, last);
    for (std::size_t within = hop - 1; within < end; ++within)
      obstacle.push_back(edges[stretch[within]].from);
    first = hop;
  }
}

}  // namespace

Graph all_upgraded(const Graph& graph) {
  return {graph.shape, graph.costs, std::vector(graph.modes.size(), Mode::kMultipath)};
}

void Wish::add_obstacles_on(const Graph& graph, EdgeSpan path, Ball& ball) {
  for_each_stretch(graph, path, [&](EdgeSpan stretch) { add_obstacles(graph, stretch, ball, obstacles); });
}

bool Wish::note_upgrade(NodeIndex router) {
  return std::erase_if(obstacles, [&](const Obstacle& obstacle) {
           return std::ranges::count(obstacle, router) > 0;
         }) > 0;
}

// An obstacle counts for more when it is among its wish's last.
std::optional<NodeIndex> most_helpful(std::size_t routers, std::span<const Wish> wishes) {
  std::vector<double> votes(routers);
  for (const auto& [worth, obstacles] : wishes) {
    for (const Obstacle& obstacle : obstacles) {
      for (const NodeIndex router : obstacle) votes[router] += worth / static_cast<double>(obstacles.size());
    }
  }
  const auto best = std::max_element(votes.begin(), votes.end());
  if (best == votes.end() || *best == 0) return std::nullopt;
  return best - votes.begin();
}

}  // namespace plantain
