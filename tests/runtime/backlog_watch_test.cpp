#include "runtime/worker/backlog_watch.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// How long it takes to be found behind, if the wait begins at `first` and grows by `growth` of the time.
Duration time_until_behind(Duration first, double growth, bool overflows = false) {
  BacklogWatch watch;
  for (Duration time{}; time < 5s; time += 10ms) {
    const Duration waited = first + std::chrono::duration_cast<Duration>(time * growth);
    if (overflows) watch.note_overflow();
    if (watch.note_read(waited, waited > 0ns, Instant(1h) + time)) return time;
  }
  return Duration::max();
}

TEST(BacklogWatch, AWaitThatKeepsGrowingIsAnOverload) { EXPECT_LE(time_until_behind(0ms, 0.5), 400ms); }

TEST(BacklogWatch, SoIsASocketThatStaysFull) { EXPECT_LE(time_until_behind(150ms, 0, true), 200ms); }

TEST(BacklogWatch, CatchingUpAfterAStallIsNoneHoweverSlowly) {
  EXPECT_EQ(time_until_behind(500ms, -0.05), Duration::max());
}

TEST(BacklogWatch, AWaitThatWaversOnItsWayUpIsAnOverloadUntilTheSocketIsEmpty) {
  BacklogWatch watch;
  Instant now(1h);
  for (const Duration waited : {120ms, 300ms, 250ms, 400ms}) watch.note_read(waited, true, now += 100ms);
  EXPECT_TRUE(watch.is_behind());
  EXPECT_TRUE(watch.is_hopeless(700ms));
  EXPECT_TRUE(watch.note_read(20ms, true, now += 1s));
  EXPECT_FALSE(watch.note_read(0ms, false, now));
  EXPECT_FALSE(watch.is_hopeless(700ms));
}

}  // namespace
}  // namespace plantain
