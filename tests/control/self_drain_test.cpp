// Rule L19. Router 0 reaches 4 by 1, or by 2 and 3.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "core/control/steering/link_advisor.hpp"

namespace plantain {
namespace {

struct ThrottledRouter : testing::Test {
  ThrottledRouter() {
    net.start_all();
    net.run(1s);
  }

  void throttle(Duration lateness) {
    net[1].throttled = lateness > 0s;
    net[1].lateness = lateness;
  }
  Duration until_left() {
    return net.run_until([&] { return net[0].route_to(4) == 2 && net[4].route_to(0) == 2; }, kLimit);
  }
  Duration until_back() {
    return net.run_until([&] { return net[0].route_to(4) == 1; }, kLimit);
  }

  static constexpr Duration kLimit = 20s;
  FakeNetwork net{5, {{0, 1}, {1, 4}, {0, 2}, {2, 3}, {3, 4}}};
};

TEST_F(ThrottledRouter, IsLeftWithinASecondAndForAsLongAsItIsThrottled) {
  throttle(200ms);
  EXPECT_LT(until_left(), 1s);
  EXPECT_EQ(net[0].route_to(1), 1);
  EXPECT_FALSE(net[1].plane->settings().drained);
  throttle(50ms);  // With no transit traffic, it keeps up.
  EXPECT_EQ(until_back(), kLimit);
  throttle(0ms);
  EXPECT_LT(until_back(), 2s);
}

TEST_F(ThrottledRouter, KeepsItsTrafficWhileItKeepsUp) {
  throttle(80ms);
  EXPECT_EQ(until_left(), kLimit);
}

TEST_F(ThrottledRouter, IsNotOneThatIsOnlyLate) {
  net[1].lateness = 800ms;
  EXPECT_EQ(until_left(), kLimit);
}

TEST_F(ThrottledRouter, KeepsItsTrafficWhileAllItsNeighborsAreLateToo) {
  throttle(200ms);
  net[0].lateness = net[4].lateness = 200ms;
  EXPECT_EQ(until_left(), kLimit);
  net[4].lateness = {};
  EXPECT_LT(until_left(), 1s);
}

TEST_F(ThrottledRouter, ComesBackDrainedIfItLostItsLinksFirst) {
  net.lose = [](const Flight& flight) { return flight.from == 1; };
  ASSERT_LT(
      net.run_until([&] { return net[1].status(1) < LinkStatus::kUp && net[1].status(2) < LinkStatus::kUp; },
                    kLimit),
      kLimit);
  throttle(200ms);
  net.run(300ms);
  net.lose = [](const Flight&) { return false; };
  EXPECT_EQ(until_back(), kLimit);
  EXPECT_EQ(net[0].route_to(1), 1);
}

TEST_F(ThrottledRouter, StaysAwayLongerEachTimeThatOnlyTrafficShowsIt) {
  for (const Duration hold : {1s, 2s, 4s, 8s}) {
    throttle(200ms);
    ASSERT_LT(until_left(), 1s);
    throttle(0ms);
    const Duration away = until_back();
    EXPECT_GE(away, hold - 100ms);
    EXPECT_LT(away, hold + 1s);
  }
}

TEST(ReportsOfLoss, WaitOnlyInALargeNetworkAndThereComeAtABoundedRate) {
  EXPECT_EQ(report_gap(1000, 420), 0s);
  EXPECT_LE(report_gap(2, 4200), 100ms);
  for (const std::size_t links : {10, 100, 1000}) EXPECT_LT(links / (report_gap(links, 4200) / 1.0s), 30);
}

}  // namespace
}  // namespace plantain
