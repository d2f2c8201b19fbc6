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

// Promise 5 gives its newest advertisement half a second, also where a neighbour comes within reach long
// after the restart. Here that one withdraws a suspect link, which changes no route, and goes round a ring.
TEST(Restart, StillIsForgottenTooSoonForNewsThatChangesNoRoute) {
  constexpr std::size_t kRouters = 16;
  std::vector<std::pair<std::size_t, std::size_t>> ring;
  ring.reserve(kRouters);
  for (std::size_t router = 0; router < kRouters; ++router)
    ring.emplace_back(router, (router + 1) % kRouters);
  const auto time_round_the_ring = [&](Duration since_restart) {
    FakeNetwork net(kRouters, ring);
    net.start_all();
    net.run(5s);
    net.start(0, {.reserved = net[0].reserved});
    net.run(since_restart);
    net.lose = [](const Flight& flight) { return flight.from + flight.to == 1; };
    EXPECT_LT(net.run_until([&] { return net[0].status(1) == LinkStatus::kSuspect; }, 2s), 2s);
    EXPECT_LT(net.run_until([&] { return net[0].status(1) != LinkStatus::kSuspect; }, 2s), 2s);
    net.run(20ms);
    return net.run_until([&] { return net[1].version_of(0) == net[0].version_of(0); }, 5s);
  };
  EXPECT_LT(time_round_the_ring(500ms), 500ms);
  const Duration later = time_round_the_ring(5s);
  EXPECT_LT(later, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(later, 500ms), "later");
}

}  // namespace
}  // namespace plantain
