#include "runtime/cadence.hpp"

#include <gtest/gtest.h>

#include <set>

namespace plantain {
namespace {

Duration settle(Cadence& cadence, double idle_share, bool queues) {
  for (int review = 0; review < 3; ++review) cadence.review(idle_share, queues);
  return cadence.period();
}

TEST(Cadence, NeedsBothABusyHostAndAQueueForItsCores) {
  for (const auto& [idle_share, queues] : {std::pair{0.51, true}, {0.1, false}}) {
    Cadence cadence(0);
    EXPECT_EQ(settle(cadence, idle_share, queues), 0ns);
  }
}

TEST(Cadence, EndsWithEither) {
  for (const auto& [idle_share, queues] : {std::pair{0.75, true}, {0.1, false}}) {
    Cadence cadence(0);
    EXPECT_GE(settle(cadence, 0.4, true), 4ms);
    EXPECT_EQ(settle(cadence, idle_share, queues), 0ns);
  }
}

// The load falls with the period about as that of 420 routers does.
TEST(Cadence, ComesToRestAtAnyLoad) {
  for (int percent = 5; percent <= 150; percent += 5) {
    Cadence cadence(0);
    std::set<Duration> periods;
    for (int review = 0; review < 20; ++review) {
      const double busy = percent / 100.0 * (0.3 + 0.7 * (3.0ms / (3ms + cadence.period())));
      cadence.review(std::max(1 - busy, 0.0), true);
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
