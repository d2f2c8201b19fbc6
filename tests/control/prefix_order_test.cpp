// A prefix's packets never go to a shorter prefix's owner, and prefixes keep out of the way of data.
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kMany = 40'000;
constexpr RouterId kOwner{3};
constexpr RouterId kGateway{2};

// Router 0 looks on, router 1 has the default route, and router 2 owns the addresses.
class BehindAGateway : public testing::Test {
 protected:
  BehindAGateway() { net[1].settings.prefixes = only("0.0.0.0/0"); }

  bool misdelivers() {
    return owner_seen_by(net[0], 0) == kGateway || owner_seen_by(net[0], kMany - 1) == kGateway;
  }
  void expect_no_misdelivery() {
    EXPECT_EQ(net.run_until([&] { return misdelivers(); }, 1500ms), 1500ms);
    EXPECT_TRUE(net.databases_agree());
    EXPECT_EQ(owner_seen_by(net[0], kMany - 1), kOwner);
  }

  void hold_up_prefixes_to(std::size_t router) {
    net.lose = [router](const Flight& flight) {
      const std::vector<Advert> adverts = adverts_in(flight);
      return flight.to == router && !adverts.empty() && adverts.front().key().origin == kOwner &&
             adverts.front().key().part > 100;
    };
  }
  void lose_the_last_prefix_for(Duration span) {
    net.lose = [this, end = net.now() + span](const Flight& flight) {
      return net.now() < end && std::ranges::any_of(adverts_in(flight), [](const Advert& advert) {
               return std::ranges::count(advert.content().prefixes, numbered_prefix(kMany - 1)) > 0;
             });
    };
  }

  FakeNetwork net{3, {{0, 1}, {1, 2}}};
};

TEST_F(BehindAGateway, AReloadMaySplitAPrefixAndMergeItAgain) {
  net[2].settings.prefixes = only("10.0.0.0/8");
  net.start_all();
  for (const PrefixSet& next : {numbered_prefixes(0, kMany), only("10.0.0.0/8")}) {
    net[2].settings.prefixes = next;
    net.apply_settings(2);
    expect_no_misdelivery();
  }
}

TEST_F(BehindAGateway, SoMayTheKernelsTable) {
  const std::vector<IpPrefix> whole = only("10.0.0.0/8").sorted();
  const std::vector<IpPrefix> parts = numbered_prefixes(0, kMany).sorted();
  net.start_all();
  net[2].plane->learn_prefixes({.added = whole});
  net.run(200ms);
  for (const PrefixDelta& delta : {PrefixDelta{parts, whole}, PrefixDelta{whole, parts}}) {
    net[2].plane->learn_prefixes(delta);
    expect_no_misdelivery();
  }
}

TEST_F(BehindAGateway, RoutesThatCameInAnyOrderAreWithdrawnPromptly) {
  const std::vector<IpPrefix> sorted = numbered_prefixes(0, kMany).sorted();
  std::vector<IpPrefix> scattered;
  scattered.reserve(kMany);
  for (std::size_t i = 0; i < kMany; ++i) scattered.push_back(sorted[i * 7919 % kMany]);
  net.start_all();
  net[2].plane->learn_prefixes({.added = scattered});
  net.run(1s);
  ASSERT_EQ(owner_seen_by(net[0], kMany - 1), kOwner);
  net[2].plane->learn_prefixes({.removed = sorted});
  net.run(300ms);
  for (std::uint32_t i = 0; i < kMany; ++i) ASSERT_EQ(owner_seen_by(net[0], i), kGateway);
}

TEST_F(BehindAGateway, SoArePrefixesThatCameInManyReloads) {
  constexpr std::uint32_t kReloads = 200;
  net.start_all();
  std::vector<IpPrefix> prefixes;
  for (std::uint32_t reload = 0; reload < kReloads; ++reload) {
    prefixes.clear();
    for (std::uint32_t i = 0; i < kMany; ++i) {
      if (i % kReloads <= reload) prefixes.push_back(numbered_prefix(i));
    }
    net[2].settings.prefixes = PrefixSet(prefixes);
    net.apply_settings(2);
    net.run(10ms);
  }
  net.run(200ms);
  ASSERT_EQ(owner_seen_by(net[0], kMany - 1), kOwner);
  net[2].settings.prefixes = {};
  net.apply_settings(2);
  net.run(300ms);
  EXPECT_EQ(owner_seen_by(net[0], kMany - 1), kGateway);
}

TEST_F(BehindAGateway, ADatagramMayBeLostWhileAPrefixIsSplit) {
  net[2].settings.prefixes = only("10.0.0.0/8");
  net.start_all();
  lose_the_last_prefix_for(400ms);
  net[2].settings.prefixes = numbered_prefixes(kMany - 559, kMany);
  net.apply_settings(2);
  const auto misses_it = [&] { return owner_seen_by(net[0], kMany - 1) != kOwner; };
  EXPECT_EQ(net.run_until(misses_it, 800ms), 800ms);
  EXPECT_EQ(owner_seen_by(net[0], kMany), kGateway);
}

TEST_F(BehindAGateway, AnOwnerMayRestartWithItsPrefixesInOtherParts) {
  net[2].settings.prefixes = numbered_prefixes(kMany / 2, kMany);
  net.start_all();
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.apply_settings(2);
  net.run(1s);
  net.start(2, {.reserved = net[2].reserved});
  net.run_until([&] { return net[0].route_to(2) == 0; }, 1s);
  const auto bypasses_it = [&] { return net[0].route_to(2) != 0 && misdelivers(); };
  // Its neighbour has all its parts before the link is up, and router 0 does not.
  hold_up_prefixes_to(0);
  EXPECT_EQ(net.run_until(bypasses_it, 300ms), 300ms);
  net.lose = [](const Flight&) { return false; };
  expect_no_misdelivery();
}

TEST_F(BehindAGateway, APartThatNeverComesHoldsUpAWithdrawalOnlyWithinTheAggregates) {
  net[2].settings.prefixes = only("10.0.0.0/8");
  net.start_all();
  lose_the_last_prefix_for(1h);
  net[2].settings.prefixes = numbered_prefixes(kMany - 559, kMany);
  net.apply_settings(2);
  EXPECT_LT(net.run_until([&] { return owner_seen_by(net[0], kMany) == kGateway; }, 2s), 100ms);
  EXPECT_EQ(net.run_until([&] { return owner_seen_by(net[0], kMany - 1) != kOwner; }, 10s), 10s);
}

// Routers 0 and 3 have each other at once. The gateway and the owner lie beyond router 3.
TEST(StartingTogether, RoutersThatJoinEachOtherFirstGiveTheGatewayNoneOfAnOwnersPackets) {
  for (const std::uint32_t first : {kMany - 1, kMany - 561, 0U}) {
    FakeNetwork net(4, {{0, 3}, {3, 1}, {1, 2}});
    net[1].settings.prefixes = only("0.0.0.0/0");
    const std::uint32_t first_learnt = std::max(first, kMany - 561);
    net[2].settings.prefixes = numbered_prefixes(first, first_learnt);
    net.lose = [](const Flight& flight) { return flight.from + flight.to == 4; };
    net.start_all();
    for (std::uint32_t next = first_learnt; next < kMany; next += kPrefixesPerPart) {
      const std::uint32_t end = std::min<std::uint32_t>(next + kPrefixesPerPart, kMany);
      net[2].plane->learn_prefixes({.added = numbered_prefixes(next, end).sorted()});
      net.run(100ms);
    }
    net.lose = [&, end = net.now() + 300ms](const Flight& flight) {
      return flight.to == 0 && net.now() < end &&
             std::ranges::any_of(adverts_in(flight), [](const Advert& advert) {
               return advert.key().origin == kOwner && advert.key().part >= 3 &&
                      advert.prefix_count() < kPrefixesPerPart;
             });
    };
    const auto owner = [&] { return owner_seen_by(net[0], kMany - 1); };
    EXPECT_LT(net.run_until([&] { return owner() != RouterId::kNone; }, 2s), 700ms);
    EXPECT_EQ(owner(), kOwner);
    EXPECT_EQ(owner_seen_by(net[0], kMany), kGateway);
  }
}

TEST_F(BehindAGateway, ARestartedGatewayKeepsNoneOfAnOwnersPackets) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  for (const Duration delay : {1ms, 250ms}) {
    net.delay = delay;
    net.start(1, {.reserved = net[1].reserved});
    const auto owner = [&] { return owner_seen_by(net[1], kMany - 1); };
    net.run_until([&] { return owner() != RouterId::kNone; }, 5s);
    EXPECT_EQ(owner(), kOwner);
    net.run(100ms + 4 * delay);
    EXPECT_EQ(owner_seen_by(net[1], kMany), kGateway);
  }
}

TEST_F(BehindAGateway, AGatewayWhoseNeighborsAreAbsentServesItselfAfterASecond) {
  const auto serves_itself = [&] { return owner_seen_by(net[1], 0) == kGateway; };
  net.start(1);
  EXPECT_LT(net.run_until(serves_itself, 2s), 1200ms);
  net.start(0);
  net.start(1);
  EXPECT_LT(net.run_until(serves_itself, 2s), 1200ms);
}

TEST_F(BehindAGateway, AnAbsentNeighborIsNotAwaitedAgainWhenTheTableIsWhole) {
  net.delay = 300ms;
  net.start(0);
  net.run(2s);
  net.start(1);
  net.run_until([&] { return net[1].route_to(0) != 0; }, 5s);
  EXPECT_LT(net.run_until([&] { return owner_seen_by(net[1], 0) == kGateway; }, 2s), 100ms);
}

TEST_F(BehindAGateway, ARestartedRouterUsesNoTableThatIsHalfLoaded) {
  net[2].settings.prefixes = numbered_prefixes(0, 10 * kMany);
  net.start_all();
  net.delay = 0ms;
  net.start(0);
  const auto last_owner = [&] { return owner_seen_by(net[0], 10 * kMany - 1); };
  net.run_until([&] { return last_owner() != RouterId::kNone; }, 2s);
  EXPECT_EQ(last_owner(), kOwner);
}

TEST_F(BehindAGateway, ARestartedRouterIsReachedWhileItsPrefixesAreOnTheirWay) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  hold_up_prefixes_to(0);
  net.start(0);
  net.run(700ms);
  EXPECT_EQ(net[2].route_to(0), 1);
  EXPECT_EQ(net[0].route_to(2), 1);
  EXPECT_EQ(owner_seen_by(net[0], kMany - 1), kOwner);
  EXPECT_EQ(owner_seen_by(net[0], kMany), kGateway);
  EXPECT_FALSE(net[0].plane->is_idle());
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  expect_no_misdelivery();
}

TEST_F(BehindAGateway, OneNeighborsSlowPrefixesKeepNoOtherLinkDown) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  hold_up_prefixes_to(1);
  net.start(1);
  net.start(2);
  net.run(1s);
  net.start(0);
  net.run(500ms);
  EXPECT_EQ(net[0].route_to(1), 1);
}

TEST_F(BehindAGateway, TheFirstTableOfARestartedRouterDoesNotGiveWayToData) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  net[1].settings.ports[0].capacity_mbps = 0.5;
  net.apply_settings(1);
  hold_up_prefixes_to(0);
  net.start(0);
  net.run(700ms);
  ASSERT_EQ(net[1].status(1), LinkStatus::kUp);
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  EXPECT_EQ(owner_seen_by(net[0], kMany - 1), kOwner);
}

TEST_F(BehindAGateway, AChangeDoesNotWaitBehindWhatARestartOnlyRepeats) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  net[1].settings.ports[0].capacity_mbps = 0.5;
  net.apply_settings(1);
  net[2].settings.prefixes = numbered_prefixes(0, kMany + 1);
  net.start(2, {.reserved = net[2].reserved});
  net.run(500ms);
  net[2].settings.prefixes = numbered_prefixes(1, kMany + 2);
  net.apply_settings(2);
  net.run(200ms);
  EXPECT_EQ(owner_seen_by(net[0], kMany + 1), kOwner);
  EXPECT_EQ(owner_seen_by(net[0], 0), kGateway);
  EXPECT_FALSE(net.databases_agree());
  EXPECT_LT(net.run_until([&] { return net.databases_agree(); }, 10s), 10s);
}

TEST_F(BehindAGateway, APrefixThatARestartDropsGoesThoughAllOthersMoveOverASlowLink) {
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  net[1].settings.ports[0].capacity_mbps = 0.5;
  net.apply_settings(1);
  net[2].settings.prefixes = numbered_prefixes(1, kMany);
  net.start(2, {.reserved = net[2].reserved});
  net.run(1500ms);
  EXPECT_EQ(owner_seen_by(net[0], 0), kGateway);
  EXPECT_EQ(owner_seen_by(net[0], kPrefixesPerPart), kOwner);
}

TEST(Flooding, PrefixesKeepWithinALinksRateAndHoldUpNoOtherNews) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.ports[0].capacity_mbps = 2;
  net.start_all();
  net[0].settings.prefixes = numbered_prefixes(0, kMany);
  net.apply_settings(0);
  const auto bytes_sent = [&] { return net[0].plane->ports()[0].counters.bytes_sent; };
  for (int period = 0; period < 5; ++period) {
    const std::uint64_t before = bytes_sent();
    net.run(100ms);
    EXPECT_LT(bytes_sent() - before, 25'000U);
  }
  net[0].settings.ports[0].cost = 20;
  net.apply_settings(0);
  net.run(70ms);
  EXPECT_EQ(net[1].version_of(0), net[0].version_of(0));
  EXPECT_LT(net.run_until([&] { return net.databases_agree(); }, 5s), 1500ms);
}

// Data that prefixes hold back sends little, which must not pass for room.
TEST(Flooding, PrefixesGiveWayToDataThatWaits) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.ports[0].capacity_mbps = 1;
  net.start_all();
  net[0].settings.prefixes = numbered_prefixes(0, kMany);
  net.apply_settings(0);
  LinkStats stats;
  net[0].stats_of = [&stats](PortNumber) { return stats; };
  stats.gauges[LinkGauge::kSentBytesPerSecond].set(12'500);
  const auto share_taken_beside = [&](Duration queue) {
    stats.gauges[LinkGauge::kQueueMicroseconds].set(queue / 1us);
    const std::uint64_t before = net[0].plane->ports()[0].counters.bytes_sent;
    net.run(1s);
    return static_cast<double>(net[0].plane->ports()[0].counters.bytes_sent - before) / 125'000;
  };
  EXPECT_LT(share_taken_beside(300ms), 0.15);
  EXPECT_GT(share_taken_beside(1ms), 0.6);
}

}  // namespace
}  // namespace plantain
