#include "core/balance/ways_round.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/balance/price_scale.hpp"
#include "core/routing/route_tree.hpp"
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

bool is_blamed(const Graph& graph, EdgeIndex left, EdgeIndex filled) {
  const Address full = graph.shape->near_end(filled);
  Absence absence{Instant{1h}};
  WaysRound ways;
  ways.hear(full.router, {{full.port, 200, std::uint16_t(kHighestPrice * LinkPrice::kStepsPerUnit)}},
            absence.since + 1s);
  return ways.round(graph.shape->near_end(left), graph, absence) == WayRound::kFull;
}

TEST(WaysRound, EveryLinkThatGainsRoutesCountsAndFewOthersDo) {
  int bystanders = 0;
  int blamed = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    SmallGraphs draws(seed);
    Graph before = draws.draw(14);
    const EdgeIndex left = draws.below(before.costs.size());
    Graph after = before;
    for (const EdgeIndex way : {left, before.shape->edges()[left].reverse})
      after.costs.set(way, before.costs[way] + kLossyPenalty);
    const bool has_few_ties = seed % 3 == 2;
    const std::set<EdgeIndex> gainers = edges_that_gain(before, after);
    for (EdgeIndex edge = 0; edge < before.costs.size(); ++edge) {
      if (gainers.contains(edge)) {
        ASSERT_TRUE(is_blamed(after, left, edge)) << seed;
      } else if (has_few_ties && !gainers.empty() && !gainers.contains(before.shape->edges()[edge].reverse)) {
        ++bystanders;
        blamed += is_blamed(after, left, edge) ? 1 : 0;
      }
    }
  }
  EXPECT_LT(blamed, bystanders / 20);
}

// A known issue. The direction that the link's traffic would take is empty.
TEST(WaysRound, StillCountsLoadInTheOtherDirection) {
  int refused = 0;
  for (unsigned seed = 0; seed < 20; ++seed) {
    const Graph graph = SmallGraphs(seed).draw(14);
    const GraphShape& shape = *graph.shape;
    const Edge& left = shape.edges()[0];
    Graph without = graph;
    for (const EdgeIndex way : {EdgeIndex{0}, left.reverse}) without.costs.set(way, kUnusable);
    Absence absence{Instant{1h}};
    WaysRound ways;
    if (ways.round(shape.near_end(0), graph, absence) != WayRound::kFree) continue;
    const Address back = shape.far_end(RouteTree(without, left.from).route_to(shape, left.to).front());
    ways.hear(back.router, {{back.port, 87, std::uint16_t(LinkPrice::kStepsPerUnit)}}, absence.since - 10s);
    refused += ways.round(shape.near_end(0), graph, absence) == WayRound::kFree ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

}  // namespace
}  // namespace plantain::testing
