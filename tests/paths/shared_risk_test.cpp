#include "core/paths/shared_risk.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/paths/path_planner.hpp"
#include "paths/brute_force.hpp"
#include "paths/drawn_risks.hpp"

namespace plantain::testing {
namespace {

std::size_t shared_by_sound_pair(const PathPlan& plan, const BruteForce& model, NodeIndex egress) {
  const Route a(plan.paths.at(0).begin(), plan.paths.at(0).end());
  const Route b(plan.paths.at(1).begin(), plan.paths.at(1).end());
  EXPECT_TRUE(model.is_carriable(a, 0, egress) && model.is_carriable(b, 0, egress) &&
              model.are_disjoint(a, b));
  return model.shared_risks(a, b);
}

TEST(SharedRisk, APairSharesAsFewGroupsAsBruteForceFinds) {
  int needed_rerouting = 0;
  int needed_exact_search = 0;
  int met_dilemma = 0;
  for (unsigned seed = 0; seed < 10'000 && !HasFailure(); ++seed) {
    SmallGraphs graphs(seed);
    Graph graph = graphs.draw(14);
    graphs.change_link(graph);
    graphs.draw_risk_groups(graph);
    graph.modes[0] = Mode::kMultipath;
    const BruteForce model(graph);
    PathPlanner blind(graph, 0, {});
    PathPlanner quick(graph, 0, {});
    PathPlanner thorough(graph, 0, {});
    for (std::size_t egress = 1; egress < graph.modes.size(); ++egress) {
      if (graph.modes[egress] == Mode::kLegacy) continue;
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " egress " << egress);
      const PathPlan plan = thorough.plan(egress, kFirstEffort, Separation::kThorough);
      ASSERT_EQ(plan.status, model.status(0, egress));
      if (plan.status != PairStatus::kFound) continue;
      const std::size_t fewest = model.fewest_shared_risks(0, egress);
      EXPECT_EQ(shared_by_sound_pair(plan, model, egress), fewest);
      needed_rerouting +=
          shared_by_sound_pair(blind.plan(egress, kFirstEffort, Separation::kNone), model, egress) > fewest;
      needed_exact_search += shared_by_sound_pair(quick.plan(egress, kFirstEffort), model, egress) > fewest;
      met_dilemma += fewest > unavoidable_risks(graph, 0)[egress].size();
    }
  }
  EXPECT_GT(needed_rerouting, 5 * needed_exact_search);
  EXPECT_GT(needed_exact_search, 50);
  EXPECT_GT(met_dilemma, 200);
}

TEST(SharedRisk, AGroupIsUnavoidableJustWhenEveryPathCrossesIt) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    SmallGraphs graphs(seed);
    Graph graph = graphs.draw(10);
    graphs.change_link(graph);
    graphs.draw_risk_groups(graph);
    const std::vector<RiskSet> unavoidable = unavoidable_risks(graph, 0);
    for (std::size_t node = 1; node < graph.modes.size(); ++node) {
      const std::vector<Route> routes = BruteForce(graph).routes(0, node);
      RiskSet on_all = routes.empty() ? RiskSet{} : risks_on(*graph.shape, routes[0]);
      for (const Route& route : routes) on_all = in_both(on_all, risks_on(*graph.shape, route));
      ASSERT_EQ(unavoidable[node], on_all) << "seed " << seed << " node " << node;
    }
  }
}

std::uint64_t work_of_a_source(Graph graph, Random& random) {
  const NodeIndex source = random.below(graph.modes.size());
  graph.modes[source] = Mode::kMultipath;
  PathPlanner planner(graph, source, {.max_paths = 2});
  for (std::size_t egress = 0; egress < graph.modes.size(); ++egress) {
    if (egress != source && graph.modes[egress] == Mode::kMultipath)
      planner.plan(egress, kFirstEffort, Separation::kThorough);
  }
  return planner.work();
}

// A million of work takes about a quarter of a second.
TEST(SharedRisk, AWholePlanIsBoundedAmongThousandsOfRouters) {
  const Topology map = load_topology(PLANTAIN_TOPOLOGIES "/corvel-x10.json");
  Random random(1);
  EXPECT_LT(work_of_a_source(partly_upgraded(with_trenches(map, random), 0.5, random), random), 4'000'000U);
  EXPECT_LT(work_of_a_source(to_graph(as_tunnels(map, 0.1, random)), random), 4'000'000U);
  EXPECT_LT(work_of_a_source(partly_upgraded(with_scattered_risks(map, 64, 2, random), 0.15, random), random),
            12'000'000U);
}

// A planner with only that egress to plan has its whole allowance for it, and shows that a better pair
// exists.
TEST(SharedRisk, StillGivesUpAmongScatteredGroupsInALargeNetwork) {
  Random random(1);
  const Graph graph =
      to_graph(with_scattered_risks(load_topology(PLANTAIN_TOPOLOGIES "/corvel-x10.json"), 64, 2, random));
  const auto shared_by = [&](PathPlanner& planner, NodeIndex egress) {
    const PathPlan plan = planner.plan(egress, kMostEffort, Separation::kThorough);
    return shared_risks(*graph.shape, plan.paths.at(0), plan.paths.at(1)).size();
  };
  PathPlanner of_all(graph, 0, {.max_paths = 2});
  std::size_t needless = 0;
  for (NodeIndex egress = 1; egress < graph.modes.size() && needless == 0; ++egress) {
    const std::size_t shared = shared_by(of_all, egress);
    PathPlanner of_one(graph, 0, {.max_paths = 2});
    if (shared > 0) needless = shared - std::min(shared, shared_by(of_one, egress));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(needless, 0U), "needless");
}

}  // namespace
}  // namespace plantain::testing
