#include "core/paths/path_planner.hpp"

#include <gtest/gtest.h>

#include <map>

#include "core/paths/pair_search.hpp"
#include "core/paths/pair_splicer.hpp"
#include "core/paths/source_sweep.hpp"
#include "paths/brute_force.hpp"

namespace plantain::testing {
namespace {

Route route_of(const EdgePath& path) { return {path.begin(), path.end()}; }

// Gives `check` thousands of graphs, each with its upgraded egresses. The source is node 0.
template <typename Check>
void for_each_graph(unsigned seeds, const Check& check) {
  for (unsigned seed = 0; seed < seeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SmallGraphs graphs(seed);
    Graph graph = graphs.draw(16);
    for (unsigned count = graphs.below(4); count > 0; --count) graphs.change_link(graph);
    graph.modes[0] = Mode::kMultipath;
    std::vector<NodeIndex> egresses;
    for (std::size_t node = 1; node < graph.modes.size(); ++node) {
      if (graph.modes[node] == Mode::kMultipath) egresses.push_back(node);
    }
    check(graph, BruteForce(graph), egresses);
  }
}

void expect_sound(const PathPlan& plan, const Graph& graph, const BruteForce& model, NodeIndex egress) {
  EXPECT_LE(plan.paths.size(), kMaxPaths);
  EXPECT_EQ(plan.paths.empty(), !is_clean(model.shortest(0, egress)));
  EXPECT_EQ(std::set(plan.paths.begin(), plan.paths.end()).size(), plan.paths.size());
  for (std::size_t path = 0; path < plan.paths.size(); ++path) {
    EXPECT_TRUE(model.is_carriable(route_of(plan.paths[path]), 0, egress));
    if (path >= 2 || plan.status != PairStatus::kFound) {
      EXPECT_LE(clean_cost(graph, plan.paths[path]), PathSettings{}.cost_limit(model.shortest(0, egress)));
    }
  }
  if (plan.status == PairStatus::kFound) {
    EXPECT_TRUE(model.are_disjoint(route_of(plan.paths.at(0)), route_of(plan.paths.at(1))));
  }
}

TEST(PathPlanner, AgreesWithBruteForce) {
  std::map<PairStatus, int> seen;
  for_each_graph(20'000, [&](const Graph& graph, const BruteForce& model, const auto& egresses) {
    PathPlanner planner(graph, 0, {});
    for (const NodeIndex egress : egresses) {
      const PathPlan plan = planner.plan(egress, kFirstEffort);
      EXPECT_EQ(name_of(plan.status), name_of(model.status(0, egress))) << "egress " << egress;
      expect_sound(plan, graph, model, egress);
      ++seen[plan.status];
    }
  });
  EXPECT_GT(seen[PairStatus::kFound], 10'000);
  EXPECT_GT(seen[PairStatus::kNoDisjointPaths], 10'000);
  EXPECT_GT(seen[PairStatus::kImpossible], 100);
}

TEST(PairSearch, IsCompleteByItselfAndNeverCallsAnUnfinishedSearchImpossible) {
  int undecided = 0;
  for_each_graph(20'000, [&](const Graph& graph, const BruteForce& model, const auto& egresses) {
    const RouteTree tree(graph, 0);
    for (const NodeIndex egress : egresses) {
      const bool exists = model.status(0, egress) == PairStatus::kFound;
      PathSearch search(graph, 0);
      const PairStatus hurried = search_pair(graph, search, tree, egress, 1).status;
      EXPECT_NE(hurried, exists ? PairStatus::kImpossible : PairStatus::kFound);
      undecided += hurried == PairStatus::kUndecided ? 1 : 0;
      EXPECT_EQ(search_pair(graph, search, tree, egress, kMostEffort).status,
                exists ? PairStatus::kFound : PairStatus::kImpossible);
    }
  });
  EXPECT_GT(undecided, 100);
}

TEST(PairSearch, ItsProofsHoldForTheOtherEgressesThatTheyName) {
  int shared = 0;
  for_each_graph(20'000, [&](const Graph& graph, const BruteForce& model, const auto& egresses) {
    const RouteTree tree(graph, 0);
    PathSearch search(graph, 0);
    for (const NodeIndex egress : egresses) {
      const PairResult result = search_pair(graph, search, tree, egress, kMostEffort);
      if (result.status != PairStatus::kImpossible) continue;
      for (const NodeIndex other : egresses) {
        if (other == egress || !result.impossible_for[other]) continue;
        EXPECT_NE(model.status(0, other), PairStatus::kFound) << egress << " for " << other;
        shared += model.status(0, other) == PairStatus::kImpossible ? 1 : 0;
      }
    }
  });
  EXPECT_GT(shared, 100);
}

TEST(PairSplicer, GivesOnlyDisjointCarriablePaths) {
  int spliced = 0;
  for_each_graph(20'000, [&](const Graph& graph, const BruteForce& model, const auto& egresses) {
    PathPlanner planner(graph, 0, {.max_paths = 2});
    PairSplicer splicer(graph, 0);
    for (const NodeIndex egress : egresses) {
      if (const std::optional<EdgePair> pair = splicer.pair_to(egress)) {
        expect_sound({PairStatus::kFound, {pair->begin(), pair->end()}}, graph, model, egress);
        ++spliced;
      }
      const PathPlan plan = planner.plan(egress, kMostEffort);
      if (plan.status == PairStatus::kFound) splicer.learn({plan.paths[0], plan.paths[1]});
    }
  });
  EXPECT_GT(spliced, 10'000);
}

bool is_reachable(const BruteForce& model, NodeIndex egress, EdgeSpan bans) {
  const std::vector<Route> routes = model.routes(0, egress);
  return std::any_of(routes.begin(), routes.end(), [&](const Route& route) {
    return std::find_first_of(route.begin(), route.end(), bans.begin(), bans.end()) == route.end() &&
           model.is_carriable(route, 0, egress);
  });
}

bool repeats_router(const Graph& graph, const EdgePath& path) {
  std::set<NodeIndex> routers;
  for (const EdgeIndex edge : path) routers.insert(graph.shape->edges()[edge].to);
  return routers.size() != path.size();
}

TEST(SourceSweep, GivesCarriableWalksOrNamesJustTheBansThatLeaveNone) {
  int found = 0;
  int named = 0;
  for_each_graph(20'000, [&](const Graph& graph, const BruteForce& model, const auto& egresses) {
    std::vector<EdgeIndex> bans;
    for (EdgeIndex edge = egresses.size() % 5; edge < graph.costs.size(); edge += 5) bans.push_back(edge);
    std::vector<EdgeIndex> shunned;
    for (EdgeIndex edge = egresses.size() % 5 + 2; edge < graph.costs.size(); edge += 5)
      shunned.push_back(edge);
    LegacyRoutes routes(graph);
    std::uint64_t work = 0;
    for (const NodeIndex egress : egresses) {
      const auto [path, blockade] = sweep_from_source(graph, routes, {0, egress, bans, shunned}, work);
      if (path) {
        EXPECT_EQ(std::find_first_of(path->begin(), path->end(), bans.begin(), bans.end()), path->end());
        EXPECT_TRUE(repeats_router(graph, *path) || model.is_carriable(route_of(*path), 0, egress));
        ++found;
        continue;
      }
      EXPECT_TRUE(blockade.shuts_out[egress]);
      for (const NodeIndex other : egresses)
        EXPECT_FALSE(blockade.shuts_out[other] && is_reachable(model, other, blockade.bans)) << other;
      for (const EdgeIndex lifted : blockade.bans) {
        std::vector<EdgeIndex> fewer = blockade.bans;
        std::erase(fewer, lifted);
        EXPECT_TRUE(sweep_from_source(graph, routes, {0, egress, fewer}, work).path);
        ++named;
      }
    }
  });
  EXPECT_GT(found, 10'000);
  EXPECT_GT(named, 10'000);
}

// Two upgraded routers face each other across a ring with `half` links on each side.
PathPlan plan_across_ring(unsigned half) {
  std::vector<RouterId> routers;
  std::vector<Link> links;
  for (unsigned id = 1; id <= 2 * half; ++id) {
    routers.push_back(RouterId(id));
    links.push_back({{RouterId(id), PortNumber{1}}, {RouterId(id % (2 * half) + 1), PortNumber{2}}});
  }
  Graph graph{std::make_shared<GraphShape>(routers, links), EdgeCosts(std::vector<Cost>(4 * half, 1)),
              std::vector<Mode>(2 * half, Mode::kLegacy)};
  graph.modes[0] = graph.modes[half] = Mode::kMultipath;
  return PathPlanner(graph, 0, {}).plan(half, kFirstEffort);
}

TEST(PathPlanner, KeepsNoPathLongerThanTheTrail) {
  EXPECT_EQ(plan_across_ring(kMaxHops).status, PairStatus::kFound);
  const PathPlan too_long = plan_across_ring(kMaxHops + 1);
  EXPECT_EQ(too_long.status, PairStatus::kUndecided);
  EXPECT_TRUE(too_long.paths.empty());
}

}  // namespace
}  // namespace plantain::testing
