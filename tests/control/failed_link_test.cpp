// Promise 3: customers' packets leave a failed link within 2 s, whatever excuses its silence has.
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"
#include "core/control/shutdown_monitor.hpp"

namespace plantain {
namespace {

constexpr RouterId kOwner{2};
constexpr RouterId kCover{3};
// The rest of the 2 s is for the news to spread.
constexpr Duration kOwed = 1700ms;

// Router 0 has the only link to the owner of address 0, and another to the owner of a prefix that covers it.
// The parameter is the links' delay.
struct FailedLink : testing::TestWithParam<Duration> {
  FailedLink() {
    net.delay = GetParam();
    net.carries_data = true;
    net[1].settings.prefixes = numbered_prefixes(0, 1);
    net[2].settings.prefixes = only("10.0.0.0/8");
    net.start_all();
    net.run(4s);
  }

  static bool is_on_link(const Flight& flight) { return flight.from + flight.to == 1; }
  void cut_data_port() {
    net.lose = [](const Flight& flight) { return is_on_link(flight) && flight.channel == Channel::kData; };
  }
  void expect_to_be_left_and_to_return(const std::function<void()>& meanwhile = [] {}) {
    ASSERT_EQ(owner_seen_by(net[0], 0), kOwner);
    const auto is_left = [&] { return meanwhile(), owner_seen_by(net[0], 0) == kCover; };
    EXPECT_LE(net.run_until(is_left, 10s) / 1ms, kOwed / 1ms);
    EXPECT_EQ(net.run_until([&] { return !is_left(); }, 1s), 1s);
    net.lose = [](const Flight&) { return false; };
    net.rewrite = [](Flight&) {};
    net[0].inbox.clear();
    net[0].lateness = net[1].lateness = {};
    net.run(3s);
    EXPECT_EQ(owner_seen_by(net[0], 0), kOwner);
  }

  FakeNetwork net{3, {{0, 1}, {0, 2}}};
};

INSTANTIATE_TEST_SUITE_P(ShortAndLong, FailedLink, testing::Values(1ms, 40ms, 299ms));

TEST_P(FailedLink, ThatIsCutBesideALateHost) {
  net[1].lateness = 1600ms;
  net.run(1s);
  net.lose = is_on_link;
  expect_to_be_left_and_to_return();
}

TEST_P(FailedLink, ThatPassesOnlyBeatsBesideALateHost) {
  net[1].lateness = 50ms;
  net.run(1s);
  cut_data_port();
  expect_to_be_left_and_to_return();
}

TEST_P(FailedLink, ThatPassesOnlyBeatsWhileTheSocketsOverflow) {
  cut_data_port();
  expect_to_be_left_and_to_return([&] {
    for (const std::size_t end : {0, 1}) net[end].links->note_overflow();
  });
}

// The neighbour's last data goes on arriving for seconds, and all that it says later waits behind that.
TEST_P(FailedLink, ThatIsCutOneWayWhileADeepQueueDrainsTheOther) {
  net.lose = [](const Flight& flight) { return is_on_link(flight) && flight.from == 0; };
  // From then on the neighbour has nothing new to answer.
  const Instant jam = net.now() + net.delay + 1ms;
  net.rewrite = [this, jam](Flight& flight) {
    if (flight.from == 1 && net.now() > jam) flight.due += (net.now() - jam) * 300;
  };
  expect_to_be_left_and_to_return();
}

// The session outlasts the withdrawal, so no handshake stands between an answer and the link's use.
TEST_P(FailedLink, ThatWasOnlyLateReturnsWithItsFirstAnswer) {
  net[1].lateness = 50ms;
  net.run(1s);
  cut_data_port();
  net.run(2s);
  ASSERT_EQ(owner_seen_by(net[0], 0), kCover);
  net.lose = [](const Flight&) { return false; };
  net.run(3 * net.delay + 250ms);
  EXPECT_EQ(owner_seen_by(net[0], 0), kOwner);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0);
}

// The promise counts from the order to stop. The parameter is the links' delay.
struct Stopping : testing::TestWithParam<Duration> {
  Stopping() {
    net.delay = GetParam();
    net.carries_data = true;
    net.start_all();
    net.run(4s);
  }

  // Router 1 waits for as long as it may, since transit keeps coming. Returns when it was ordered to stop.
  Instant wait_to_go() {
    const Instant ordered = net.now();
    ShutdownMonitor watch(net[1].settings.timers, ordered);
    net[1].plane->announce_stop(watch.longest_wait());
    ForwardCounters transit;
    const auto may_go = [&] {
      transit.passed_on.add();
      return net.now() >= watch.next_look() && watch.may_go(*net[1].plane, transit, net.now());
    };
    net.run_until(may_go, 5s);
    EXPECT_EQ(net[0].route_to(1), 1);
    EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0);
    return ordered;
  }
  void go_unheard() {
    net.lose = [](const Flight& flight) { return flight.from == 1; };
    net[1].plane->leave(net.now());
    net[1].paused = true;
  }

  FakeNetwork net{3, {{0, 1}, {1, 2}}};
};

INSTANTIATE_TEST_SUITE_P(Delays, Stopping, testing::Values(1ms, 40ms, 150ms));

TEST_P(Stopping, AMissedGoodbyeLeavesNoLinkInUseTwoSecondsAfterTheOrder) {
  const Instant ordered = wait_to_go();
  go_unheard();
  EXPECT_LT(net.run_until([&] { return net[0].route_to(1) == 0; }, 5s), 1s);
  EXPECT_LE((net.now() - ordered) / 1ms, 2000);
}

TEST_P(Stopping, NoLatenessExcusesTheSilenceAfterIt) {
  net[1].lateness = 800ms;
  const Instant ordered = wait_to_go();
  go_unheard();
  net.run_until([&] { return net[0].route_to(1) == 0; }, 5s);
  EXPECT_LE((net.now() - ordered) / 1ms, 2000);
}

TEST_P(Stopping, ASlowerRouterKeepsItsLinksForAllOfItsOwnWait) {
  net[1].settings.timers.ordering = 2s;
  net.apply_settings(1);
  const Instant ordered = wait_to_go();
  EXPECT_GT(net.now() - ordered, 3500ms);
}

}  // namespace
}  // namespace plantain
