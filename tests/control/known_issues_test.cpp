// Known issues of sessions and restarts. Each test fails once its issue is mended.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

TEST(Restart, StillTakesOverTwoSecondsAtTimesBehindTheLongestLossyLink) {
  FakeNetwork net(2, {{0, 1}});
  net.delay = 300ms;
  net.start_all();
  const auto time_a_restart = [&] {
    net.run(2s);
    const AdvertVersion before = net[1].version_of(0);
    net.start(0, {.reserved = net[0].reserved});
    return net.run_until(
        [&] { return net[1].version_of(0) > before && net[1].route_to(0) != 0 && net[0].route_to(1) != 0; },
        10s);
  };
  Duration longest = time_a_restart();
  ASSERT_LT(longest, 2s) << "without loss";
  net.lose = [&](const Flight&) { return net.chance(0.2); };
  for (int restart = 0; restart < 1000 && longest < 2s; ++restart) longest = time_a_restart();
  EXPECT_LT(longest, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, 2s), "longest");
}

// Router 0 looks on, 1 has a default route and one prefix amid the table of 2.
struct BesideALargeTable : testing::Test {
  static constexpr std::uint32_t kTable = 100'000;
  static constexpr RouterId kGateway{2};
  static constexpr RouterId kOwner{3};

  BesideALargeTable() {
    std::vector<IpPrefix> table;
    table.reserve(kTable);
    for (std::uint32_t number = 0; number < kTable; ++number) table.push_back(numbered_prefix(2 * number));
    net[1].settings.prefixes = {IpPrefix::parse("0.0.0.0/0").value(), IpPrefix::parse("10.1.0.0/24").value()};
    net.start_all();
    net[2].plane->learn_prefixes({.added = table});
    net.run(2s);
  }

  // To 1 Mbit/s.
  void slow_the_link_to_the_onlooker() {
    net.rewrite = [this, free_at = Instant{}](Flight& flight) mutable {
      if (flight.to != 0 || flight.channel != Channel::kControl) return;
      flight.due = free_at = std::max(free_at, net.now()) + 8us * flight.bytes.size();
    };
  }
  Duration time_until_owner_is(RouterId owner, std::uint32_t address) {
    const Duration taken = net.run_until([&] { return owner_seen_by(net[0], address) == owner; }, 30s);
    EXPECT_LT(taken, 30s);
    return taken;
  }

  FakeNetwork net{3, {{0, 1}, {1, 2}}};
};

TEST_F(BesideALargeTable, ARestartedRouterStillWaitsForAllOfItToServeAPrefixAmidIt) {
  constexpr std::uint32_t kAmid = 0x1'0001;
  ASSERT_EQ(owner_seen_by(net[0], kAmid), kGateway);
  slow_the_link_to_the_onlooker();
  net.start(0, {.reserved = net[0].reserved});
  const Duration taken = time_until_owner_is(kGateway, kAmid);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(taken, 2s), "taken");
}

TEST_F(BesideALargeTable, AWithdrawalStillWaitsForAllThatChangedWithIt) {
  ASSERT_EQ(owner_seen_by(net[0], 2), kOwner);
  slow_the_link_to_the_onlooker();
  net[2].plane->learn_prefixes(
      {.added = numbered_prefixes(2 * kTable, 3 * kTable).sorted(), .removed = {numbered_prefix(2)}});
  const Duration taken = time_until_owner_is(kGateway, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(taken, 2s), "taken");
}

// As when TCP starts into a shaper with a large bucket.
TEST(Session, StillEndsInAQueueOfTwoSecondsThatFillsAtOnce) {
  FakeNetwork net(2, {{0, 1}});
  net.carries_data = true;
  net.start_all();
  net.run(2s);
  ASSERT_EQ(net[0].status(1), LinkStatus::kUp);
  for (int step = 0; step < 100; ++step) {
    net.delay += 20ms;
    net.run(1ms);
  }
  net.run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U), "times_down");
}

}  // namespace
}  // namespace plantain
