#include "runtime/backlog_watch.hpp"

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

}  // namespace
}  // namespace plantain
