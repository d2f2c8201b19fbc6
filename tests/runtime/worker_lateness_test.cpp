#include "runtime/worker/worker_lateness.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

constexpr Instant kStart(1h);

TEST(WorkerLateness, IsTheWorstOfLateAndIsToldWhenItDoubles) {
  WorkerLateness lateness;
  EXPECT_FALSE(lateness.note_round(kStart, 0ms, kNever));
  EXPECT_TRUE(lateness.note_round(kStart, 30ms, kNever));
  EXPECT_FALSE(lateness.note_round(kStart, 50ms, kNever));
  EXPECT_TRUE(lateness.note_round(kStart, 70ms, kNever));
  lateness.note_round(kStart + 1s, 0ms, kNever);
  EXPECT_EQ(lateness.recent(), 70ms);
  lateness.note_round(kStart + 2s, 0ms, kNever);
  EXPECT_EQ(lateness.recent(), 0ms);
}

TEST(WorkerLateness, ShowsAWorkerThatHasNotComeBack) {
  WorkerLateness lateness;
  EXPECT_EQ(lateness.overdue(kStart), 0ms);
  lateness.note_round(kStart, 0ms, kStart + 100ms);
  EXPECT_EQ(lateness.overdue(kStart + 200ms), 0ms);
  EXPECT_EQ(lateness.overdue(kStart + 400ms), 300ms);
}

}  // namespace
}  // namespace plantain
