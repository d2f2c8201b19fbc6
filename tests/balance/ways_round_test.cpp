#include "core/balance/ways_round.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/balance/price_scale.hpp"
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

}  // namespace
}  // namespace plantain::testing
