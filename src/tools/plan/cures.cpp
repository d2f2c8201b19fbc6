// A stuck pair has two disjoint paths that would serve if every router were upgraded. What stops them
// are obstacles: shortest runs of legacy routers that are not default routes. Upgrading any router of
// an obstacle removes it and makes no other, so the cures are a hitting set, which is picked greedily.
#include "tools/plan/cures.hpp"

#include <algorithm>
#include <optional>

#include "core/paths/path_planner.hpp"

namespace plantain {
namespace {

using Obstacle = std::vector<NodeIndex>;
using Obstacles = std::vector<Obstacle>;

void add_obstacles(const Graph& graph, EdgeSpan stretch, Ball& ball, Obstacles& obstacles) {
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

std::vector<Obstacles> obstacles_by_pair(const Graph& graph, std::span<const StuckPair> stuck) {
  Graph all_upgraded = graph;
  std::fill(all_upgraded.modes.begin(), all_upgraded.modes.end(), Mode::kMultipath);
  std::vector<Obstacles> found(stuck.size());
  std::optional<PathPlanner> planner;
  Ball ball;
  for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
    if (!planner || stuck[pair].from != stuck[pair - 1].from) {
      planner.emplace(all_upgraded, stuck[pair].from, PathSettings{.max_paths = 2});
    }
    const PathPlan plan = planner->plan(stuck[pair].to, kMostEffort);
    if (plan.status != PairStatus::kFound) continue;
    for (const EdgePath& path : plan.paths) {
      for_each_stretch(graph, path,
                       [&](EdgeSpan stretch) { add_obstacles(graph, stretch, ball, found[pair]); });
    }
  }
  return found;
}

// An upgrade often opens other paths than the two whose obstacles are counted.
bool can_spread(Graph graph, const StuckPair& pair, std::span<const NodeIndex> upgrades) {
  for (const NodeIndex router : upgrades) graph.modes[router] = Mode::kMultipath;
  return PathPlanner(graph, pair.from, {.max_paths = 2}).plan(pair.to, kFirstEffort).status ==
         PairStatus::kFound;
}

// An obstacle counts for more when it is among its pair's last.
std::optional<NodeIndex> most_helpful(std::size_t routers, const std::vector<Obstacles>& remaining) {
  std::vector<double> votes(routers);
  for (const Obstacles& obstacles : remaining) {
    for (const Obstacle& obstacle : obstacles) {
      for (const NodeIndex router : obstacle) votes[router] += 1 / static_cast<double>(obstacles.size());
    }
  }
  const auto best = std::max_element(votes.begin(), votes.end());
  if (best == votes.end() || *best == 0) return std::nullopt;
  return best - votes.begin();
}

}  // namespace

Cures find_cures(const Graph& graph, std::span<const StuckPair> stuck) {
  std::vector<Obstacles> remaining = obstacles_by_pair(graph, stuck);
  Cures cures{.by_pair = std::vector<std::vector<NodeIndex>>(stuck.size())};
  while (const std::optional<NodeIndex> router = most_helpful(graph.modes.size(), remaining)) {
    CureStep& step = cures.steps.emplace_back(CureStep{*router});
    const auto is_removed = [&](const Obstacle& obstacle) {
      return std::find(obstacle.begin(), obstacle.end(), step.router) != obstacle.end();
    };
    for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
      if (std::erase_if(remaining[pair], is_removed) == 0) continue;
      cures.by_pair[pair].push_back(step.router);
      if (!remaining[pair].empty() && !can_spread(graph, stuck[pair], cures.by_pair[pair])) continue;
      remaining[pair].clear();
      ++step.pairs;
    }
  }
  return cures;
}

}  // namespace plantain
