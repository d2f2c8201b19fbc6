#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/input/input_error.hpp"
#include "lab/scenario/scenario.hpp"
#include "paths/brute_force.hpp"
#include "tools/plan/rollout_plan.hpp"
#include "tools/topology/meshes.hpp"

namespace plantain::testing {
namespace {

Graph with_upgrades(Graph graph, const std::vector<NodeIndex>& routers) {
  for (const NodeIndex router : routers) graph.modes[router] = Mode::kMultipath;
  return graph;
}

Topology ring(std::size_t routers) {
  Topology topology;
  for (std::size_t router = 0; router < routers; ++router) topology.add_router({std::to_string(router)});
  for (std::size_t router = 0; router < routers; ++router)
    topology.add_link({router, (router + 1) % routers});
  return topology;
}

TEST(Plan, EveryCureWorksAndEveryStuckPairHasOne) {
  std::size_t cured = 0;
  for (unsigned seed = 0; seed < 8000; ++seed) {
    SCOPED_TRACE(seed);
    Graph graph = SmallGraphs(seed).draw(16);
    std::fill(graph.modes.begin(), graph.modes.end(), Mode::kLegacy);
    graph.modes.front() = graph.modes[1] = graph.modes.back() = Mode::kMultipath;
    const BruteForce model(graph);
    const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
    std::vector<StuckPair> stuck;
    for (const NodeIndex from : upgraded) {
      for (const NodeIndex to : upgraded) {
        if (from != to && model.status(from, to) == PairStatus::kImpossible) stuck.push_back({from, to});
      }
    }
    const Cures cures = find_cures(graph, stuck);
    for (std::size_t pair = 0; pair < stuck.size(); ++pair) {
      const BruteForce after(with_upgrades(graph, cures.by_pair[pair]));
      ASSERT_EQ(after.status(stuck[pair].from, stuck[pair].to), PairStatus::kFound);
    }
    std::size_t claimed = 0;
    for (const CureStep& step : cures.steps) claimed += step.pairs;
    ASSERT_EQ(claimed, stuck.size());
    cured += claimed;
  }
  EXPECT_GT(cured, 50U);
}

TEST(Plan, TheCensusOfTwinsAndStubsAgreesWithBruteForce) {
  Random random(1);
  std::size_t stuck = 0;
  for (int round = 0; round < 1000; ++round) {
    Topology topology = ring(8);
    const RouterIndex hub = random.below(8);
    const RouterIndex other_hub = random.below(8);
    for (int edge_router = 0; edge_router < 5; ++edge_router) {
      const RouterIndex added = topology.add_router({"e" + std::to_string(edge_router)});
      topology.add_link({added, random.chance(0.8) ? hub : random.below(added), 9, 9});
      if (random.chance(0.7)) topology.add_link({added, other_hub, 9, 1 + std::uint32_t(random.below(9))});
    }
    Graph graph = to_graph(topology);
    graph.modes = draw_modes(13, 0.35, round);
    const BruteForce model(graph);
    std::map<PairStatus, std::size_t> counts;
    std::vector<RouterPair> expected;
    for (const NodeIndex from : upgraded_routers(graph)) {
      for (const NodeIndex to : upgraded_routers(graph)) {
        if (from == to) continue;
        ++counts[model.status(from, to)];
        if (model.status(from, to) == PairStatus::kImpossible) expected.push_back({from, to});
      }
    }
    const Census census = take_census(graph, upgraded_routers(graph), label_meshes(topology), {13, {}});
    std::vector<RouterPair> found;
    found.reserve(census.stuck.size());
    for (const StuckPair& pair : census.stuck) found.push_back({pair.from, pair.to});
    ASSERT_EQ(found, expected) << round;
    ASSERT_EQ(census.spreading.pairs, counts[PairStatus::kFound]) << round;
    ASSERT_EQ(census.no_disjoint_paths.pairs, counts[PairStatus::kNoDisjointPaths]) << round;
    stuck += found.size();
  }
  EXPECT_GT(stuck, 50U);
}

TEST(Plan, NeighboursOnALongLegacyRingNeedOneUpgrade) {
  RolloutQuestion question{.modes = std::vector(12, Mode::kLegacy)};
  question.modes[0] = question.modes[1] = Mode::kMultipath;
  const RolloutPlan plan = plan_rollout(ring(12), question);
  EXPECT_EQ(plan.census.impossible.pairs, 2U);
  EXPECT_DOUBLE_EQ(plan.census.impossible.traffic, 2.0 / (12 * 11));
  ASSERT_EQ(plan.cures.steps.size(), 1U);

  question.modes[plan.cures.steps[0].router] = Mode::kMultipath;
  EXPECT_EQ(plan_rollout(ring(12), question).census.spreading.pairs, 6U);
}

TEST(Plan, UpgradesTheRoutersWithTheTrafficFirst) {
  const RolloutPlan plan =
      plan_rollout(ring(10), {.modes = std::vector(10, Mode::kLegacy), .demands = {{2, 7, 90}, {1, 4, 10}}});
  EXPECT_THAT(plan.order, ::testing::ElementsAre(2, 7, 4, 1, 9, 0, 3, 5, 6, 8));
  EXPECT_DOUBLE_EQ(plan.stages.at(0).proposed, 0.9);
  EXPECT_LT(plan.stages.at(0).random, 0.9);
}

TEST(Plan, SpacesOutTheUpgradesOfARing) {
  const RolloutPlan plan = plan_rollout(ring(60), {.modes = std::vector(60, Mode::kLegacy)});
  ASSERT_EQ(plan.stages.size(), 4U);
  for (const RolloutStage& stage : plan.stages)
    EXPECT_NEAR(stage.proposed, stage.upgraded * (stage.upgraded - 1) / (60.0 * 59), 1e-9);
}

TEST(Plan, ASampledStageStillCountsEveryDemand) {
  Topology ladder;
  for (RouterIndex i = 0; i < 200; ++i) {
    ladder.add_router({std::to_string(i)});
    if (i % 2 == 1) ladder.add_link({i, i - 1});
    if (i >= 2) ladder.add_link({i, i - 2});
  }
  const RouterIndex spur = ladder.add_router({"spur"});
  ladder.add_link({spur, 0});
  RolloutQuestion question{.modes = std::vector(201, Mode::kLegacy), .demands = {{spur, 1, 150}}};
  std::fill_n(question.modes.begin(), 151, Mode::kMultipath);
  question.modes[spur] = Mode::kMultipath;
  for (RouterIndex from = 1; from <= 150; ++from) question.demands.push_back({from, 0, 1});
  const RolloutStage stage = plan_rollout(ladder, question).stages.at(0);
  EXPECT_TRUE(stage.sampled);
  EXPECT_NEAR(stage.proposed, 0.5, 1e-9);
}

TEST(Plan, RefusesANetworkThatNoPacketCouldCross) {
  EXPECT_THROW(plan_rollout(ring(600), {.modes = std::vector(600, Mode::kMultipath)}), InputError);
}

}  // namespace
}  // namespace plantain::testing
