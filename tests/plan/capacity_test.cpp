#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario.hpp"
#include "tools/plan/load_model.hpp"
#include "tools/plan/rollout_plan.hpp"

namespace plantain {
namespace {

struct Wire {
  RouterIndex a = 0;
  RouterIndex b = 0;
  std::uint32_t cost = 1;
  double mbps = 100;
};

Topology map_of(const std::vector<Wire>& wires) {
  Topology topology;
  for (const auto& [a, b, cost, mbps] : wires) {
    while (topology.routers().size() <= std::max(a, b))
      topology.add_router({std::to_string(topology.routers().size())});
    topology.add_link({.a = a, .b = b, .cost_ab = cost, .cost_ba = cost, .capacity_mbps = mbps});
  }
  return topology;
}

RolloutPlan plan_for(const Topology& topology, const std::vector<RouterIndex>& upgraded,
                     std::vector<Demand> demands) {
  RolloutQuestion question{.modes = std::vector(topology.routers().size(), Mode::kLegacy),
                           .demands = std::move(demands),
                           .order_by = OrderBy::kCapacity};
  for (const RouterIndex router : upgraded) question.modes[router] = Mode::kMultipath;
  return plan_rollout(topology, question);
}

TEST(Capacity, SaysHowFarItHasComeInEachRound) {
  std::vector<std::string> told;
  plan_rollout(map_of({{0, 1}, {1, 2}, {2, 0}}),
               {.modes = std::vector(3, Mode::kMultipath), .wants_capacity = true},
               [&](std::string_view text) { told.emplace_back(text); });
  EXPECT_THAT(told, testing::IsSupersetOf({"capacity with 3 upgraded: round 1 of at most 40",
                                           "capacity with 3 upgraded: round 2 of at most 40"}));
}

double gain(const Topology& topology, const std::vector<RouterIndex>& upgraded, RouterIndex from,
            RouterIndex to) {
  return plan_for(topology, upgraded, {{from, to, 1}}).capacity.value().rollout;
}

auto about(double value) { return ::testing::DoubleNear(value, 0.03 * value); }

// The prices of a longer way's links add up, so each stays less full than a direct link does.
auto nearly_twice() { return ::testing::DoubleNear(1.8, 0.1); }

Topology corvel() { return load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel-uneven.json"); }

std::vector<double> skewed_weights(std::size_t routers, std::uint64_t seed) {
  Random random(seed);
  std::vector<double> weights(routers);
  for (double& weight : weights) weight = std::exp(4 * random.fraction());
  return weights;
}

TEST(Capacity, ABundleCarriesItsSumWhoeverIsUpgraded) {
  const Topology topology = map_of({{0, 1, 1, 999}, {1, 2, 1, 100}, {1, 2, 1, 400}, {2, 3, 1, 999}});
  for (const std::vector<RouterIndex>& upgraded : {std::vector<RouterIndex>{}, {0, 3}, {1}}) {
    const Capacity capacity = plan_for(topology, upgraded, {{0, 3, 1}}).capacity.value();
    EXPECT_THAT(capacity.carried(), about(500));
    EXPECT_THAT(capacity.ecmp * capacity.all_legacy, about(200));
  }
}

TEST(Capacity, UnequalLinksCarryTheirSumWhereEcmpCarriesTwiceTheLesser) {
  const Topology topology = map_of({{0, 1, 2, 100}, {0, 2, 1, 400}, {2, 1, 1, 9999}});
  EXPECT_EQ(gain(topology, {}, 0, 1), 1);
  EXPECT_EQ(gain(topology, {1}, 0, 1), 1);
  const Capacity capacity = plan_for(topology, {0}, {{0, 1, 1}}).capacity.value();
  EXPECT_THAT(capacity.rollout, about(1 + 4 / 1.1));
  EXPECT_THAT(capacity.ecmp, about(2));
  EXPECT_EQ(capacity.steerable, 1);
  EXPECT_EQ(capacity.fullest.size(), 2U);
}

TEST(Capacity, ThePairsFloorKeepsTrafficOnAThinLink) {
  EXPECT_THAT(gain(map_of({{0, 1, 1, 1000}, {0, 1, 1, 10}}), {0, 1}, 0, 1), about(1.01));
  const Topology topology = map_of({{0, 1, 1, 1000}, {0, 1, 1, 1}});
  EXPECT_THAT(gain(topology, {0}, 0, 1), about(1));
  EXPECT_THAT(gain(topology, {0, 1}, 0, 1), about(1 / (1.0 / 256 - 0.001) / 1000));
}

TEST(Capacity, ADetourMustBeCarriable) {
  // Legacy router 2 would send the packet back to 0.
  const Topology topology = map_of({{0, 1}, {0, 2}, {2, 3, 2}, {3, 1}, {0, 4, 9}});
  EXPECT_THAT(gain(topology, {0}, 0, 1), about(1));
  EXPECT_THAT(gain(topology, {0, 3}, 0, 1), nearly_twice());
}

TEST(Capacity, ADetourMayAddOnlySoMuch) {
  EXPECT_THAT(gain(map_of({{0, 1, 10}, {0, 1, 15}}), {0}, 0, 1), about(1 + 1 / 1.1));
  EXPECT_THAT(gain(map_of({{0, 1, 10}, {0, 1, 500}}), {0}, 0, 1), about(1));
}

TEST(Capacity, ARouterInTransitSteersButNotBackOverTheTrail) {
  // 2 can avoid the thin link only by way of 0.
  const Topology topology = map_of({{0, 2, 1, 900}, {2, 3}, {0, 3, 3, 900}, {1, 2, 1, 900}, {2, 4, 9}});
  EXPECT_THAT(gain(topology, {2}, 0, 3), about(1));
  EXPECT_THAT(gain(map_of({{1, 2, 1, 900}, {2, 3}, {2, 0}, {0, 3}}), {2}, 1, 3), nearly_twice());
  EXPECT_THAT(gain(topology, {0, 2}, 0, 3), about(1 + 9 / 1.1));
}

TEST(Capacity, TheOrderBeginsWithTwoUpgradesThatHelpOnlyTogether) {
  const Topology topology = map_of({{5, 0, 1, 900}, {0, 1}, {0, 2}, {2, 3, 2}, {3, 1}, {1, 4, 9, 900}});
  const RolloutPlan plan = plan_for(topology, {}, {{5, 4, 1}});
  EXPECT_THAT(gain(topology, {plan.order[0], plan.order[1]}, 5, 4), nearly_twice());
  EXPECT_THAT(plan.order, ::testing::UnorderedElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(Capacity, WithoutTrafficThatCanArriveNothingIsGained) {
  EXPECT_EQ(gain(map_of({{0, 1}, {2, 3}}), {0, 2}, 0, 2), 1);
}

TEST(Capacity, ASampleOfPairsGivesWhatAllDo) {
  const Topology topology = corvel();
  Graph graph = to_graph(topology);
  graph.modes = draw_modes(graph.modes.size(), 0.3, 1);
  const TrafficMatrix traffic(graph.modes.size(), {}, skewed_weights(graph.modes.size(), 1));
  const CapacityModel sampled(topology, graph, traffic, kFineSample);
  EXPECT_LE(sampled.pairs().size(), kFineSample);
  const double exact = CapacityModel(topology, graph, traffic, traffic.pair_count()).estimate(graph).rollout;
  EXPECT_GT(exact, 1.1);
  EXPECT_THAT(sampled.estimate(graph).rollout, about(exact));
}

// Fails if the routers come to balance in a way that the plan does not know of.
TEST(Capacity, AgreesWithTheRoutersOwnCodeRunInTime) {
  constexpr std::size_t kRouters = 24;
  double gains = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Random random(seed);
    std::vector<Wire> wires;
    for (RouterIndex router = 0; router < kRouters; ++router) {
      for (const RouterIndex ahead : {RouterIndex{1}, 2 + random.below(kRouters / 2)})
        wires.push_back({router, (router + ahead) % kRouters, 1 + std::uint32_t(random.below(20)),
                         random.chance(0.5) ? 100.0 : 400.0});
    }
    const Topology topology = map_of(wires);
    const TrafficMatrix traffic(kRouters, {}, skewed_weights(kRouters, seed));
    const auto graph = std::make_shared<Graph>(to_graph(topology));
    graph->modes = draw_modes(kRouters, 0.2 + 0.3 * static_cast<double>(seed % 3), seed);
    const double in_time =
        LoadModel(graph, edge_capacities(topology, *graph->shape), traffic, {}).most_load();
    const double planned = CapacityModel(topology, *graph, traffic, kFineSample).estimate(*graph).rollout;
    EXPECT_NEAR(planned, in_time, 0.1 * in_time) << seed;
    gains += in_time;
  }
  EXPECT_GT(gains / 12, 1.5);
}

}  // namespace
}  // namespace plantain
