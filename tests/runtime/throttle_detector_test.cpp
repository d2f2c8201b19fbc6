#include "runtime/worker/throttle_detector.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

struct Throttling : testing::Test {
  // A round whose oldest datagram has `waited`, after the worker was `stopped` and chose a `pause`.
  void round(Duration stopped, Duration waited, Duration pause = {}) {
    now += pause + stopped + 1ms;
    cpu += 1ms + (waits_behind_others ? stopped : 0ms);
    watch.note({now - waited, pause, now}, [&] { return cpu; });
    was_throttled |= watch.is_throttled();
  }
  // It always has work, and runs for `running` of every `period`. `backlog` is how long that work has waited.
  void live(Duration span, Duration running, Duration period, Duration backlog = {}) {
    for (const Instant end = now + span; now < end;) {
      round(period - running, period - running + backlog);
      for (Duration ran = 1ms; ran < running; ran += 1ms) round(0ms, 1ms + backlog);
    }
  }

  ThrottleDetector watch;
  Instant now{1h};
  Duration cpu{};
  bool waits_behind_others = false;
  bool was_throttled = false;
};

TEST_F(Throttling, IsFoundWithinHalfASecondAndEndsAsSoon) {
  live(1s, 50ms, 50ms);
  live(500ms, 10ms, 50ms);
  EXPECT_TRUE(watch.is_throttled());
  live(1min, 10ms, 50ms);
  EXPECT_TRUE(watch.is_throttled());
  live(550ms, 50ms, 50ms);
  EXPECT_FALSE(watch.is_throttled());
}

TEST_F(Throttling, InShortSlicesIsFoundByTheBacklog) {
  live(5s, 1ms, 5ms);
  EXPECT_FALSE(was_throttled);
  live(500ms, 1ms, 5ms, 100ms);
  EXPECT_TRUE(watch.is_throttled());
}

TEST_F(Throttling, IsNotAnOverloadOnMostOfACore) {
  live(10s, 50ms, 50ms, 500ms);
  live(10s, 30ms, 50ms, 500ms);
  EXPECT_FALSE(was_throttled);
}

TEST_F(Throttling, IsNotAWaitBehindOtherThreads) {
  waits_behind_others = true;
  live(10s, 5ms, 50ms, 500ms);
  EXPECT_FALSE(was_throttled);
}

TEST_F(Throttling, IsFoundByAWorkerThatAlsoMissesMostOfItsTurns) {
  for (int turn = 0; turn < 4; ++turn) {
    cpu += 130ms;  // Behind other threads.
    round(650ms, 650ms);
  }
  EXPECT_TRUE(watch.is_throttled());
}

TEST_F(Throttling, IsNotTwoStallsHoweverLong) {
  for (int stall = 0; stall < 2; ++stall) round(5s, 5s);
  live(1s, 50ms, 50ms, 500ms);
  live(10s, 200ms, 400ms);
  EXPECT_FALSE(was_throttled);
}

TEST_F(Throttling, IsNotAPauseThatTheWorkerChose) {
  for (int each = 0; each < 100; ++each) round(5ms, 55ms, 50ms);
  EXPECT_FALSE(was_throttled);
}

}  // namespace
}  // namespace plantain
