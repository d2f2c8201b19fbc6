#include "core/balance/shrink_watch.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Rates are in megabytes a second. It is offered its traffic while it is in use, and otherwise its padding.
class WatchedLink : public ::testing::Test {
 protected:
  // Returns how often it was costed out.
  int run(Duration time, double traffic, double rate) {
    int verdicts = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      const bool was_out = watch.has_shrunk();
      const double offered = was_out ? watch.padding() : traffic * 1e6;
      const double carried = was_out && passes_padding ? offered : std::min(offered, rate * 1e6);
      reading.offered_bytes += offered / 10;
      reading.refused_bytes += (offered - carried) / 10;
      reading.delivered_bytes += carried / 10;
      reading.waits_for_pace = offered > carried && queues;
      reading.rate = offered > carried ? carried : reading.stated_rate;
      watch.note(
          reading, true, [this] { return way_round; }, now_ += 100ms);
      verdicts += !was_out && watch.has_shrunk() ? 1 : 0;
    }
    return verdicts;
  }

  ShrinkWatch watch;
  LinkReading reading;
  WayRound way_round = WayRound::kFree;
  bool passes_padding = false;
  bool queues = true;

 private:
  Instant now_{1h};
};

TEST_F(WatchedLink, ASoundLinkIsNeverCostedOutHoweverFull) {
  EXPECT_EQ(run(10s, 0.5, 1) + run(60s, 5, 1) + run(60s, 5, 0.9), 0);
}

TEST_F(WatchedLink, AnswersThatComeTogetherProveNoRate) {
  run(2s, 0.9, 1);
  reading.delivered_bytes += 1e6;
  EXPECT_EQ(run(10s, 2, 1), 0);
}

TEST_F(WatchedLink, WhatIsRefusedForABusyNeighbourIsNoShrinking) {
  run(2s, 2, 10);
  queues = false;
  EXPECT_EQ(run(10s, 2, 0.5), 0);
}

TEST_F(WatchedLink, ItStaysOutUntilItIsMended) {
  run(2s, 2, 10);
  EXPECT_EQ(run(1s, 2, 1), 1);
  EXPECT_EQ(run(5min, 2, 1), 0);
  EXPECT_TRUE(watch.has_shrunk());
  run(1s, 2, 10);
  EXPECT_FALSE(watch.has_shrunk());
}

TEST_F(WatchedLink, StatingTheLowerRateEndsTheVerdict) {
  reading.stated_rate = 10e6;
  EXPECT_EQ(run(2s, 2, 1), 1);
  reading.stated_rate = 1e6;
  EXPECT_EQ(run(10s, 2, 1), 0);
  EXPECT_FALSE(watch.has_shrunk());
}

TEST_F(WatchedLink, OnlyAFreeWayRoundWillDo) {
  run(2s, 2, 10);
  for (const WayRound way : {WayRound::kBusy, WayRound::kFull, WayRound::kNone}) {
    way_round = way;
    EXPECT_EQ(run(10s, 2, 1), 0);
  }
}

TEST_F(WatchedLink, AWayRoundThatFilledIsNotSoonTriedAgain) {
  run(2s, 2, 10);
  run(2s, 2, 1);
  way_round = WayRound::kFull;
  run(100ms, 2, 1);
  EXPECT_FALSE(watch.has_shrunk());
  way_round = WayRound::kFree;
  EXPECT_EQ(run(25s, 2, 1), 0);
  EXPECT_EQ(run(10s, 2, 1), 1);
}

TEST_F(WatchedLink, AWayRoundThatHadRoomIsTakenAgainOnceItIsFree) {
  run(2s, 2, 10);
  run(6s, 2, 1);
  way_round = WayRound::kFull;
  run(2s, 2, 1);
  EXPECT_FALSE(watch.has_shrunk());
  way_round = WayRound::kFree;
  EXPECT_EQ(run(1s, 2, 1), 1);
}

TEST_F(WatchedLink, TheVerdictOutlastsAStallOfTheWayRoundButNotItsFailure) {
  run(2s, 2, 10);
  run(2s, 2, 1);
  way_round = WayRound::kNone;
  run(300ms, 2, 1);
  EXPECT_TRUE(watch.has_shrunk());
  run(1s, 2, 1);
  EXPECT_FALSE(watch.has_shrunk());
}

TEST_F(WatchedLink, OneThatDropsASmallClassIsLeftThoughPaddingPasses) {
  run(2s, 2, 10);
  queues = false;
  passes_padding = reading.waits_for_class_pace = true;
  EXPECT_EQ(run(4s, 2, 1.9), 1);
  EXPECT_TRUE(watch.has_shrunk());
}

TEST_F(WatchedLink, StillDropsALimitedClassAtEachRetry) {
  run(2s, 2, 10);
  passes_padding = reading.waits_for_class_pace = true;
  run(2s, 2, 1.9);
  const double refused = reading.refused_bytes;
  run(30s, 2, 1.9);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reading.refused_bytes, refused), "refused_bytes");
}

// A known issue. Flows are owed the link 5 s after its last mend.
TEST_F(WatchedLink, StillStaysOutAfterItsThirdDip) {
  run(2s, 2, 10);
  for (int dip = 0; dip < 2; ++dip) {
    ASSERT_EQ(run(2s, 2, 1), 1);
    for (int step = 0; step < 50 && watch.has_shrunk(); ++step) run(100ms, 2, 10);
  }
  ASSERT_EQ(run(2s, 2, 1), 1);
  run(5s, 2, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(watch.has_shrunk()), "has_shrunk");
}

// A known issue. What a policer's bucket let through is taken for the link's rate.
TEST_F(WatchedLink, StillTakesAnEmptiedBucketForShrinking) {
  run(5s, 0.5, 1);
  run(1s, 2, 2);
  const int verdicts = run(5s, 2, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdicts, 0), "verdicts");
}

TEST_F(WatchedLink, OneThatPassesOnlyPaddingDoesNotFlap) {
  run(2s, 2, 10);
  passes_padding = true;
  EXPECT_LE(run(5min, 2, 1), 5);
}

}  // namespace
}  // namespace plantain
