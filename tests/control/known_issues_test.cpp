// Known issues of sessions and restarts. Each test fails once its issue is mended.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/fake_network.hpp"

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
