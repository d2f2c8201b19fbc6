// Rule T2, for standby links.
#include <gmock/gmock.h>

#include "control/fake_network.hpp"
#include "core/control/topology/graph_builder.hpp"
#include "core/forward/path_table.hpp"
#include "core/wire/features.hpp"
#include "core/wire/port_labels.hpp"

namespace plantain {
namespace {

// Routers 0 and 1 are joined by their ports 1, which only router 1 puts on standby, and through router 2.
struct StandbyLink : testing::Test {
  StandbyLink() {
    network[1].settings.ports[0].standby = true;
    network[0].settings.mode = network[1].settings.mode = Mode::kMultipath;
    network.carries_data = true;
    network.start_all();
    network.run(2s);
  }

  bool both_use(int port) { return network[0].route_to(1) == port && network[1].route_to(0) == port; }

  FakeNetwork network{3, {{0, 1}, {0, 2}, {1, 2}}};
};

TEST_F(StandbyLink, IsOnNoRouteOrPathInEitherDirectionThoughItIsTheCheapest) {
  EXPECT_TRUE(both_use(2));
  for (const std::size_t end : {0, 1}) {
    const std::vector<PathInfo> paths = network[end].plane->table()->paths->paths(RouterId(2 - end));
    ASSERT_EQ(paths.size(), 1);
    EXPECT_EQ(paths[0].hops.size(), 2);
  }
}

TEST_F(StandbyLink, TakesOverAtTheFirstAlarmAndIsLeftAfterTheRepair) {
  network.lose = [](const Flight& flight) { return flight.from + flight.to == 3; };
  network.run_until([&] { return network[1].status(2) != LinkStatus::kUp; }, 1s);
  EXPECT_LT(network.run_until([&] { return both_use(1); }, 1s), 5ms);
  network.run(2s);
  network.lose = [](const Flight&) { return false; };
  EXPECT_LT(network.run_until([&] { return both_use(2); }, 5s), 2s);
}

TEST_F(StandbyLink, GoesBeforeADrainedLinkOrRouterUnlessItIsDrainedToo) {
  for (bool* drained : {&network[2].settings.drained, &network[2].settings.ports[0].drained}) {
    for (const bool is_drained : {true, false}) {
      *drained = is_drained;
      network.apply_settings(2);
      network.run(1s);
      EXPECT_TRUE(both_use(is_drained ? 1 : 2));
    }
  }
  network[0].settings.ports[0].drained = network[0].settings.ports[1].drained = true;
  network.apply_settings(0);
  network.run(1s);
  EXPECT_TRUE(both_use(2));
}

TEST_F(StandbyLink, StaysIdleWhenARouterAtItsEndIsDrained) {
  network[0].settings.drained = true;
  network.apply_settings(0);
  network.run(1s);
  EXPECT_TRUE(both_use(2));
}

TEST(StandbyFeature, CountsOnlyWhileEveryRouterInTheDatabaseHasIt) {
  const Instant now{1h};
  Lsdb database;
  GraphBuilder builder(RouterId{1}, database, now);
  std::uint64_t sequence = 0;
  const auto hear = [&](int origin, AdvertContent content, std::uint32_t features) {
    set_features(content, features);
    const AdvertKey key{RouterId(origin), 0};
    database.store(Advert(key, Sequence{++sequence}, content));
    builder.read(key, now);
    return builder.take_graph(now, 1, GraphBuilder::Pace::kAtOnce);
  };
  const auto linked_to = [](int other) {
    AdvertContent content{.links = {{PortNumber{1}, {RouterId(other), PortNumber{1}}, 10}}};
    Bytes bits;
    set_standby(bits, PortNumber{1});
    content.set_item(AdvertItem::kStandby, bits);
    return content;
  };
  hear(1, linked_to(2), kFeatures);
  EXPECT_EQ(hear(2, linked_to(1), kFeatures)->costs[0], 10 + kStandbyPenalty);
  // It has no link here, but others may have seen it alive.
  EXPECT_EQ(hear(3, {}, 0)->costs[0], 10);
  EXPECT_THAT(builder.routers_without(kStandbyLinks), testing::ElementsAre(RouterId{3}));
  EXPECT_EQ(hear(3, {}, kFeatures)->costs[0], 10 + kStandbyPenalty);
  EXPECT_EQ(hear(3, {}, 0)->costs[0], 10);
  EXPECT_EQ(hear(3, {.retired = true}, 0)->costs[0], 10 + kStandbyPenalty);
}

}  // namespace
}  // namespace plantain
