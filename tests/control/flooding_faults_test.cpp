// Flooding over links whose ports are blocked, whose delay changes, or whose ends pause.
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"
#include "core/control/topology/graph_builder.hpp"
#include "core/linkstate/urgency.hpp"

namespace plantain {
namespace {

void change_a_cost(FakeNetwork& net) {
  ++net[0].settings.ports[0].cost;
  net.apply_settings(0);
  net.run_until([&] { return !net.databases_agree(); }, 200ms);
}

Duration until_agreed(FakeNetwork& net) {
  return net.run_until([&] { return net.databases_agree(); }, 10s);
}

TEST(FloodingFaults, APauseDoesNotSlowTheResendingThatFollowsIt) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[1].paused = true;
  net.run(3s);
  net[1].paused = false;
  int lost = 0;
  net.lose = [&](const Flight& flight) {
    return flight.from == 0 && read_header(flight.bytes)->kind == DatagramKind::kControl && lost++ < 2;
  };
  EXPECT_LT(net.run_until([&] { return net[0].route_to(1) == 1; }, 10s), 500ms);
}

class OnePortBlocked : public testing::TestWithParam<std::tuple<Channel, bool>> {};

TEST_P(OnePortBlocked, NewsGetsThroughAndTheLinkStaysUp) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[0].events.clear();
  net.lose = [](const Flight& flight) {
    const auto [channel, both_ways] = GetParam();
    return flight.channel == channel && (both_ways || flight.from == 0);
  };
  for (int change = 0; change < 4; ++change) {
    change_a_cost(net);
    EXPECT_LT(until_agreed(net), 700ms);
    net.run(1300ms);
  }
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
}

INSTANTIATE_TEST_SUITE_P(FloodingFaults, OnePortBlocked,
                         testing::Combine(testing::Values(Channel::kControl, Channel::kBeat),
                                          testing::Bool()));

TEST(FloodingFaults, ARouterThatKnowsItselfStaleHasNotConverged) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net.lose = [](const Flight& flight) {
    return flight.channel != Channel::kData && flight.bytes.size() > 200;
  };
  net[0].settings.prefixes = numbered_prefixes(0, 56);
  net.apply_settings(0);
  net.run(2s);
  EXPECT_FALSE(net[1].plane->is_idle());
  net.lose = [](const Flight&) { return false; };
  net.run(2s);
  EXPECT_TRUE(net[1].plane->is_idle());
}

TEST(FloodingFaults, TheLargestPartsCrossALossyLinkThatCarriesOnlySmallDatagrams) {
  FakeNetwork net(2, {{0, 1}});
  std::vector<IpPrefix> hosts;
  hosts.reserve(200);
  for (std::uint8_t host = 0; host < 200; ++host) hosts.push_back({{IpFamily::kV6, {0x20, 1, host}}, 128});
  net[0].settings.prefixes = PrefixSet(hosts);
  net.lose = [&](const Flight& flight) {
    return flight.bytes.size() > 512 || (flight.channel == Channel::kControl && net.chance(0.1));
  };
  net.start(0);
  net.start(1);
  EXPECT_LT(net.run_until([&] { return net[1].route_to(0) != 0 && net.databases_agree(); }, 5s), 1500ms);
  const auto table = net[1].plane->table();
  EXPECT_EQ(table->prefixes->egress_for(hosts.back().address, *table->routes), RouterId{1});
}

TEST(FloodingFaults, ALinkWhoseDelayGrowsGoesOnFlooding) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[0].settings.prefixes = numbered_prefixes(0, 20'000);
  net.apply_settings(0);
  net.run(1s);
  net.delay = 290ms;
  net.run(2s);
  net[0].settings.prefixes = numbered_prefixes(0, 35'000);
  net.apply_settings(0);
  net.run(100ms);
  EXPECT_LT(until_agreed(net), 8s);
}

TEST(FloodingFaults, TimersThatChangeAtOneEndDropNoLink) {
  for (const Timers& timers : {Timers{.dead = 100ms}, Timers{.beat = 1s, .dead = 4s}}) {
    FakeNetwork net(2, {{0, 1}});
    net.start_all();
    net.run(1090ms);
    net[0].settings.timers = timers;
    net.apply_settings(0);
    net.run(4s);
    EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U);
  }
}

TEST(Retirement, AReturningRouterIsTakenBackThoughItsLinksComeBeforeItsFirstPart) {
  Lsdb database;
  GraphBuilder builder(RouterId{1}, database, Instant{1h});
  Instant now{1h};
  const auto routers_after = [&](AdvertKey key, std::uint64_t sequence, const AdvertContent& content) {
    database.store({key, Sequence{sequence}, content});
    builder.read(key, now += 1s);
    const GraphPtr graph = builder.take_graph(now);
    return graph ? graph->shape->node_count() : 0;
  };
  const AdvertContent far_links{.links = {{PortNumber{100}, {RouterId{1}, PortNumber{1}}, 10}}};
  routers_after({RouterId{1}, 0}, 1, {.links = {{PortNumber{1}, {RouterId{2}, PortNumber{100}}, 10}}});
  routers_after({RouterId{2}, 0}, 1, {.retired = true});
  ASSERT_EQ(routers_after({RouterId{2}, 1}, 2, far_links), 1U);
  EXPECT_EQ(Effect::of({{RouterId{2}, 0}, Sequence{3}, {}}, database).kind, Effect::Kind::kOther);
  EXPECT_EQ(routers_after({RouterId{2}, 0}, 3, {}), 2U);
}

TEST(DuplicateId, BeingRetiredAgainAndAgainRaisesNoAlarm) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  for (int time = 0; time < 8; ++time) {
    net[0].plane->retire(RouterId{2});
    net.run(500ms);
    EXPECT_EQ(net[0].route_to(1), 1);
  }
  EXPECT_TRUE(net[1].seen<DuplicateId>().empty());
}

TEST(DuplicateId, ATwinNextDoorRaisesTheAlarmUntilItIsGone) {
  FakeNetwork net(2, {{0, 1}});
  net[1].settings.id = net[0].settings.id;
  net.start_all();
  EXPECT_TRUE(net[0].plane->has_duplicate_id(net.now()));
  net[1].plane.reset();
  net.run(4s);
  EXPECT_FALSE(net[0].plane->has_duplicate_id(net.now()));
}

}  // namespace
}  // namespace plantain
