// Rule L9: how a worker that is short of CPU shares it, and what it tells the control thread.
#include <gtest/gtest.h>

#include "runtime/worker/fair_turns.hpp"
#include "runtime/worker/intake_gate.hpp"
#include "runtime/worker/worker_lateness.hpp"

namespace plantain {
namespace {

constexpr Instant kStart(1h);

// The time that each of two inputs gets, if one read of them takes 300 and 3 us.
std::array<Duration, 2> serve(FairTurns<2>& turns, std::array<bool, 2> ready, Duration time) {
  std::array<Duration, 2> served{};
  while (served[0] + served[1] < time) {
    const std::size_t input = turns.next(ready).value_or(2);
    const Duration cost = input == 0 ? 300us : 3us;
    turns.charge(input, cost);
    served.at(input) += cost;
  }
  return served;
}

TEST(FairTurns, GiveEqualTimeHoweverUnequalTheReadsAndWhateverWentBefore) {
  FairTurns<2> turns;
  EXPECT_EQ(serve(turns, {true, false}, 1s)[1], 0ns);
  const auto served = serve(turns, {true, true}, 10ms);
  EXPECT_LE(std::chrono::abs(served[0] - served[1]), 600us);
  EXPECT_FALSE(turns.next({false, false}));
}

TEST(IntakeGate, ClosesOnlyInAWorkerShortOfCpuThatRefusesMuch) {
  IntakeGate gate;
  gate.begin_round(false, 1600);
  gate.note_read(1000, kStart);
  EXPECT_FALSE(gate.is_closed());
  gate.begin_round(true, 1600 + 1000 + 1600);
  gate.note_read(100, kStart);
  EXPECT_FALSE(gate.is_closed() || gate.is_rationing(kStart));
  gate.note_read(1, kStart);
  EXPECT_TRUE(gate.is_closed() && gate.is_rationing(kStart));
  gate.begin_round(true, 4301);
  EXPECT_FALSE(gate.is_closed());
  EXPECT_FALSE(gate.is_rationing(kStart + 1s));
}

TEST(IntakeGate, RationsCustomersWhoSendMoreThanIsReadForAsLongAsTheyDo) {
  IntakeGate gate;
  Instant now = kStart;
  const auto rounds = [&](int count, Duration waited, Duration growth, bool has_more) {
    for (int round = 0; round < count; ++round) {
      gate.begin_round(false, 0);
      gate.note_wait(waited + round * growth, has_more, now += 10ms);
    }
    return gate.is_rationing(now);
  };
  EXPECT_FALSE(rounds(50, 1200ms, -10ms, true)) << "it is catching up after a pause";
  EXPECT_FALSE(rounds(1, 0ms, 0ms, false));
  EXPECT_TRUE(rounds(100, 0ms, 7ms, true));
  EXPECT_TRUE(rounds(500, 5ms, 0ms, true));
  EXPECT_FALSE(rounds(110, 0ms, 0ms, false));
}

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
