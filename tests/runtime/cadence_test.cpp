#include "runtime/worker/cadence.hpp"

#include <gtest/gtest.h>

#include <set>

namespace plantain {
namespace {

Duration settle(Cadence& cadence, const Crowding& host) {
  for (int review = 0; review < 2; ++review) cadence.review(host);
  return cadence.period();
}

TEST(Cadence, BeginsOnlyOnABusyHostThatSwitchesOftenAndMakesTheWorkerQueue) {
  for (const Crowding& host : {Crowding{0.51, 20'000, true}, {0.1, 1000, true}, {0.1, 20'000, false}}) {
    Cadence cadence(0);
    EXPECT_EQ(settle(cadence, host), 0ns);
  }
}

TEST(Cadence, OutlastsTheQueueThatItCuresButNotTheCrowd) {
  for (const Crowding& host : {Crowding{0.75, 20'000, true}, {0.1, 1000, true}}) {
    Cadence cadence(0);
    EXPECT_GE(settle(cadence, {0.2, 15'000, true}), 4ms);
    EXPECT_GE(settle(cadence, {0.55, 3000, false}), 4ms);
    EXPECT_EQ(settle(cadence, host), 0ns);
  }
}

// The load falls with the period about as that of 420 routers does.
TEST(Cadence, ComesToRestAtAnyLoad) {
  for (int percent = 5; percent <= 150; percent += 5) {
    Cadence cadence(0);
    std::set<Duration> periods;
    for (int review = 0; review < 20; ++review) {
      const double rounds = 3.0ms / (3ms + cadence.period());
      const double busy = percent / 100.0 * (0.3 + 0.7 * rounds);
      cadence.review({std::max(1 - busy, 0.0), 150 * percent * rounds, true});
      if (review >= 3) periods.insert(cadence.period());
    }
    EXPECT_EQ(periods.size(), 1) << percent;
  }
}

TEST(Cadence, KeepsItsPlaceHoweverLateARoundBegan) {
  for (unsigned place = 0; place < 8; ++place) {
    const Cadence cadence(place);
    const Instant turn = cadence.next_turn(Instant(1234567us), 4ms);
    for (const Duration late : {0us, 700us, 3999us})
      EXPECT_EQ(cadence.next_turn(turn + late, 4ms), turn + 4ms);
    EXPECT_NE(Cadence(place + 1).next_turn(turn, 4ms), turn + 4ms);
  }
}

}  // namespace
}  // namespace plantain
