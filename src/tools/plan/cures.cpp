// A stuck pair wishes for the two disjoint paths that would serve if every router were upgraded.
#include "tools/plan/cures.hpp"

#include <algorithm>
#include <optional>

#include "core/paths/path_planner.hpp"
#include "tools/plan/obstacles.hpp"

namespace plantain {
namespace {

std::vector<Wish> wishes_of(const Graph& graph, std::span<const StuckPair> stuck) {
  Graph all_upgraded = graph;
  std::fill(all_upgraded.modes.begin(), all_upgraded.modes.end(), Mode::kMultipath);
  std::vector<Wish> found(stuck.size());
  std::optional<PathPlanner> planner;
  Ball ball;
  for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
    if (!planner || stuck[pair].from != stuck[pair - 1].from) {
      planner.emplace(all_upgraded, stuck[pair].from, PathSettings{.max_paths = 2});
    }
    const PathPlan plan = planner->plan(stuck[pair].to, kMostEffort);
    if (plan.status != PairStatus::kFound) continue;
    for (const EdgePath& path : plan.paths) found[pair].add_obstacles_on(graph, path, ball);
  }
  return found;
}

// An upgrade often opens other paths than the two whose obstacles are counted.
bool can_spread(Graph graph, const StuckPair& pair, std::span<const NodeIndex> upgrades) {
  for (const NodeIndex router : upgrades) graph.modes[router] = Mode::kMultipath;
  return PathPlanner(graph, pair.from, {.max_paths = 2}).plan(pair.to, kFirstEffort).status ==
         PairStatus::kFound;
}

}  // namespace

Cures find_cures(const Graph& graph, std::span<const StuckPair> stuck) {
  std::vector<Wish> remaining = wishes_of(graph, stuck);
  Cures cures{.by_pair = std::vector<std::vector<NodeIndex>>(stuck.size())};
  while (const std::optional<NodeIndex> router = most_helpful(graph.modes.size(), remaining)) {
    CureStep& step = cures.steps.emplace_back(CureStep{*router});
    for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
      if (!remaining[pair].note_upgrade(step.router)) continue;
      cures.by_pair[pair].push_back(step.router);
      if (!remaining[pair].obstacles.empty() && !can_spread(graph, stuck[pair], cures.by_pair[pair]))
        continue;
      remaining[pair].obstacles.clear();
      ++step.pairs;
    }
  }
  return cures;
}

}  // namespace plantain
