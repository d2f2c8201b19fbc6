#include "runtime/worker/input_queue.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// How long it takes to be found behind, if the wait begins at `first` and grows by `growth` of the time.
Duration time_until_behind(Duration first, double growth, bool overflows = false) {
  InputQueue watch;
  for (Duration time{}; time < 5s; time += 10ms) {
    const Duration waited = first + std::chrono::duration_cast<Duration>(time * growth);
    if (overflows) watch.note_overflow();
    watch.note_read(waited, waited > 0ns, Instant(1h) + time);
    if (watch.is_behind()) return time;
  }
  return Duration::max();
}

TEST(InputQueue, AWaitThatKeepsGrowingIsAnOverload) { EXPECT_LE(time_until_behind(0ms, 0.5), 400ms); }

TEST(InputQueue, SoIsASocketThatStaysFull) { EXPECT_LE(time_until_behind(150ms, 0, true), 200ms); }

TEST(InputQueue, CatchingUpAfterAStallIsNoneHoweverSlowly) {
  EXPECT_EQ(time_until_behind(500ms, -0.05), Duration::max());
}

TEST(InputQueue, AWaitThatWaversOnItsWayUpIsAnOverloadUntilTheSocketIsEmpty) {
  InputQueue watch;
  Instant now(1h);
  for (const Duration waited : {120ms, 300ms, 250ms, 400ms}) watch.note_read(waited, true, now += 100ms);
  EXPECT_TRUE(watch.is_behind());
  EXPECT_TRUE(watch.is_hopeless(700ms));
  watch.note_read(20ms, true, now += 1s);
  EXPECT_TRUE(watch.is_behind());
  watch.note_read(0ms, false, now);
  EXPECT_FALSE(watch.is_behind());
  EXPECT_FALSE(watch.is_hopeless(700ms));
}

// With stamps, and without.
struct Standing : testing::TestWithParam<bool> {
  static constexpr Duration kRead = 100us;

  // `load` is what arrives, over what can be served. Returns the greatest excess.
  Duration serve(double load, Duration time) {
    Duration greatest{};
    for (const Instant end = now + time; now < end; now += kRead) {
      backlog = std::max(backlog + std::chrono::round<Duration>((load - 1) * kRead), Duration{});
      GetParam() ? wait.note_read(std::chrono::round<Duration>(backlog / load), backlog > 0ns, now)
                 : wait.note_unstamped_read({}, backlog > 0ns, now);
      greatest = std::max(greatest, wait.standing_wait());
    }
    return greatest;
  }

  void SetUp() override { serve(0.5, 1s); }

  InputQueue wait;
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
