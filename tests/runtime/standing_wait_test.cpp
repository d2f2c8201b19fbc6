#include "runtime/worker/standing_wait.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// With stamps, and without.
struct Standing : testing::TestWithParam<bool> {
  static constexpr Duration kRead = 100us;

  // `load` is what arrives, over what can be served. Returns the greatest excess.
  Duration serve(double load, Duration time) {
    Duration greatest{};
    for (const Instant end = now + time; now < end; now += kRead) {
      backlog = std::max(backlog + std::chrono::round<Duration>((load - 1) * kRead), Duration{});
      GetParam() ? wait.note_read(std::chrono::round<Duration>(backlog / load), backlog > 0ns, now)
                 : wait.note_unstamped_read(backlog > 0ns, now);
      greatest = std::max(greatest, wait.excess());
    }
    return greatest;
  }

  void SetUp() override { serve(0.5, 1s); }

  StandingWait wait;
  Instant now{1h};
  Duration backlog{};
};

INSTANTIATE_TEST_SUITE_P(Stamps, Standing, testing::Bool());

TEST_P(Standing, AQueueThatStandsIsSignalledUntilItIsGone) {
  serve(2, 10ms);
  EXPECT_GT(serve(1, 100ms), 1ms);
  serve(0.5, 30ms);
  EXPECT_EQ(serve(0.99, 1s), 0ns);
}

TEST_P(Standing, BurstsAreNot) {
  for (int burst = 0; burst < 20; ++burst) {
    EXPECT_EQ(serve(5, 2ms), 0ns);
    EXPECT_EQ(serve(0.2, 12ms), 0ns);
  }
}

TEST_P(Standing, NorIsTheBacklogOfAStall) {
  for (const Duration stall : {2ms, 5ms, 40ms, 300ms, 1000ms}) {
    now += stall;
    backlog = stall * 3 / 4;
    EXPECT_EQ(serve(0.75, 4 * stall), 0ns) << stall / 1ms;
    ASSERT_EQ(backlog, 0ns);
  }
}

TEST_P(Standing, AStallDoesNotExcuseAnOverloadForEver) {
  now += 50ms;
  backlog = 50ms;
  EXPECT_GT(serve(1, 600ms), 1ms);
}

}  // namespace
}  // namespace plantain
