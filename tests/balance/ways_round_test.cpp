#include "core/balance/ways_round.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/balance/need_watch.hpp"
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

constexpr Instant kLeft{1h};

bool is_blamed(const Graph& graph, EdgeIndex left, EdgeIndex filled) {
  const Address full = graph.shape->near_end(filled);
  Absence absence{graph.costs[left] % kDrainedPenalty, kLeft};
  WaysRound ways;
  ways.hear(full.router, OverrunReport{{{full.port, false, 1, 9, 1}}}, kLeft + 1s);
  return ways.round(graph.shape->near_end(left), {5, 5}, Remedy::kLastResort, graph, absence, kLeft + 1s) ==
         WayRound::kWorse;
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

// The link from 1 to 2 has shrunk, and its way round is by 3. Rates are in megabytes a second.
class Triangle : public ::testing::Test {
 protected:
  static constexpr Address kShrunk{RouterId{1}, PortNumber{1}};
  static constexpr Address kOnward{RouterId{3}, PortNumber{2}};
  static constexpr Address kBack{RouterId{2}, PortNumber{2}};

  Triangle() {
    const std::vector<Link> links{{kShrunk, {RouterId{2}, PortNumber{1}}},
                                  {{RouterId{1}, PortNumber{2}}, {RouterId{3}, PortNumber{1}}},
                                  {kOnward, kBack}};
    graph.shape = std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}, RouterId{3}}, links);
    graph.costs = EdgeCosts(std::vector<Cost>(6, 10));
    graph.modes.resize(3);
  }

  WayRound round(double delivered, double lost, Remedy remedy = Remedy::kDearer) {
    return ways.round(kShrunk, {delivered * 1e6, lost * 1e6}, remedy, graph, absence, now);
  }
  void leave(Duration ago = 500ms) { absence.since = now - ago; }
  void load(Address link, float rate, std::uint8_t percent, double price = 0) {
    ways.hear(link.router,
              LoadReport{{link.port, percent, std::uint16_t(price * LinkPrice::kStepsPerUnit), rate * 1e6F}},
              now);
  }
  void overrun(Address link, float delivered, float lost, float room, bool is_over = false) {
    AdvertContent content;
    add_overrun_report(content, {{{link.port, is_over, delivered * 1e6F, lost * 1e6F, room * 1e6F}}});
    ways.hear(link.router, decode_overrun_report(content), now);
  }

  Graph graph;
  WaysRound ways;
  Absence absence{10};
  Instant now = kLeft;
};

TEST_F(Triangle, SamplesShowWhatWouldCrossALinkOnceTheyAreSpreadOverTime) {
  std::vector<FlowSample> samples(SampledRoutes::kSamples, {0, 1000, RouterId{3}});
  SampledRoutes routes;
  routes.note({}, kShrunk, graph, {}, now);
  routes.note(samples, kShrunk, graph, {}, now);
  EXPECT_EQ(routes.share_over(kOnward), 1);
  std::fill_n(samples.begin(), samples.size() / 4, FlowSample{0, 1000, RouterId{2}});
  routes.note(samples, kShrunk, graph, {}, now);
  EXPECT_EQ(routes.share_over(kOnward), 0.25);
  EXPECT_EQ(routes.share_over(kBack), 0);
}

TEST_F(Triangle, LoadInTheOtherDirectionDoesNotCount) {
  load(kBack, 10, 87, 1);
  EXPECT_EQ(round(1, 4), WayRound::kOpen);
  overrun(kBack, 10, 5, 0);
  EXPECT_EQ(round(1, 4), WayRound::kOpen);
  EXPECT_EQ(round(1, 4, Remedy::kLastResort), WayRound::kWorse);
}

TEST_F(Triangle, AWayWithAKnownRateNeedsRoomForMoreThanTheLinkDelivers) {
  load(kOnward, 10, 70);
  EXPECT_EQ(round(2, 4), WayRound::kOpen);
  EXPECT_EQ(round(4, 2), WayRound::kWorse);
}

TEST_F(Triangle, AWayThatTcpFillsIsJudgedByWhatItDelivers) {
  leave();
  load(kOnward, 30, 103, kHighestPrice);
  overrun(kOnward, 30, 1, 30);
  EXPECT_EQ(round(0.8, 0.02), WayRound::kOpen);
  EXPECT_EQ(round(0.8, 0.4), WayRound::kOpen);
  overrun(kOnward, 30, 1, 0.5);
  EXPECT_EQ(round(0.8, 0.02), WayRound::kWorse);
}

TEST_F(Triangle, LaterOnlyAGreaterLossBringsTheLinkBack) {
  leave(1min);
  overrun(kOnward, 30, 1, 0);
  EXPECT_EQ(round(2, 0.1), WayRound::kOpen);
  overrun(kOnward, 30, 5, 0);
  EXPECT_EQ(round(6, 2), WayRound::kOpen);
  now += 1s;
  EXPECT_EQ(round(2, 6), WayRound::kOpen);
  EXPECT_EQ(round(6, 2), WayRound::kWorse);
}

TEST_F(Triangle, AnOverrunThatIsOverStillKeepsTheLinkInUse) {
  overrun(kOnward, 2, 6, 2, true);
  EXPECT_EQ(round(6, 2), WayRound::kWorse);
  EXPECT_EQ(absence.culprit, kOnward);
  EXPECT_EQ(round(1, 7), WayRound::kOpen);
}

TEST_F(Triangle, TheLastReleaseIsJudgedByItsPrices) {
  load(kOnward, 0, 90, 1);
  EXPECT_EQ(round(1, 4), WayRound::kWorse);
  leave();
  EXPECT_EQ(round(1, 4), WayRound::kOpen);
  load(kOnward, 0, 150, 3);
  EXPECT_EQ(round(1, 4), WayRound::kWorse);
  absence.since = kNever;
  ways.hear(kOnward.router, LoadReport{}, now += 30s);
  EXPECT_EQ(round(1, 4), WayRound::kWorse);
  now += 31s;
  EXPECT_EQ(round(1, 4), WayRound::kOpen);
}

TEST_F(Triangle, ACostCannotOutweighADrain) {
  graph.costs.set(graph.shape->edge_at(kOnward), 10 + kDrainedPenalty);
  EXPECT_EQ(round(1, 4), WayRound::kNone);
  EXPECT_EQ(round(1, 4, Remedy::kLastResort), WayRound::kOpen);
}

TEST_F(Triangle, ALossyLinkIsNeededIfItsWayRoundLosesMoreInEitherDirection) {
  const LossyLink link{.address = kShrunk, .cost = 10, .loss_grade = 6};  // It loses 17% after repair.
  for (const Address other : {kOnward, kBack}) {
    for (const float lost : {2.0F, 1.0F}) {
      overrun(other, 8, lost, 8);
      NeedWatch need;
      need.note(link, ways, graph, now);
      EXPECT_EQ(need.is_needed(), lost == 2);
    }
  }
}

TEST_F(Triangle, ALossyLinkIsNotLeftForAWayThatItsOtherEndFoundTooSmall) {
  overrun(kOnward, 10, 1, 3, true);
  ways.hear(kBack.router, OverrunReport{.awaited = {{kOnward}}}, now);
  for (const double traffic : {2e6, 4e6}) {
    NeedWatch need;
    need.note({.address = kShrunk,
               .neighbor = kBack.router,
               .cost = 10,
               .loss_grade = 2,
               .is_in_use = true,
               .onward = {traffic},
               .back = {9e6}},
              ways, graph, now);
    EXPECT_EQ(need.is_needed(), traffic == 4e6);
  }
}

}  // namespace
}  // namespace plantain::testing
