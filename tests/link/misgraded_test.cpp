// Rule L5: grades that might be given wrongly, or late.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"
#include "link/suites.hpp"

namespace plantain {
namespace {

bool was_graded(const TwoEnds& pair, int end = 0) {
  return std::ranges::any_of(pair.ends[end].verdicts,
                             [](const auto& entry) { return entry.second.loss_grade > 0; });
}

// It stops at the first seed that goes wrong.
bool always(std::uint64_t seeds, const std::function<bool(TwoEnds&)>& goes_right) {
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    TwoEnds pair(seed);
    if (!goes_right(pair)) return false;
  }
  return true;
}

TEST(Grades, StillFallOnSomeLinksThatAreOnlyFull) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "it takes too many runs";
#endif
  constexpr std::size_t kAtOnce = 8;
  double graded = 0;
  for (std::uint64_t first = 5001; first < 5800 && graded == 0; first += kAtOnce)
    graded = sum_of(play_seeds(play_full_link, first, kAtOnce), "graded");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(graded, 0), "graded");
}

TEST(Grades, FindASlightLossThatBeginsOnAFullLink) {
  const auto is_graded = [](TwoEnds& pair) {
    pair.set_both({.delay = 10ms, .mbps = 5, .queue = 50ms});
    settle(pair);
    play(pair, {{8}}, 3s);
    pair.ends[0].fibre.loss = 0.03;
    play(pair, {{8}}, 5s);
    return was_graded(pair);
  };
  EXPECT_TRUE(always(30, is_graded));
}

TEST(Grades, StillMissASlightLossThatAFullLinkHasHadAllAlong) {
  const auto is_graded = [](TwoEnds& pair) {
    pair.set_both({.delay = 10ms, .mbps = 5, .queue = 50ms});
    settle(pair);
    pair.ends[0].fibre.loss = 0.03;
    play(pair, {{8}}, 8s);
    return was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, is_graded)), "is_graded");
}

TEST(Grades, StillTakeBurstsIntoASmallBucketForLoss) {
  const auto stays_clean = [](TwoEnds& pair) {
    pair.set_both({.mbps = 10, .queue = 0ms, .bucket_bytes = 4000});
    settle(pair);
    pair.offer(7.1, 8s, 300);
    return !was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, stays_clean)), "stays_clean");
}

TEST(Grades, ComeInTimeOnTheLongestLinkAndOutlastItsTraffic) {
  for (const double mbps : {2, 10}) {
    const auto is_graded_soon = [mbps](TwoEnds& pair) {
      pair.set_both({.delay = 300ms});
      settle(pair);
      play(pair, {{mbps}}, 2s);
      pair.ends[0].fibre.loss = 0.2;
      play(pair, {{mbps}}, 1600ms);
      if (!was_graded(pair)) return false;
      pair.ends[0].verdicts.clear();
      pair.run_for(8s);
      return std::ranges::none_of(pair.ends[0].verdicts,
                                  [](const auto& entry) { return entry.second.loss_grade == 0; }) &&
             pair.ends[0].gauge(LinkGauge::kLossPerMillion) > 100'000;
    };
    EXPECT_TRUE(always(10, is_graded_soon)) << mbps;
  }
}

TEST(Grades, StillComeLateOnTheLongestLinkIfTrafficRisesWithTheLoss) {
  const auto is_graded_soon = [](TwoEnds& pair) {
    pair.set_both({.delay = 300ms});
    settle(pair);
    pair.ends[0].fibre.loss = 0.2;
    play(pair, {{2}}, 2s);
    return was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, is_graded_soon)), "is_graded_soon");
}

TEST(Grades, SpareALongLinkWhosePolicerASurgeMeets) {
  for (const std::uint8_t tos : {std::uint8_t{0}, kVoiceTos}) {
    const auto stays_clean = [tos](TwoEnds& pair) {
      pair.set_both({.delay = 300ms, .mbps = 10, .queue = 0ms, .bucket_bytes = 25'000});
      settle(pair);
      play(pair, {{8}}, 3s);
      play(pair, {{8}, {.mbps = 4, .tos = tos}}, 2500ms);
      return !was_graded(pair);
    };
    EXPECT_TRUE(always(5, stays_clean)) << +tos;
  }
}

// Of 10 Mbit/s, on a long link.
bool is_spared_a_surge_into(Duration bucket, double mbps) {
  return always(10, [=](TwoEnds& pair) {
    pair.set_both({.delay = 250ms, .mbps = 10, .queue = 0ms});
    pair.ends[0].fibre.bucket_bytes = 1250 * (bucket / 1ms);
    settle(pair);
    play(pair, {{5}}, 2s);
    play(pair, {{mbps}}, 8s);
    return !was_graded(pair);
  });
}

TEST(Grades, SpareALongLinkWhoseBucketHidesASurgeForSeconds) {
  EXPECT_TRUE(is_spared_a_surge_into(300ms, 10.5));
  EXPECT_TRUE(is_spared_a_surge_into(200ms, 10));
}

TEST(Grades, StillFallOnALongLinkWhoseBucketHoldsHalfASecond) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_spared_a_surge_into(500ms, 10.5)), "is_spared");
}

TEST(Grades, SpareALinkThatStallsOftenAndLosesWhatItIsSentMeanwhile) {
  for (const Duration stall : {5ms, 20ms}) {
    const auto stays_clean = [stall](TwoEnds& pair) {
      settle(pair);
      for (int count = 0; count < 60; ++count) {
        pair.offer(4, 250ms, 500);
        pair.set_both({.loss = 1});
        pair.offer(4, stall, 500);
        pair.set_both({});
      }
      return !was_graded(pair) && (stall > 5ms || !was_graded(pair, 1));  // That end is idle.
    };
    EXPECT_TRUE(always(5, stays_clean)) << stall / 1ms;
  }
}

// As TCP overruns a queue whose rate is not proved. The same loss at any time is the link's.
TEST(Grades, SpareASlightLossThatComesOnlyWithTheLongestQueue) {
  for (const double missed_queued : {3, 1}) {
    LossMeter meter;
    Instant now(1h);
    unsigned grade = 0;
    for (int period = 0; period < 50; ++period) {
      const LossTally tally{
          .sent = 100, .data = 100, .missed = 3, .queued = 33, .missed_queued = missed_queued, .lost = 3};
      now += kReviewInterval;
      grade = meter.review(tally, {.last_suspected = now, .round_trip = 80ms}, now).grade;
    }
    EXPECT_EQ(grade > 0, missed_queued == 1);
  }
}

TEST(Grades, FindLossAmidReordering) {
  const auto is_graded = [](TwoEnds& pair) {
    pair.set_both({.delay = 5ms, .reorder = 0.5, .reordered_by = 60ms});
    settle(pair);
    play(pair, {{4}}, 3s);
    pair.ends[0].fibre.loss = 0.1;
    play(pair, {{4}}, 3s);
    return was_graded(pair);
  };
  EXPECT_TRUE(always(10, is_graded));
}

// It is offered over three times what it can read, and answers for every gap.
TEST(Grades, StillMissALossBesideANeighborThatCannotKeepUp) {
  TwoEnds pair;
  pair.ends[0].fibre.loss = 0.05;
  pair.ends[1].most_read = 1;  // Its socket holds ten.
  pair.ends[1].time_to_read = 2ms;
  pair.ends[1].sees_waits = true;
  pair.offer(20, 4s, 1400, 0, [&] { pair.ends[1].links.note_overflow(); });
  ASSERT_GT(pair.ends[0].count(LinkEvent::kRepairs), 50U);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_graded(pair)), "was_graded");
}

TEST(Grades, StillFallOnAnIdleLinkThatStallsOften) {
  TwoEnds pair;
  settle(pair);
  for (int count = 0; count < 60; ++count) {
    pair.run_for(253ms);
    pair.set_both({.loss = 1});
    pair.run_for(20ms);
    pair.set_both({});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_graded(pair)), "was_graded");
}

TEST(Grades, TakeNoSuddenReorderingForLoss) {
  for (const auto& [mbps, seeds] : {std::pair{0.1, 200}, {0.8, 100}, {2.0, 20}, {40.0, 2}}) {
    const auto stays_clean = [rate = mbps](TwoEnds& pair) {
      const Duration delay = pair.random.between(0ms, 10ms);
      pair.set_both({.delay = delay});
      settle(pair);
      play(pair, {{rate}}, 1s);
      pair.set_both({.delay = delay, .reorder = pair.random.chance(0.5) ? 1 : 0.2, .reordered_by = 60ms});
      play(pair, {{rate}}, 4s);
      return !was_graded(pair);
    };
    EXPECT_TRUE(always(seeds, stays_clean)) << mbps;
  }
}

TEST(Grades, ComeInTimeForLossInOneClassOfALongLink) {
  int late = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 150ms});
    tell_capacity(pair.ends[0], 100);
    settle(pair);
    const std::vector<Flow> flows{{5}, {.mbps = 1, .tos = kVoiceTos}};
    play(pair, flows, 2s);
    pair.ends[0].fibre.filters_out = [&](ByteView, std::uint8_t tos) {
      return tos >> 2 == kVoiceTos >> 2 && pair.random.chance(0.4);
    };
    play(pair, flows, 2s);
    late += pair.was_ever_costed_out() ? 0 : 1;
  }
  EXPECT_EQ(late, 0);
}

TEST(Grades, StillComeLateForAClassThatHasLatelyMetItsLimit) {
  const auto is_graded_soon = [](TwoEnds& pair) {
    pair.set_both({.delay = 150ms});
    Fibre& fibre = pair.ends[0].fibre;
    fibre.class_mbps[raw(TrafficClass::kExpedited)] = 2;
    settle(pair);
    play(pair, {{8}, {.mbps = 4, .tos = kVoiceTos}}, 4s);
    fibre.filters_out = [&](ByteView, std::uint8_t tos) {
      return tos == kVoiceTos && pair.random.chance(0.2);
    };
    play(pair, {{8}, {.mbps = 1, .tos = kVoiceTos}}, 2s);
    return was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, is_graded_soon)), "is_graded_soon");
}

}  // namespace
}  // namespace plantain
