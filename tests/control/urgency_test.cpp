// Rule F6: news wakes each router about once, and every router still gets it.
#include "core/linkstate/urgency.hpp"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "control/fake_network.hpp"
#include "core/forward/prefix_table.hpp"

namespace plantain {
namespace {

void start_triangle(FakeNetwork& net) {
  net.start_all();
  for (std::size_t router = 0; router < 4; ++router) net[router].events.clear();
}

// Routers 1, 2 and 3 form a triangle, and router 0 hangs off router 1.
const std::vector<std::pair<std::size_t, std::size_t>> kTriangle{{0, 1}, {1, 2}, {1, 3}, {2, 3}};

void raise_cost(FakeNetwork& net, std::size_t router) {
  ++net[router].settings.ports[0].cost;
  net.apply_settings(router);
}

TEST(Urgency, NewsIsNotRepeatedToRoutersThatTheSenderReaches) {
  FakeNetwork net(4, kTriangle);
  start_triangle(net);
  raise_cost(net, 0);
  EXPECT_LE(net.run_until([&] { return net.databases_agree() && !net[3].events.empty(); }, 1s), 3ms);
  net.run(1s);
  EXPECT_TRUE(net[2].seen<AdvertSent>().empty());
  EXPECT_TRUE(net[3].seen<AdvertSent>().empty());
}

TEST(Urgency, TheBackupCopyArrivesIfTheSendersOwnIsLost) {
  FakeNetwork net(4, kTriangle);
  start_triangle(net);
  net.lose = [](const Flight& flight) {
    return flight.from == 1 && flight.to == 3 && flight.channel == Channel::kControl;
  };
  raise_cost(net, 0);
  EXPECT_LE(net.run_until([&] { return !net[3].seen<AdvertStored>().empty(); }, 1s), 3 * Timers{}.beat + 5ms);
  EXPECT_EQ(net[3].seen<AdvertStored>().at(0).from, PortNumber{2});
}

TEST(Urgency, NewsOfTheSendersOwnFailedLinkGoesRoundAtOnce) {
  FakeNetwork net(4, kTriangle);
  start_triangle(net);
  net.lose = [](const Flight& flight) { return flight.from + flight.to == 4; };
  net[1].plane->set_carrier(PortNumber{3}, false, net.now());
  EXPECT_LE(net.run_until([&] { return net[3].route_to(0) == 2; }, 1s), 3ms);
}

TEST(Urgency, TheSecondEndsNewsOfAFailureWakesNobodyButReachesAll) {
  FakeNetwork net(6, {{0, 1}, {0, 2}, {1, 3}, {2, 3}, {3, 4}, {4, 5}});
  net.start_all();
  net[0].plane->set_carrier(PortNumber{1}, false, net.now());
  net.run(10ms);
  int wake_ups = 0;
  net.lose = [&](const Flight& flight) {
    wake_ups += flight.to >= 4 && flight.channel == Channel::kControl;
    return false;
  };
  const AdvertVersion before = net[5].version_of(1);
  net[1].plane->set_carrier(PortNumber{1}, false, net.now());
  EXPECT_LE(net.run_until([&] { return net[5].version_of(1) > before; }, 1s), 2 * Timers{}.beat + 5ms);
  EXPECT_EQ(wake_ups, 0);
}

TEST(Urgency, WhatChangesForwardingWithoutChangingALinkIsPressing) {
  constexpr AdvertKey kKey{RouterId{1}, 0};
  for (const std::uint8_t type : {AdvertItem::kLargestPacket, AdvertItem::kRestarting}) {
    AdvertContent content;
    Bytes value;
    append(value, std::uint16_t{9000});
    content.set_item(type, value);
    Lsdb database;
    database.store(Advert(kKey, Sequence{1}, content));
    EXPECT_EQ(Effect::of(Advert(kKey, Sequence{2}, {}), database).urgency(), Urgency::kPressing) << +type;
  }
}

// Routers 0, 1 and 2 form a triangle. From 2, by 3, lies a site: core routers 4 and 5, and the stub 6.
class OverTrustedLinks : public testing::Test {
 protected:
  void start(Mode stubs_mode) {
    net[5].settings.mode = Mode::kMultipath;
    net[6].settings.mode = stubs_mode;
    net.start_all();
    net.run(2s);
    net.lose = [this](const Flight& flight) {
      if (flight.channel != Channel::kData) ++datagrams;
      if (flight.channel != Channel::kControl) return false;
      ++wake_ups[flight.to];
      return flight.to == 4 && losses-- > 0;
    };
  }

  Duration time_to_hear(std::size_t router) {
    const AdvertVersion before = net[router].version_of(0);
    return net.run_until([&] { return net[router].version_of(0) > before; }, 1s);
  }

  void fail_link() { net[0].plane->set_carrier(PortNumber{1}, false, net.now()); }

  FakeNetwork net{7, {{0, 1}, {0, 2}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {4, 6}, {5, 6}}};
  std::array<int, 7> wake_ups{};
  int datagrams = 0;
  int losses = 0;  // To come, on the only way to the site.
};

TEST_F(OverTrustedLinks, APlannedChangeTakesOneDatagramForEachRouterAndNoQuickBeat) {
  start(Mode::kMultipath);
  net.run(1s);
  const int at_rest = std::exchange(datagrams, 0);
  raise_cost(net, 0);
  std::set<Instant> beats;
  for (const Instant end = net.now() + 1s; net.now() < end; net.run(1ms))
    beats.insert(net[3].plane->next_beat());
  EXPECT_TRUE(net.databases_agree());
  EXPECT_EQ(datagrams, at_rest + 6);
  EXPECT_LE(beats.size(), 11U);
}

TEST_F(OverTrustedLinks, LostNewsOfAFailureIsRepeatedWithinThreeBeats) {
  start(Mode::kMultipath);
  losses = 1;
  fail_link();
  EXPECT_LE(time_to_hear(6), 3 * Timers{}.beat + 5ms);
}

TEST_F(OverTrustedLinks, ALostPlannedChangeIsRepeatedAndTheNextIsAwaited) {
  start(Mode::kMultipath);
  losses = 1;
  raise_cost(net, 0);
  EXPECT_LE(time_to_hear(6), 5 * Timers{}.quiet_beat());
  net.run(1s);
  losses = 1;
  raise_cost(net, 0);
  EXPECT_LE(time_to_hear(6), Timers{}.quiet_beat());
}

TEST_F(OverTrustedLinks, ALegacyStubHearsOfAFarFailureWithoutBeingWoken) {
  start(Mode::kLegacy);
  fail_link();
  EXPECT_LE(time_to_hear(6), 5ms);
  EXPECT_EQ(wake_ups[6], 0);
  EXPECT_EQ(wake_ups[5], 1);
}

TEST_F(OverTrustedLinks, AnUpgradedStubIsWoken) {
  start(Mode::kMultipath);
  fail_link();
  net.run(5ms);
  EXPECT_EQ(wake_ups[6], 1);
}

TEST_F(OverTrustedLinks, ALegacyStubIsWokenWhenARouterIsCutOff) {
  start(Mode::kLegacy);
  fail_link();
  net.run(1s);
  net[2].plane->set_carrier(PortNumber{1}, false, net.now());
  net.run(5ms);
  EXPECT_EQ(wake_ups[6], 1);
}

TEST_F(OverTrustedLinks, ALegacyRouterThatRoutesCrossIsWoken) {
  net[5].settings.ports[0].cost = 20;
  start(Mode::kLegacy);
  fail_link();
  net.run(5ms);
  EXPECT_EQ(wake_ups[6], 1);
}

TEST_F(OverTrustedLinks, AmidSteadyFloodsALostFailureComesWithTheNextNews) {
  start(Mode::kMultipath);
  const auto flood = [&](std::size_t router) {
    raise_cost(net, router);
    net.run(30ms);
  };
  for (int round = 0; round < 100; ++round) flood(1 + round % 3);
  net.run(100ms);
  losses = 1;
  const AdvertVersion before = net[4].version_of(0);
  fail_link();
  net.run(5ms);
  ASSERT_EQ(net[4].version_of(0), before);
  raise_cost(net, 3);
  EXPECT_LE(time_to_hear(4), 3ms);
}

TEST_F(OverTrustedLinks, AmidSteadyFloodsNoBackupIsSentToARouterThatKeepsUp) {
  start(Mode::kMultipath);
  net[5].events.clear();
  for (int round = 0; round < 300; ++round) {
    raise_cost(net, round % 4);
    net.run(13ms);
  }
  EXPECT_TRUE(net[5].seen<AdvertSent>().empty());
}

// Sites with the core routers 0 and 1, 2 and 3, and 4 and 5 stand in a line. The stub 6 is at the first, and
// 7 at the last.
class InTwoPlanes : public testing::Test {
 protected:
  InTwoPlanes() {
    for (std::size_t core = 0; core < 6; ++core) net[core].settings.ports[0].cost = 1;
    net[6].settings.mode = net[7].settings.mode = Mode::kMultipath;
    net.start_all();
    net.run(3s);
    net.lose = [this](const Flight& flight) {
      wake_ups[flight.to] += flight.channel == Channel::kControl;
      return is_cut && flight.from + flight.to == 1;
    };
  }

  FakeNetwork net{8,
                  {{0, 1}, {2, 3}, {4, 5}, {0, 2}, {1, 3}, {2, 4}, {3, 5}, {6, 0}, {6, 1}, {7, 4}, {7, 5}}};
  std::array<int, 8> wake_ups{};
  bool is_cut = false;  // Between 0 and 1.
};

TEST_F(InTwoPlanes, APlannedChangeWakesEachFarRouterOnce) {
  raise_cost(net, 0);
  EXPECT_LE(
      net.run_until([&] { return net[5].version_of(0) == net[0].version_of(0) && wake_ups[5] > 0; }, 1s),
      5ms);
  net.run(1s);
  for (const std::size_t router : {4, 5, 7}) EXPECT_EQ(wake_ups[router], 1) << router;
}

TEST_F(InTwoPlanes, TheSecondPlaneStandsInForARouterThatHasStalled) {
  net[2].paused = true;
  const AdvertVersion before = net[5].version_of(0);
  raise_cost(net, 0);
  EXPECT_LE(net.run_until([&] { return net[5].version_of(0) > before; }, 1s), 7 * Timers{}.quiet_beat());
}

TEST_F(InTwoPlanes, OneStubsCostDoesNotWakeAnother) {
  raise_cost(net, 6);
  net.run(Timers{}.quiet_beat());
  EXPECT_TRUE(net.databases_agree());
  EXPECT_EQ(wake_ups[7], 0);
}

TEST_F(InTwoPlanes, TheWithdrawalOfASuspectLinkWakesNoFarRouter) {
  is_cut = true;
  net.run(500ms);
  ASSERT_EQ(net[0].status(1), LinkStatus::kSuspect);
  wake_ups = {};
  net.run(2s);
  EXPECT_EQ(net[0].status(1), LinkStatus::kDown);
  EXPECT_TRUE(net.databases_agree());
  EXPECT_EQ(wake_ups[4] + wake_ups[5] + wake_ups[7], 0);
}

// Router 0 is linked to 1, 2 and 3, which reach router 5 through 4.
class FarFromARouter : public testing::Test {
 protected:
  FarFromARouter() {
    net[0].settings.prefixes = PrefixSet({{{IpFamily::kV4, {10}}, 8}});
    net.start_all();
    net[5].events.clear();
  }

  FakeNetwork net{6, {{0, 1}, {0, 2}, {0, 3}, {1, 4}, {2, 4}, {3, 4}, {4, 5}}};
};

// Until then its prefixes do not pass to a shorter one, and a beat for each hop would break recovery.
TEST_F(FarFromARouter, TheWithdrawalOfItsLastSuspectLinkIsFloodedAtOnce) {
  net[0].paused = true;
  const auto is_down = [&](std::size_t router) { return net[router].status(1) == LinkStatus::kDown; };
  net.run_until([&] { return is_down(1) && is_down(2) && is_down(3); }, 2s);
  EXPECT_NE(net[5].route_to(0), 0);
  EXPECT_LE(net.run_until([&] { return net[5].route_to(0) == 0; }, 1s), 2ms);
}

TEST_F(FarFromARouter, ItsOwnLastAdvertisementWithdrawsEveryLink) {
  net[0].plane->leave(net.now());
  net.lose = [](const Flight& flight) { return flight.from == 0; };
  net[2].paused = net[3].paused = true;
  EXPECT_LE(net.run_until([&] { return net[5].route_to(0) == 0; }, 1s), 3ms);
}

TEST_F(FarFromARouter, ItsRestartChangesThePrefixTableOnlyToExpectIt) {
  auto prefixes = net[5].plane->table()->prefixes;
  const AdvertVersion before = net[5].version_of(0, kLinkParts);
  net.start(0, {.reserved = net[0].reserved});
  const auto changes_otherwise = [&] {
    const auto last = std::exchange(prefixes, net[5].plane->table()->prefixes);
    return last != prefixes && last->owners().standing_of(RouterId{1}).is_expected ==
                                   prefixes->owners().standing_of(RouterId{1}).is_expected;
  };
  EXPECT_EQ(net.run_until(changes_otherwise, 1s), 1s);
  EXPECT_GT(net[5].version_of(0, kLinkParts), before);
}

}  // namespace
}  // namespace plantain
