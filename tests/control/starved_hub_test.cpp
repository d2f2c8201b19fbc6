// Rule L20. Router 0 sends 8 Mbit/s to 4, by 1 or else by 2 and 3. Router 5 is behind 4.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

struct StarvedHub : testing::Test {
  StarvedHub() {
    net.carries_data = true;
    net.lose = [this](const Flight& flight) {
      return is_mute && flight.from == 1 && flight.channel != Channel::kData;
    };
    net[0].stats_of = [this](PortNumber port) { return port == PortNumber{1} ? read() : LinkStats{}; };
    net[4].stats_of = [this](PortNumber port) { return port == PortNumber{3} ? read() : LinkStats{}; };
    net.start_all();
    net.run(3s);
  }

  const LinkStats& read() {
    const auto bytes = static_cast<std::uint64_t>((net.now() - std::exchange(last_read, net.now())) / 1us);
    const std::uint64_t arrived = bytes * percent_arriving / 100;
    stats.events[LinkEvent::kBytesSent].add(bytes);
    stats.events[LinkEvent::kRepairs].add(needs_repairs ? 1 : 0);
    stats.gauges[LinkGauge::kDeliveredBytes].add(arrived);
    stats.gauges[LinkGauge::kUndeliveredBytes].add(bytes - arrived);
    stats.gauges[LinkGauge::kBusyHosts].set(1);
    return stats;
  }
  bool is_left_within(Duration limit) {
    return net.run_until([&] { return net[0].route_to(4) == 2 && net[4].route_to(0) == 2; }, limit) < limit;
  }
  bool is_back_within(Duration limit) {
    return net.run_until([&] { return net[0].route_to(4) == 1; }, limit) < limit;
  }

  FakeNetwork net{6, {{0, 1}, {1, 4}, {0, 2}, {2, 3}, {3, 4}, {4, 5}}};
  LinkStats stats;
  Instant last_read = net.now();
  unsigned percent_arriving = 100;
  bool is_mute = false;
  bool needs_repairs = false;
};

TEST_F(StarvedHub, IsLeftForAsLongAsItIsLate) {
  net[1].lateness = 800ms;
  percent_arriving = 30;
  ASSERT_TRUE(is_left_within(1s));
  percent_arriving = 100;
  EXPECT_FALSE(is_back_within(10s));
  net[1].lateness = {};
  EXPECT_TRUE(is_back_within(3s));
}

TEST_F(StarvedHub, IsLeftBeforeItCanSaySoAndBeforeItsSessionEnds) {
  is_mute = true;
  percent_arriving = 30;
  EXPECT_TRUE(is_left_within(600ms));
  EXPECT_EQ(net[0].status(1), LinkStatus::kLossy);
}

TEST_F(StarvedHub, IsNotALinkThatLosesItsBeatsAndItsData) {
  is_mute = needs_repairs = true;
  percent_arriving = 30;
  EXPECT_FALSE(is_left_within(600ms));
}

TEST_F(StarvedHub, KeepsTrafficThatArrives) {
  net[1].lateness = 1600ms;
  percent_arriving = 80;
  EXPECT_FALSE(is_left_within(10s));
}

TEST_F(StarvedHub, KeepsTheTrafficOfASenderThatIsAsLate) {
  net[0].lateness = net[1].lateness = 800ms;
  percent_arriving = 30;
  EXPECT_FALSE(is_left_within(10s));
}

TEST_F(StarvedHub, IsStillLeftForAWayThatLosesMore) {
  net[1].lateness = 800ms;
  percent_arriving = 60;
  ASSERT_TRUE(is_left_within(1s));
  LinkStats thin;
  net[2].stats_of = [&, last = net.now()](PortNumber port) mutable {
    if (port != PortNumber{2}) return LinkStats{};
    const auto bytes = static_cast<std::uint64_t>((net.now() - std::exchange(last, net.now())) / 1us);
    thin.events[LinkEvent::kBytesSent].add(bytes / 5);
    thin.events[LinkEvent::kBytesRefused].add(bytes - bytes / 5);
    thin.gauges[LinkGauge::kDeliveredBytes].add(bytes / 5);
    return thin;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_back_within(10s)), "is_back_within");
}

TEST_F(StarvedHub, ThatIsTheOnlyWayIsNotHeldDown) {
  net[5].lateness = 800ms;
  percent_arriving = 30;
  net.run(2s);
  EXPECT_EQ(net[4].status(3), LinkStatus::kUp);
}

}  // namespace
}  // namespace plantain
