// An obstacle beside the source makes every one of its pairs hard, and searches start at the other end.
#include <gtest/gtest.h>

#include "core/paths/path_keeper.hpp"
#include "core/paths/path_planner.hpp"
#include "lab/emulation/random.hpp"
#include "paths/obstacles.hpp"
#include "tools/topology/topology.hpp"

namespace plantain::testing {
namespace {

constexpr RouterIndex kMesh = 10;  // Its first router.
constexpr RouterIndex kUpgradedEvery = 5;

// Router 0's shortest way into a mesh is by routers 1 and 2, and blocks every second way. With this link
// there are two other ways that share none.
constexpr TopologyLink kWayOut{1, kMesh + 1, 500, 500};
// It looks like a second way, but joins legacy routers that reach each other more cheaply without it.
constexpr TopologyLink kDecoy{4, 5, 100, 100};

Graph trap_before_a_mesh(RouterIndex routers, std::vector<TopologyLink> links) {
  Topology topology;
  for (RouterIndex router = 0; router < routers; ++router) topology.add_router({std::to_string(router)});
  links.insert(links.end(),
               {{0, 1}, {1, 2}, {2, kMesh}, {0, 3, 500, 500}, {3, 2}, {0, 4, 9, 9}, {5, kMesh + 2, 9, 9}});
  Random random(1);
  const RouterIndex size = routers - kMesh;
  for (RouterIndex place = 0; place < size; ++place) {
    for (const RouterIndex other : {(place + 1) % size, random.below(size), random.below(size)}) {
      const auto cost = static_cast<std::uint32_t>(1 + random.below(20));
      if (other != place) links.push_back({kMesh + place, kMesh + other, cost, cost});
    }
  }
  for (const TopologyLink& link : links) topology.add_link(link);
  Graph graph = to_graph(topology);
  for (RouterIndex router = 0; router < routers; ++router) {
    const bool is_upgraded = router < kMesh ? router < kDecoy.a : router % kUpgradedEvery == 0;
    graph.modes[router] = is_upgraded ? Mode::kMultipath : Mode::kLegacy;
  }
  return graph;
}

// A job ends after a fixed amount of work, so their number stands for time.
void expect_all_pairs_within(int jobs, PairStatus status, const std::vector<TopologyLink>& links) {
  constexpr RouterIndex kRouters = 420;
  const auto graph = std::make_shared<Graph>(trap_before_a_mesh(kRouters, links));
  PathKeeper keeper(router_id(0), {});
  keeper.retarget(graph, graph, {});
  Instant now;
  for (RouterIndex egress = kMesh; egress < kRouters; egress += kUpgradedEvery) {
    while (keeper.table()->status(router_id(egress)) != status) {
      ASSERT_GE(--jobs, 0) << "egress " << egress;
      ASSERT_NE(keeper.next_job(), kNever) << "egress " << egress;
      now = std::max(now, keeper.next_job());
      std::unique_ptr<PlanJob> job = keeper.take_job(now);
      ASSERT_TRUE(job);
      job->run();
      keeper.finish_job(std::move(job));
    }
  }
}

TEST(HardPairs, ATrapCostsNoSearchOfTheWholeNetwork) {
  expect_all_pairs_within(8, PairStatus::kFound, {kWayOut});
}

TEST(HardPairs, LegacyRoutesThatADecoyCallsForAreWorkedOutOnce) {
  expect_all_pairs_within(40, PairStatus::kFound, {kWayOut, kDecoy});
}

TEST(HardPairs, OneFailedSearchAnswersForMostEgresses) {
  expect_all_pairs_within(24, PairStatus::kImpossible, {kDecoy});
}

// The work that the last router needs to decide all of its pairs.
std::uint64_t work_behind_obstacle(std::uint64_t seed, RouterIndex routers, RouterIndex near_mesh = 0) {
  const Graph graph = ObstacleDraw::graph(seed, routers, near_mesh);
  PathPlanner planner(graph, routers - 1, {.max_paths = 2});
  for (RouterIndex egress = 0; egress < routers - 1; ++egress) {
    if (graph.modes[egress] == Mode::kLegacy) continue;
    EXPECT_NE(planner.plan(egress, kMostEffort).status, PairStatus::kUndecided) << "seed " << seed;
  }
  return planner.work();
}

TEST(HardPairs, ASourceBehindADrawnObstacleDecidesAllItsPairsWithinBoundedWork) {
  for (std::uint64_t seed = 0; seed < 40; ++seed)
    EXPECT_LT(work_behind_obstacle(seed, 1260), 3'000'000U) << seed;
}

// A million of work takes about a quarter of a second.
TEST(HardPairs, AnObstacleBetweenTwoLargeMeshesCostsNoTreeForEachRouter) {
  for (const std::uint64_t seed : {20026, 20029, 20058})
    EXPECT_LT(work_behind_obstacle(seed, 4200, 2100), 2'000'000U) << seed;
}

TEST(HardPairs, AWalkThatTurnsRoundInALargeMeshIsRuledOutForAllItsWaysBack) {
  for (const std::uint64_t seed : {10106, 10314})
    EXPECT_LT(work_behind_obstacle(seed, 4200), 4'000'000U) << seed;
}

TEST(HardPairs, OneIsFoundAmongThousandsOfRouters) {
  const Graph graph = trap_before_a_mesh(4200, {kWayOut});
  EXPECT_EQ(PathPlanner(graph, 0, {.max_paths = 2}).plan(4195, kMostEffort).status, PairStatus::kFound);
}

}  // namespace
}  // namespace plantain::testing
