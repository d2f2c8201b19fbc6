// Rules L3 and L5.
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

Duration time_until(TwoEnds& pair, Liveness liveness, double mbps) {
  const Instant start = pair.now;
  while (pair.ends[0].verdict().liveness != liveness && pair.now < start + 5s) pair.offer(mbps, 1ms);
  return pair.now - start;
}

TEST(Liveness, ACutIsFoundInTheSuspectTimeAndWithdrawnInTheDead) {
  for (const int cut_end : {0, 1}) {
    TwoEnds pair;
    pair.offer(20, 1s);
    pair.ends[cut_end].fibre.is_cut = true;
    EXPECT_LE(time_until(pair, Liveness::kSilent, 20), SilenceLimits{}.suspect + 8ms);
    EXPECT_NEAR(time_until(pair, Liveness::kDead, 20) / 1ms, 780, 10);
  }
}

TEST(Liveness, AnIdleLinkIsPolled) {
  TwoEnds pair;
  pair.run_for(1s);
  pair.ends[0].fibre.is_cut = true;
  EXPECT_LE(time_until(pair, Liveness::kSilent, 0), 150ms);
  pair.ends[0].fibre.is_cut = false;
  EXPECT_LE(time_until(pair, Liveness::kAlive, 0), 20ms);
}

TEST(Liveness, OneLostDatagramOnALongLinkRaisesNoAlarm) {
  TwoEnds pair;
  pair.set_both({.delay = 150ms});
  pair.run_for(3s);
  pair.ends[0].verdicts.clear();
  pair.ends[1].verdicts.clear();
  pair.ends[0].fibre.drops = [count = 0]() mutable { return ++count == 1; };
  pair.send(100);
  pair.run_for(2s);
  EXPECT_EQ(pair.delivered_share(), 1);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Liveness, StallsBuyLittlePatienceAndNotForLong) {
  TwoEnds pair;
  for (int stall = 0; stall < 3; ++stall) {
    pair.ends[1].fibre.stalled_until = pair.now + 100ms;
    pair.offer(20, 300ms);
  }
  pair.ends[0].fibre.is_cut = true;
  EXPECT_LE(time_until(pair, Liveness::kSilent, 20), 70ms);
  pair.ends[0].fibre.is_cut = false;
  pair.offer(20, 6s);
  pair.ends[0].fibre.is_cut = true;
  EXPECT_LE(time_until(pair, Liveness::kSilent, 20), SilenceLimits{}.suspect + 8ms);
}

TEST(Liveness, AHostThatIsAlwaysLateStopsRaisingAlarms) {
  TwoEnds pair;
  const auto stall_often = [&](int times) {
    for (; times > 0; --times) {
      pair.ends[1].fibre.stalled_until = pair.now + 80ms;
      pair.offer(5, 150ms);
    }
  };
  stall_often(10);
  for (TwoEnds::End& end : pair.ends) end.verdicts.clear();
  stall_often(20);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Quality, TheGradeFollowsTheLossWithOrWithoutTraffic) {
  for (const double mbps : {0, 20}) {
    unsigned last_grade = 0;
    for (const double loss : {0.04, 0.3}) {
      TwoEnds pair;
      pair.ends[0].fibre.loss = loss;
      pair.offer(mbps, 8s);
      EXPECT_GT(pair.ends[0].verdict().loss_grade,
                std::exchange(last_grade, pair.ends[0].verdict().loss_grade))
          << mbps << " Mbit/s, loss " << loss;
      pair.ends[0].fibre.loss = 0;
      pair.offer(mbps, 2700ms);
      EXPECT_EQ(pair.ends[0].verdict().loss_grade, 0U);
    }
  }
}

TEST(Quality, SlightLossIsOnlyRepaired) {
  TwoEnds pair;
  pair.set_both({.loss = 0.0005});
  pair.offer(20, 10s);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Quality, PollsTakeLittleOfASlowLink) {
  TwoEnds pair;
  pair.set_both({.loss = 0.05, .mbps = 1, .queue = 100ms});
  pair.run_for(10s);
  EXPECT_LT(static_cast<double>(pair.ends[0].fibre.bytes_offered) * 8 / 10e6, 0.12);
}

}  // namespace
}  // namespace plantain
