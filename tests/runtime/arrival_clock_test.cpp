#include "runtime/udp/arrival_clock.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

constexpr Duration kLead = 1000h;

ArrivalClock::Reading reading_at(Duration time, Duration step = {}) {
  return {Instant{time}, time + kLead + step, Instant{time}};
}

TEST(ArrivalClock, AStepChangesNoWait) {
  for (const Duration step : std::initializer_list<Duration>{-1h, -2s, 2s, 1h}) {
    ArrivalClock clock(reading_at(10s));
    EXPECT_EQ(clock.advance(reading_at(20s)), 20s);
    EXPECT_EQ(clock.advance(reading_at(21s, step)), 21s);
    EXPECT_EQ(clock.steady(19'900ms + kLead), 19'900ms);
    EXPECT_EQ(clock.steady(20'100ms + kLead), 20'100ms);
    EXPECT_EQ(clock.steady(20'900ms + kLead + step), 20'900ms);
    EXPECT_EQ(clock.advance(reading_at(22s, step)), 22s);
    EXPECT_EQ(clock.steady(21'900ms + kLead + step), 21'900ms);
  }
}

TEST(ArrivalClock, APauseBetweenTheClocksIsNoStep) {
  ArrivalClock clock(reading_at(10s));
  clock.advance({Instant{20s}, 20s + kLead, Instant{25s}});
  EXPECT_EQ(clock.advance(reading_at(25s)), 25s);
  EXPECT_EQ(clock.steady(19s + kLead), 19s);
  EXPECT_EQ(clock.steady(21s + kLead), 21s);
}

}  // namespace
}  // namespace plantain
