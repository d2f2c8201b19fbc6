#include "core/balance/displaced_routes.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "balance/triangle.hpp"
#include "routing/small_graphs.hpp"

namespace plantain::testing {
namespace {

// The edges that some default route takes in `after`, and did not take in `before`.
std::set<EdgeIndex> edges_that_gain(const Graph& before, const Graph& after) {
  const HopByHop old_routes(before);
  const HopByHop new_routes(after);
  std::set<EdgeIndex> edges;
  for (std::size_t from = 0; from < before.modes.size(); ++from) {
    for (std::size_t to = 0; to < before.modes.size(); ++to) {
      for (const EdgeIndex edge : new_routes.route(from, to)) {
        if (std::ranges::count(old_routes.route(from, to), edge) == 0) edges.insert(edge);
      }
    }
  }
  return edges;
}

TEST(DisplacedRoutes, EveryLinkThatGainsRoutesIsAnHeirAndFewOthersAre) {
  int bystanders = 0;
  int blamed = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    SmallGraphs draws(seed);
    Graph before = draws.draw(14);
    const EdgeIndex left = draws.below(before.costs.size());
    const std::array ways{left, before.shape->edges()[left].reverse};
    Graph after = before;
    for (const EdgeIndex way : ways) after.costs.set(way, before.costs[way] + kLossyPenalty);
    const auto is_heir = [&](EdgeIndex edge) {
      return std::ranges::any_of(ways, [&](EdgeIndex way) {
        return may_inherit(after, way, before.costs[way] % kDrainedPenalty, {}, edge);
      });
    };
    const bool has_few_ties = seed % 3 == 2;
    const std::set<EdgeIndex> gainers = edges_that_gain(before, after);
    for (EdgeIndex edge = 0; edge < before.costs.size(); ++edge) {
      if (gainers.contains(edge)) {
        ASSERT_TRUE(is_heir(edge)) << seed;
      } else if (has_few_ties && !gainers.empty() && !gainers.contains(before.shape->edges()[edge].reverse)) {
        ++bystanders;
        blamed += is_heir(edge) ? 1 : 0;
      }
    }
  }
  EXPECT_LT(blamed, bystanders / 20);
}

TEST(DisplacedRoutes, AWayRoundIsSteeredOnlyByAnUpgradedRouterAndToTheSameOwner) {
  Triangle map;
  const EdgeIndex direct = map.edge(Triangle::kDirect);
  EXPECT_EQ(alternate_path(map.graph, direct, {}, kStandbyPenalty), AlternatePath::kUnsteered);
  map.graph.modes[0] = Mode::kMultipath;
  EXPECT_EQ(alternate_path(map.graph, direct, {}, kStandbyPenalty), AlternatePath::kSteered);
  EXPECT_EQ(alternate_path(map.graph, direct, {{RouterId{2}, RouterId{3}}}, kStandbyPenalty),
            AlternatePath::kUnsteered);
  map.set_cost(Triangle::kOnward, 10 + kDrainedPenalty);
  EXPECT_EQ(alternate_path(map.graph, direct, {}, kStandbyPenalty), AlternatePath::kNone);
}

TEST(DisplacedRoutes, LinksShareARouteOnlyIfADefaultOneTakesBoth) {
  Triangle map;
  const auto in_series = [&] {
    return share_a_route(map.graph, map.edge(Triangle::kOnward), map.edge(Triangle::kAside));
  };
  EXPECT_FALSE(in_series());
  map.set_cost(Triangle::kDirect, 30);
  EXPECT_TRUE(in_series());
}

TEST(DisplacedRoutes, ALegacyRoutersLinkDrawsSteeredTrafficOnlyFromAnUpgradedRouterThatUsedIt) {
  Triangle map;
  map.set_cost(Triangle::kOnward, kDearerCost);
  const auto would_draw = [&] {
    return would_draw_steered_traffic(map.graph, map.edge(Triangle::kOnward), 10);
  };
  map.set_cost(Triangle::kDirect, 30);
  EXPECT_FALSE(would_draw());
  map.graph.modes[0] = Mode::kMultipath;
  EXPECT_TRUE(would_draw());
  map.set_cost(Triangle::kDirect, 10);
  EXPECT_FALSE(would_draw());
}

}  // namespace
}  // namespace plantain::testing
