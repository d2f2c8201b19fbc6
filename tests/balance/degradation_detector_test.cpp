#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "support/lone_link.hpp"

namespace plantain {
namespace {

// Rates are in megabytes a second. It is offered its traffic while it is in use, and `stays` of it otherwise.
class WatchedLink : public ::testing::Test {
 protected:
  // Returns how often it was left.
  int run(Duration time, double traffic, double rate) {
    int departures = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      const bool was_out = is_out();
      const double share = !was_out ? 1 : watch.remedy() == Remedy::kDearer ? stays : 0;
      const double offered = share * traffic * 1e6;
      tokens_ = std::min(tokens_ + rate * 1e5, bucket * 1e6 + rate * 1e5);
      const double carried = std::min(offered, 10 * tokens_);
      tokens_ -= carried / 10;
      reading.offered_bytes += offered / 10;
      (finds_pace ? reading.refused_bytes : reading.undelivered_bytes) += (offered - carried) / 10;
      reading.repairs += offered > carried && underlay_drops ? 1 : 0;
      reading.delivered_bytes += carried / 10;
      reading.waits_for_pace = offered > carried && queues && finds_pace;
      reading.rate = offered > carried && finds_pace ? carried : reading.stated_rate;
      play_probe(rate * 1e6 - carried);
      watch.note(reading, now_ += 100ms);
      departures += !was_out && is_out() ? 1 : 0;
    }
    return departures;
  }
  bool is_out() const { return watch.remedy() != Remedy::kNone; }

  LoneLink watch;
  LinkReading reading;
  double stays = 0;
  double bucket = 0;  // In megabytes.
  bool passes_probes = false;
  bool limits_a_class = false;
  bool queues = true;
  bool finds_pace = true;
  bool underlay_drops = false;

 private:
  void play_probe(double room) {
    const ProbeOrder& probe = watch.probe();
    const bool fits = passes_probes || (probe.rate - room) * (probe.length / 1.0s) <= tokens_ * (bucket > 0);
    probed_ = probe.rate > 0 && fits && (!limits_a_class || probe.is_comparison) ? probed_ + 100ms : 0ms;
    if (probed_ > probe.length) watch.note_probe_passed();
  }

  Instant now_{1h};
  double tokens_ = 0;
  Duration probed_{};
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

TEST_F(WatchedLink, ACollapseNeedsNoPaceToBeFound) {
  finds_pace = false;
  underlay_drops = true;
  EXPECT_EQ(run(5s, 6, 2), 0);
  EXPECT_EQ(run(700ms, 2, 0.2), 1);
  run(1500ms, 2, 10);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, WhatASlowNeighbourLeavesUnreadOrDropsIsNoCollapse) {
  finds_pace = false;
  run(5s, 2, 10);
  EXPECT_EQ(run(2s, 2, 0.2), 0);
  underlay_drops = reading.has_busy_host = true;
  EXPECT_EQ(run(2s, 2, 0.2), 0);
}

TEST_F(WatchedLink, ItStaysOutUntilItIsMended) {
  run(2s, 2, 10);
  EXPECT_EQ(run(1s, 2, 1), 1);
  EXPECT_EQ(run(5min, 2, 1), 0);
  EXPECT_EQ(watch.remedy(), Remedy::kDearer);
  run(1s, 2, 10);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, ARateThatNobodyStatedCountsForAsLongAsTrafficNeedsIt) {
  run(2s, 2, 10);
  EXPECT_EQ(run(11min, 2, 1), 2);
  EXPECT_TRUE(is_out());
  EXPECT_EQ(run(10min, 0.5, 1), 0);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, AMendedOneReturnsThoughExplicitPathsKeepItFull) {
  reading.stated_rate = 2e6;
  ASSERT_EQ(run(3s, 2, 1), 1);
  stays = 1;
  run(1s, 2.05, 1.9);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, OneThatWasFullIsNotKeptOutByAProbeThatCannotFit) {
  reading.stated_rate = 2e6;
  reading.waits_for_class_pace = true;
  ASSERT_EQ(run(1s, 2.5, 2), 1);
  reading.waits_for_class_pace = false;
  run(11s, 2.5, 0);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, OneThatProbesSayNothingOfIsTriedByItsTrafficInTheEnd) {
  reading.stated_rate = 10e6;
  EXPECT_EQ(run(11min, 2, 1), 2);
}

TEST_F(WatchedLink, OneThatKeepsFailingItsProbesIsNotTriedByItsTraffic) {
  run(2s, 2, 10);
  ASSERT_EQ(run(2s, 2, 1), 1);
  for (int minute = 0; minute < 60; ++minute) {
    ++reading.probes_failed;
    EXPECT_EQ(run(1min, 2, 1), 0);
  }
  run(1s, 2, 10);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, StatingTheLowerRateEndsTheVerdict) {
  reading.stated_rate = 10e6;
  EXPECT_EQ(run(2s, 2, 1), 1);
  reading.stated_rate = 1e6;
  EXPECT_EQ(run(10s, 2, 1), 0);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, ItIsALastResortOnlyIfACostCannotRelieveIt) {
  run(2s, 2, 10);
  stays = 0.25;
  run(10s, 2, 1);
  EXPECT_EQ(watch.remedy(), Remedy::kDearer);
  run(1s, 2, 0.2);
  EXPECT_EQ(watch.remedy(), Remedy::kLastResort);
}

TEST_F(WatchedLink, OneThatDropsASmallClassIsLeftAndProbedInThatClass) {
  run(2s, 2, 10);
  queues = false;
  reading.waits_for_class_pace = true;
  run(1s, 2, 1.9);
  EXPECT_TRUE(is_out());
  run(1s, 2, 0);
  EXPECT_TRUE(watch.probe().is_for_limited_class);
}

TEST_F(WatchedLink, ALimitedClassIsNotRiskedAgainWhileAnotherGetsMore) {
  run(2s, 2, 10);
  queues = false;
  reading.waits_for_class_pace = limits_a_class = true;
  ASSERT_EQ(run(1s, 2, 1.5), 1);
  reading.waits_for_class_pace = false;
  run(5min, 2, 10);
  ASSERT_TRUE(is_out());
  limits_a_class = false;
  run(2s, 2, 10);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, ACollapseThatIsGradedBeforeItHasAQueueIsAShrinking) {
  finds_pace = false;
  run(5s, 2, 10);
  ASSERT_EQ(run(700ms, 2, 0.2), 0);
  reading.is_lossy = true;
  EXPECT_EQ(run(100ms, 2, 0.2), 1);
}

// Flows are owed the link 5 s after its last mend.
TEST_F(WatchedLink, ItReturnsAfterItsThirdDip) {
  run(2s, 2, 10);
  for (int dip = 0; dip < 2; ++dip) {
    ASSERT_EQ(run(2s, 2, 1), 1);
    for (int step = 0; step < 50 && is_out(); ++step) run(100ms, 2, 10);
  }
  ASSERT_EQ(run(2s, 2, 1), 1);
  run(5s, 2, 10);
  EXPECT_FALSE(is_out());
}

TEST_F(WatchedLink, ItReturnsAfterEveryDipInWhichProbesHaveFailed) {
  run(2s, 2, 10);
  for (int dip = 0; dip < 8; ++dip) {
    ASSERT_EQ(run(2s, 2, 1), 1);
    for (int probe = 0; probe < 2; ++probe) {
      reading.probes_failed += watch.probe().rate > 0 ? 1 : 0;
      run(1s, 2, 1);
    }
    run(2s, 2, 10);
    ASSERT_FALSE(is_out()) << dip;
  }
}

TEST_F(WatchedLink, OnlyAProbeThatFailsAtOnceSparesARelapseItsLongTrain) {
  run(2s, 2, 10);
  for (const Duration until_failure : {0ms, 100ms, 800ms}) {
    while (!is_out()) run(100ms, 2, 1);
    while (watch.probe().rate == 0) run(100ms, 2, 1);
    run(until_failure, 2, 1);
    ++reading.probes_failed;
    run(100ms, 2, 1);
    EXPECT_EQ(watch.probe().length > 320ms, until_failure == 800ms);
    for (int step = 0; step < 100 && is_out(); ++step) run(100ms, 2, 10);
  }
}

// A known issue: if its dips are too short for two probes, it is taken for a link whose probes mislead.
TEST_F(WatchedLink, StillStaysOutAfterItsFourthDip) {
  run(2s, 2, 10);
  for (int dip = 0; dip < 4; ++dip) {
    ASSERT_EQ(run(2s, 2, 1), 1);
    for (int step = 0; step < 50 && is_out(); ++step) run(100ms, 2, 10);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_out()), "is_out");
}

TEST_F(WatchedLink, APolicerThatTakesASixthPassesNoProbeOnItsBucket) {
  run(4s, 1.2, 10);
  bucket = 0.1;
  EXPECT_EQ(run(30s, 1.2, 1), 1);
  EXPECT_TRUE(is_out());
}

TEST_F(WatchedLink, AnEmptiedBucketIsNoShrinking) {
  bucket = 1;
  run(5s, 0.5, 1);
  EXPECT_EQ(run(6s, 2, 1), 0);
}

TEST_F(WatchedLink, ASmallBucketThatItsFirstTrafficEmptiesIsNoShrinking) {
  bucket = 0.18;
  for (const double traffic : {1.1, 1.3, 1.4, 1.6, 2.0, 4.0}) {
    watch = {};
    run(5s, 0, 1);
    EXPECT_EQ(run(5s, traffic, 1), 0) << traffic;
  }
}

// A known issue. Until its probe, it looks just like a link that has shrunk after a second.
TEST_F(WatchedLink, StillTakesALargeBucketForShrinkingOnce) {
  bucket = 1;
  run(5s, 0, 1);
  const int departures = run(3s, 2, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(departures, 0), "departures");
}

TEST_F(WatchedLink, ABucketThatItsFirstTrafficEmptiesMisleadsOnlyOnce) {
  bucket = 1;
  run(5s, 0, 1);
  EXPECT_LE(run(3s, 2, 1), 1);
  run(1s, 2, 1);
  EXPECT_FALSE(is_out());
  EXPECT_EQ(run(60s, 2, 1), 0);
}

TEST_F(WatchedLink, AYoungOneThatPassesOnlyProbesDoesNotFlap) {
  run(2s, 2, 10);
  passes_probes = true;
  EXPECT_LE(run(5min, 2, 1), 5);
}

TEST_F(WatchedLink, OneThatPassesOnlyProbesFlapsEverLess) {
  run(3s, 2, 10);
  passes_probes = true;
  EXPECT_LE(run(5min, 2, 1), 5);
  EXPECT_LE(run(5min, 2, 1), 1);
}

}  // namespace
}  // namespace plantain
