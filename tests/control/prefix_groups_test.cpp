// Groups fail over by one flag, owners step back without dropping, and restarts misdeliver nothing.
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kMany = 20'000;
constexpr RouterId kGateway{2};
constexpr RouterId kNear{3};
constexpr RouterId kFar{4};
constexpr PrefixGroup kCircuit = PrefixGroup::kFirstCircuit;

PrefixDelta in_group(PrefixGroup group, const PrefixSet& prefixes) {
  return {.added = prefixes.sorted(), .groups = std::vector(prefixes.sorted().size(), group)};
}

void end_first_reading(FakeNetwork::Router& router) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) router.plane->end_first_reading(family);
}

// Router 0 looks on and router 1 has the default route. Routers 2 and 3 are a near and a far owner.
class TwoOwners : public testing::Test {
 protected:
  TwoOwners() {
    net[1].settings.prefixes = only("0.0.0.0/0");
    net[1].settings.ports[2].cost = 100;
  }

  RouterId egress(std::uint32_t number = 0) { return owner_seen_by(net[0], number); }
  Duration time_until(RouterId wanted, std::uint32_t number = 0) {
    return net.run_until([&] { return egress(number) == wanted; }, 3s);
  }
  void learn(std::size_t router, PrefixGroup group, const PrefixSet& prefixes) {
    net[router].plane->learn_prefixes(in_group(group, prefixes));
    net.run_until([&] { return net[router].plane->is_idle() && net.databases_agree(); }, 10s);
    net.run(200ms);
  }
  void restart(std::size_t router) { net.start(router, {.reserved = net[router].reserved}); }

  FakeNetwork net{4, {{0, 1}, {1, 2}, {1, 3}}};
};

TEST_F(TwoOwners, ACircuitFailsOverByOneFlagThoughNoPrefixCanCrossTheLink) {
  net[3].settings.prefixes = numbered_prefixes(0, kMany / 2);
  net.start_all();
  learn(2, kCircuit, numbered_prefixes(0, kMany));
  learn(2, PrefixGroup{4}, numbered_prefixes(kMany, 2 * kMany));
  ASSERT_EQ(egress(), kNear);
  net[2].plane->withdraw_groups(GroupSet().set(raw(kCircuit)));
  net.run(5ms);
  for (std::uint32_t number = 0; number < 2 * kMany; ++number)
    ASSERT_EQ(egress(number), number < kMany / 2 ? kFar : number < kMany ? kGateway : kNear) << number;
  EXPECT_FALSE(net[2].plane->table()->prefixes->owns(numbered_prefix(0).address));

  learn(2, PrefixGroup{5}, numbered_prefixes(1, kMany));
  EXPECT_EQ(egress(0), kFar);
  EXPECT_EQ(egress(1), kNear);
}

TEST_F(TwoOwners, AConfiguredPrefixOutlivesTheCircuitThatHasItToo) {
  net[2].settings.prefixes = numbered_prefixes(0, 1);
  net.start_all();
  learn(2, kCircuit, numbered_prefixes(0, 3));
  net[2].settings.prefixes = numbered_prefixes(0, 2);
  net.apply_settings(2);
  net.run(200ms);
  net[2].plane->withdraw_groups(GroupSet().set(raw(kCircuit)));
  EXPECT_LT(time_until(kGateway, 2), 5ms);
  EXPECT_EQ(egress(0), kNear);
  EXPECT_EQ(egress(1), kNear);
}

TEST_F(TwoOwners, DrainedPrefixesYieldToAnEqualOwnerThatWorksAndToNoShorterOne) {
  net[2].settings.prefixes = numbered_prefixes(0, 2);
  net[3].settings.prefixes = numbered_prefixes(0, 1);
  net.start_all();
  net[2].settings.prefixes_drained = true;
  net.apply_settings(2);
  EXPECT_LT(time_until(kFar), 5ms);
  EXPECT_EQ(owner_seen_by(net[2], 0), kFar);
  EXPECT_EQ(egress(1), kNear);
  net[3].paused = true;
  EXPECT_LT(time_until(kNear), 200ms);
}

TEST_F(TwoOwners, AnImpairedPrefixYieldsToAnAggregateButNotToADefaultRoute) {
  net[3].settings.prefixes = only("10.0.0.0/24");
  net.start_all();
  learn(2, PrefixGroup::kImpaired, {numbered_prefix(0), numbered_prefix(256)});
  EXPECT_EQ(egress(0), kFar);
  EXPECT_EQ(egress(256), kNear);
}

TEST_F(TwoOwners, ARestartedOwnerNeitherDrawsPacketsNorLetsThemFallBackWhileItReadsItsTable) {
  net[3].settings.prefixes = numbered_prefixes(0, 1);
  net[2].settings.prefixes = numbered_prefixes(kMany, kMany + 1);
  net.start_all();
  learn(2, kCircuit, numbered_prefixes(0, kMany));
  restart(2);
  net[2].plane->begin_first_reading();
  time_until(kFar);
  const auto is_wrong = [&] { return egress(0) != kFar || egress(kMany - 1) != RouterId::kNone; };
  EXPECT_EQ(net.run_until(is_wrong, 1s), 1s);
  EXPECT_EQ(egress(kMany), kNear);
  EXPECT_FALSE(net[2].plane->is_idle());

  net[2].plane->learn_prefixes(in_group(kCircuit, numbered_prefixes(2, kMany)));
  end_first_reading(net[2]);
  const auto is_lost = [&] {
    const bool is_too_soon = egress(kMany - 1) == kNear &&
                             !net[2].plane->table()->prefixes->owns(numbered_prefix(kMany - 1).address);
    return is_too_soon || egress(kMany - 1) == kGateway;
  };
  EXPECT_EQ(net.run_until(is_lost, 300ms), 300ms);
  EXPECT_EQ(egress(1), kGateway);
  EXPECT_EQ(egress(kMany - 1), kNear);
  EXPECT_TRUE(net[2].plane->is_idle());
}

TEST_F(TwoOwners, ASlowReadingOfOneFamilyLeavesALastResortAndHoldsUpNoneOfTheOther) {
  net[3].settings.prefixes = numbered_prefixes(0, 1);
  net.start_all();
  learn(2, kCircuit, numbered_prefixes(0, 3));
  restart(2);
  net[2].plane->begin_first_reading();
  net[2].plane->learn_prefixes(in_group(kCircuit, numbered_prefixes(0, 2)));
  net[2].plane->end_first_reading(IpFamily::kV4);
  net.run(1800ms);
  EXPECT_EQ(egress(0), kFar);
  EXPECT_EQ(egress(1), kNear);
  EXPECT_EQ(egress(2), kGateway);
  EXPECT_EQ(owner_seen_by(net[2], 2), kGateway);
  net[2].plane->end_first_reading(IpFamily::kV6);
  EXPECT_LT(time_until(kNear), 50ms);
}

TEST_F(TwoOwners, AnOwnerThatDiesAgainWhileRestartingIsGivenUpWithinTwoSeconds) {
  net[2].settings.prefixes = numbered_prefixes(0, 1);
  net.start_all();
  restart(2);
  time_until(RouterId::kNone);
  net[2].plane.reset();
  EXPECT_LT(time_until(kGateway), 1600ms);
}

TEST_F(TwoOwners, ANewcomersTableTakesNothingFromThoseThatWereThereBefore) {
  net[2].settings.prefixes = only("10.0.0.0/16");
  net[3].settings.prefixes = numbered_prefixes(0, kMany);
  net.lose = [](const Flight& flight) {
    return flight.to == 0 && std::ranges::any_of(adverts_in(flight), [](const Advert& advert) {
             return advert.key().origin == kFar && advert.key().holds_prefixes();
           });
  };
  for (std::size_t router = 0; router < 3; ++router) net.start(router);
  net.run(2s);
  net.start(3);
  EXPECT_EQ(net.run_until([&] { return egress() != kNear; }, 2s), 2s);
  EXPECT_FALSE(net[0].plane->is_idle());
}

// The owner is router 3, beyond router 2. The gateway is router 0, and router 1 has the customers.
class OwnerBeyond : public testing::TestWithParam<std::uint32_t> {
 protected:
  OwnerBeyond() {
    net[0].settings.prefixes = only("0.0.0.0/0");
    net[3].settings.prefixes = numbered_prefixes(0, GetParam());
  }

  RouterId egress(std::size_t router) { return owner_seen_by(net[router], GetParam() - 1); }
  void expect_no_misdelivery_for(Duration span, std::size_t router = 1) {
    EXPECT_EQ(net.run_until([&] { return egress(router) == RouterId{1}; }, span), span);
  }
  void expect_delivery() {
    net.lose = [](const Flight&) { return false; };
    expect_no_misdelivery_for(1500ms);
    EXPECT_EQ(egress(1), RouterId{4});
  }

  FakeNetwork net{4, {{0, 1}, {1, 2}, {2, 3}}};
};

TEST_P(OwnerBeyond, AnyRouterOnTheWayMayBeKilledAndRestarted) {
  net.start_all();
  for (const Duration delay : {1ms, 100ms}) {
    for (const std::size_t router : {3, 2, 1}) {
      SCOPED_TRACE(testing::Message() << router << " at " << delay.count());
      net.delay = delay;
      net.run(3s);
      net[router].plane.reset();
      net.run(100ms);
      net.start(router, {.reserved = net[router].reserved});
      expect_delivery();
    }
  }
}

TEST_P(OwnerBeyond, ARouterThatStopsIsGivenASecondToStartAgain) {
  const auto stop = [&](std::size_t router) {
    net.run(3s);
    net[router].settings.prefixes_drained = true;
    net.apply_settings(router);
    net.run(600ms);
    net[router].plane->leave(net.now());
    net[router].plane.reset();
    net[router].settings.prefixes_drained = false;
  };
  net.start_all();
  for (const std::size_t router : {3, 2}) {
    stop(router);
    expect_no_misdelivery_for(700ms);
    net.start(router, {.reserved = net[router].reserved});
    expect_delivery();
  }
  stop(3);
  EXPECT_LT(net.run_until([&] { return egress(1) == RouterId{1}; }, 2s), 1200ms);
}

TEST_P(OwnerBeyond, AStartingRouterMayReachTheGatewayFirst) {
  for (const std::size_t router : {0, 2, 3}) net.start(router);
  net.run(2s);
  for (int life = 0; life < 2; ++life) {
    net.lose = [](const Flight& flight) { return flight.from == 2 && flight.to == 1; };
    net.start(1);
    expect_no_misdelivery_for(600ms);
    expect_delivery();
  }
}

INSTANTIATE_TEST_SUITE_P(Prefixes, OwnerBeyond, testing::Values(1, kMany));

TEST(StartingTogether, AnOwnersFirstPartMayBeMissingForLongWhenTheGatewayIsReached) {
  FakeNetwork net(4, {{0, 3}, {3, 1}, {1, 2}});
  net[1].settings.prefixes = only("0.0.0.0/0");
  net[2].settings.prefixes = numbered_prefixes(0, 1);
  net.lose = [](const Flight& flight) { return flight.from + flight.to == 4; };
  net.start_all();
  net.run(2s);
  net.lose = [](const Flight& flight) {
    return flight.to == 0 && std::ranges::any_of(adverts_in(flight), [](const Advert& advert) {
             return advert.key() == AdvertKey{RouterId{3}, 0};
           });
  };
  // So that the gateway's own parts come by themselves.
  net.run(500ms);
  net[1].settings.name = "renamed";
  net[1].settings.prefixes = {*IpPrefix::parse("0.0.0.0/0"), *IpPrefix::parse("::/0")};
  net.apply_settings(1);
  EXPECT_EQ(net.run_until([&] { return owner_seen_by(net[0], 0) == kGateway; }, 3s), 3s);
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  EXPECT_EQ(owner_seen_by(net[0], 0), RouterId{3});
}

TEST(SlowLinks, ARestartedRouterWithTwoSendsByTheAggregatesAndKeepsTransitAway) {
  FakeNetwork net(3, {{0, 1}, {1, 2}, {2, 0}});
  net[1].settings.prefixes = only("0.0.0.0/0");
  net[1].settings.ports[1].cost = 100;
  net[2].settings.prefixes = numbered_prefixes(0, kMany);
  net.start_all();
  net.run(1s);
  ASSERT_EQ(net[1].route_to(2), 1);
  net.lose = [](const Flight& flight) {
    return flight.to == 0 && std::ranges::any_of(adverts_in(flight), [](const Advert& advert) {
             return advert.key().origin == RouterId{3} && advert.key().part > 20;
           });
  };
  net.start(0, {.reserved = net[0].reserved});
  net.run(1s);
  EXPECT_EQ(owner_seen_by(net[0], kMany - 1), RouterId{3});
  EXPECT_EQ(owner_seen_by(net[0], kMany), kGateway);
  EXPECT_EQ(net[1].route_to(2), 2);
  net.lose = [](const Flight&) { return false; };
  net.run(1500ms);
  EXPECT_EQ(net[1].route_to(2), 1);
}

// The summary alone is 114 kB, and the table 3 MB.
TEST(SlowLinks, ARestartAtEitherEndWaitsNeitherForTheTableNorForItsSummary) {
  constexpr std::uint32_t kTable = 20 * kMany;
  for (const std::size_t restarted : {0, 1}) {
    FakeNetwork net(2, {{0, 1}});
    net[1].settings.prefixes = numbered_prefixes(0, kTable);
    net.start_all();
    net.run(1s);
    net.lose = [&, free_at = Instant{}](const Flight& flight) mutable {
      if (flight.from != 1 || flight.channel != Channel::kControl || flight.bytes.size() < 400) return false;
      if (net.now() < free_at) return true;
      free_at = net.now() + 50ms;
      return false;
    };
    net.start(restarted, {.reserved = net[restarted].reserved});
    const auto owner = [&] { return owner_seen_by(net[0], kTable - 1); };
    net.run_until([&] { return owner() == RouterId::kNone; }, 1s);
    EXPECT_LT(net.run_until([&] { return owner() == RouterId{2}; }, 2s), 1s) << restarted;
  }
}

// Some address is always the owner's, by prefixes of any length, in any group and part.
TEST(Generations, NoMixtureOfChangesLossAndRestartsGivesAnOwnersAddressToTheGateway) {
  constexpr std::uint32_t kAddresses = 2048;
  std::mt19937 random(1);
  const auto draw = [&] {
    std::vector<IpPrefix> prefixes;
    for (std::uint32_t block = 0; block < kAddresses; block += 256) {
      const std::uint8_t length = 24 + random() % 9;
      for (std::uint32_t host = 0; host < 256; host += 1U << (32 - length))
        prefixes.push_back({numbered_prefix(block + host).address, length});
    }
    std::ranges::shuffle(prefixes, random);
    return prefixes;
  };
  FakeNetwork net(4, {{0, 1}, {1, 2}, {1, 3}, {3, 0}});
  net[1].settings.prefixes = only("0.0.0.0/0");
  net.start_all();
  std::vector<IpPrefix> learnt = draw();
  net[2].plane->learn_prefixes({.added = learnt});
  net.run(1s);
  net.lose = [&](const Flight& flight) { return !adverts_in(flight).empty() && net.chance(0.2); };
  const auto misdelivers = [&] {
    for (std::uint32_t number = random() % 32; number < kAddresses; number += 32) {
      if (owner_seen_by(net[0], number) == kGateway) return true;
    }
    return false;
  };
  for (int change = 0; change < 600; ++change) {
    const std::size_t restarted = random() % 16;
    if (restarted == 0 || restarted == 2) net.start(restarted, {.reserved = net[restarted].reserved});
    if (restarted == 2) {
      net[2].plane->begin_first_reading();
      ASSERT_EQ(net.run_until(misdelivers, 200ms), 200ms) << change;
    }
    PrefixDelta delta{.added = draw(), .removed = learnt};
    while (delta.groups.size() < delta.added.size()) delta.groups.push_back(PrefixGroup(3 + random() % 3));
    learnt = delta.added;
    net[2].plane->learn_prefixes(delta);
    end_first_reading(net[2]);
    const Duration pause = 1ms * (1 + random() % 300);
    ASSERT_EQ(net.run_until(misdelivers, pause), pause) << change;
  }
  net.lose = [](const Flight&) { return false; };
  net[2].plane->learn_prefixes({.removed = learnt});
  net.run(2s);
  for (std::uint32_t number = 0; number < kAddresses; ++number)
    ASSERT_EQ(owner_seen_by(net[0], number), kGateway);
}

}  // namespace
}  // namespace plantain
