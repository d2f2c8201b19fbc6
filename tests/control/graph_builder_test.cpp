#include "core/control/topology/graph_builder.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// A line of routers whose advertisements arrive a hundred at a time.
class GrowingLine : public testing::Test {
 protected:
  std::size_t routers_after_another_hundred(double slowness) {
    for (int i = 0; i < 100; ++i) {
      const auto id = static_cast<std::uint16_t>(++last_);
      AdvertContent content;
      if (id > 1) content.links.push_back({PortNumber{1}, {static_cast<RouterId>(id - 1), PortNumber{2}}, 1});
      content.links.push_back({PortNumber{2}, {static_cast<RouterId>(id + 1), PortNumber{1}}, 1});
      database_.store(Advert({RouterId{id}, 0}, Sequence{1}, content));
      builder_.read({RouterId{id}, 0}, now_);
    }
    return routers_after_a_while(slowness);
  }

  std::size_t routers_after_a_while(double slowness) {
    now_ += 100ms;
    if (const GraphPtr graph = builder_.take_graph(now_, slowness)) routers_ = graph->shape->node_count();
    return routers_;
  }

 private:
  Instant now_{1h};
  Lsdb database_;
  GraphBuilder builder_{RouterId{1}, database_, now_};
  int last_ = 0;
  std::size_t routers_ = 1;
};

TEST_F(GrowingLine, ARouterThatIsOnTimeBuildsOnWhatItHas) {
  for (const std::size_t routers : {100, 200, 300}) EXPECT_EQ(routers_after_another_hundred(1), routers);
}

TEST_F(GrowingLine, ALateRouterWaitsUntilTheNewsStopsPouringIn) {
  for (int round = 0; round < 3; ++round) EXPECT_EQ(routers_after_another_hundred(2), 1U);
  EXPECT_EQ(routers_after_a_while(2), 300U);
}

TEST_F(GrowingLine, ALargeNetworksLastLinksWaitOnlyForALull) {
  for (std::size_t routers = 100; routers <= 10'000; routers += 100) {
    routers_after_another_hundred(1);
    if (routers < 9000 || routers % 200 != 0) continue;
    EXPECT_EQ(routers_after_a_while(1), routers);
  }
}

Cost price_of(std::uint32_t far_cost, LinkCondition far_condition) {
  Lsdb database;
  database.store(Advert({RouterId{1}, 0}, {}, {.links = {{PortNumber{1}, {RouterId{2}, PortNumber{1}}, 1}}}));
  database.store(Advert({RouterId{2}, 0}, {},
                        {.links = {{PortNumber{1}, {RouterId{1}, PortNumber{1}}, far_cost, far_condition}}}));
  return GraphBuilder(RouterId{1}, database, {}).take_graph({})->costs[0];
}

TEST(GraphBuilder, EachConditionOfTheFarEndCostsMoreThanTheLast) {
  std::vector<Cost> prices{price_of(1, LinkCondition::kClean), price_of(1, LinkCondition::kDrained)};
  for (unsigned degree = 0; degree < kLossDegrees; ++degree)
    prices.push_back(price_of(1, lossy_condition(degree)));
  prices.push_back(price_of(1, LinkCondition::kSuspect));
  EXPECT_EQ(std::ranges::adjacent_find(prices, std::greater_equal()), prices.end());
}

TEST(GraphBuilder, OnlyTheLargestCostDrains) {
  EXPECT_EQ(price_of(kMaxLinkCost, LinkCondition::kClean), price_of(1, LinkCondition::kDrained));
  EXPECT_EQ(price_of(kMaxLinkCost - 1, LinkCondition::kClean), 1U);
}

TEST(GraphBuilder, ARoutersDrainCoversTheLinksOfItsLaterParts) {
  constexpr Address kLeaf{RouterId{1}, PortNumber{1}};
  constexpr Address kHub{RouterId{2}, PortNumber{200}};
  for (const bool drained : {true, false}) {
    Lsdb database;
    database.store(Advert({kLeaf.router, 0}, {}, {.links = {{kLeaf.port, kHub, 1}}}));
    database.store(Advert({kHub.router, part_of(kHub.port)}, {}, {.links = {{kHub.port, kLeaf, 1}}}));
    database.store(Advert({kHub.router, 0}, Sequence{1}, {.drained = !drained}));
    GraphBuilder builder(kLeaf.router, database, {});
    database.store(Advert({kHub.router, 0}, Sequence{2}, {.drained = drained}));
    builder.read({kHub.router, 0}, {});
    const GraphPtr graph = builder.take_graph({});
    EXPECT_EQ(graph->costs[graph->shape->edge_at(kHub)], drained ? kDrainedPenalty + 1 : 1);
  }
}

bool misses_an_alarm(std::uint8_t before, std::uint8_t after) {
  Lsdb database;
  const auto store = [&](Sequence sequence, std::uint8_t count) {
    database.store(Advert({RouterId{2}, 0}, sequence,
                          {.links = {{PortNumber{1}, {RouterId{1}, PortNumber{1}}, 1}},
                           .items = {{.type = AdvertItem::kAlarmCounts, .value = {0, count}}}}));
  };
  database.store(Advert({RouterId{1}, 0}, {}, {.links = {{PortNumber{1}, {RouterId{2}, PortNumber{1}}, 1}}}));
  store(Sequence{1}, before);
  GraphBuilder builder(RouterId{1}, database, {});
  store(Sequence{2}, after);
  builder.read({RouterId{2}, 0}, {});
  return !builder.take_missed_alarms().empty();
}

TEST(GraphBuilder, TakesACountThatARestartClearedForNoAlarm) {
  EXPECT_TRUE(misses_an_alarm(1, 2));
  EXPECT_TRUE(misses_an_alarm(255, 0));
  EXPECT_TRUE(misses_an_alarm(5, 1));  // One since the restart.
  EXPECT_FALSE(misses_an_alarm(1, 0));
  EXPECT_FALSE(misses_an_alarm(200, 0));
}

}  // namespace
}  // namespace plantain
