// A stuck pair wishes for the two disjoint paths that would serve if every router were upgraded.
#include "tools/plan/cures.hpp"

#include <algorithm>
#include <map>
#include <optional>

#include "common/base/parallel.hpp"
#include "core/paths/path_planner.hpp"
#include "tools/plan/obstacles.hpp"

namespace plantain {
namespace {

// Pairs with one source that have had the same upgrades. One planner serves them all, and what it proves of
// one often settles the rest.
using Batches = std::map<std::pair<NodeIndex, std::vector<NodeIndex>>, std::vector<std::size_t>>;

// Calls visit(planner, pair) for every pair of every batch, on all cores.
template <typename Visit>
void plan_batches(const Graph& graph, const OwnViews& views, const Batches& batches, const Visit& visit) {
  const std::vector<Batches::value_type> listed(batches.begin(), batches.end());
  in_parallel(usable_cores(), listed.size(), [&](unsigned, std::size_t index) {
    const auto& [source, upgrades] = listed[index].first;
    Graph upgraded = views.of(source, graph);
    for (const NodeIndex router : upgrades) upgraded.modes[router] = Mode::kMultipath;
    PathPlanner planner(upgraded, source, {.max_paths = 2});
    for (const std::size_t pair : listed[index].second) visit(planner, pair);
  });
}

std::vector<Wish> wishes_of(const Graph& graph, const OwnViews& views, std::span<const StuckPair> stuck) {
  Batches by_source;
  for (std::size_t pair = 0; pair < stuck.size(); ++pair) by_source[{stuck[pair].from, {}}].push_back(pair);
  std::vector<Wish> wishes(stuck.size());
  plan_batches(all_upgraded(graph), views, by_source, [&](PathPlanner& planner, std::size_t pair) {
    const PathPlan plan = planner.plan(stuck[pair].to, kMostEffort, Separation::kNone);
    if (plan.status != PairStatus::kFound) return;
    Ball ball;
    for (const EdgePath& path : plan.paths)
      wishes[pair].add_obstacles_on(views.of(stuck[pair].from, graph), path, ball);
  });
  return wishes;
}

}  // namespace

Cures find_cures(const Graph& graph, std::span<const StuckPair> stuck, const OwnViews& views) {
  std::vector<Wish> remaining = wishes_of(graph, views, stuck);
  Cures cures{.by_pair = std::vector<std::vector<NodeIndex>>(stuck.size())};
  while (const std::optional<NodeIndex> router = most_helpful(graph.modes.size(), remaining)) {
    std::vector<std::size_t> helped;
    Batches still_obstructed;
    for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
      if (!remaining[pair].note_upgrade(*router)) continue;
      helped.push_back(pair);
      cures.by_pair[pair].push_back(*router);
      if (!remaining[pair].obstacles.empty())
        still_obstructed[{stuck[pair].from, cures.by_pair[pair]}].push_back(pair);
    }
    // An upgrade often opens other paths than the two whose obstacles are counted.
    plan_batches(graph, views, still_obstructed, [&](PathPlanner& planner, std::size_t pair) {
      if (planner.plan(stuck[pair].to, kFirstEffort, Separation::kNone).status == PairStatus::kFound)
        remaining[pair].obstacles.clear();
    });
    const auto is_cured = [&](std::size_t pair) { return remaining[pair].obstacles.empty(); };
    cures.steps.push_back({*router, static_cast<std::size_t>(std::ranges::count_if(helped, is_cured))});
  }
  return cures;
}

}  // namespace plantain
