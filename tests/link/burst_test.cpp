// Rule L2: a segmented send that fails without a word is found, and given up for as long as it fails.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

// Each millisecond, as a worker that reads a batch would.
void offer_batches(TwoEnds& pair, std::size_t packets, Duration time) {
  for (const Instant end = pair.now + time; pair.now < end; pair.run_for(1ms)) {
    pair.ends[0].paused_until = pair.now + 100us;
    for (std::size_t i = 0; i < packets; ++i) pair.send(1000);
  }
}

double datagrams_in_a_send(TwoEnds& pair, std::size_t packets) {
  TwoEnds::End& end = pair.ends[0];
  const auto sends = [&] { return end.fibre.sends - end.count(LinkEvent::kReportsSent); };
  const std::size_t sends_before = sends();
  const std::size_t before = end.count(LinkEvent::kDatagramsSent);
  offer_batches(pair, packets, 500ms);
  return double(end.count(LinkEvent::kDatagramsSent) - before) / double(sends() - sends_before);
}

// The largest send that passes, what is left of a larger one, and the link's delay in milliseconds.
class DroppedBursts : public testing::TestWithParam<std::tuple<std::size_t, std::size_t, int>> {
 protected:
  DroppedBursts() {
    pair.set_both({.delay = std::get<2>(GetParam()) * 1ms});
    pair.run_for(1s);
    for (TwoEnds::End& end : pair.ends) end.verdicts.clear();  // The longer delay came as a silence.
  }

  void spoil() {
    pair.ends[0].fibre.largest_burst = std::get<0>(GetParam());
    pair.ends[0].fibre.burst_survivors = std::get<1>(GetParam());
  }

  TwoEnds pair;
};

TEST_P(DroppedBursts, FromTheStartCostNoPacketAndNoGrade) {
  spoil();
  offer_batches(pair, 12, 4s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST_P(DroppedBursts, FromALaterTimeAreFoundWithinTwoSeconds) {
  offer_batches(pair, 12, 1s);
  spoil();
  offer_batches(pair, 12, 2s);
  const Instant found = pair.now;
  offer_batches(pair, 12, 2s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(found), 1);
  EXPECT_GE(pair.ends[0].count(LinkEvent::kBurstReductions), 1U);
}

INSTANTIATE_TEST_SUITE_P(Drivers, DroppedBursts,
                         testing::Combine(testing::Values(1500, 8000), testing::Values(0, 1),
                                          testing::Values(1, 30)));

// A known issue. Those that pass keep bursts in use, though single datagrams would all arrive.
TEST(Bursts, StillGetALinkGradedIfOnlySomeAreDropped) {
  TwoEnds pair;
  offer_batches(pair, 12, 1s);
  ASSERT_FALSE(pair.was_ever_costed_out());
  pair.ends[0].fibre.largest_burst = 1500;
  pair.ends[0].fibre.spares_burst = [&] { return pair.random.chance(0.9); };
  offer_batches(pair, 12, 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pair.ends[0].verdict().loss_grade, 0U), "loss_grade");
}

TEST(Bursts, AreUsedAgainOnALinkThatHasBeenMended) {
  TwoEnds pair;
  EXPECT_GT(datagrams_in_a_send(pair, 12), 2);
  pair.ends[0].fibre.largest_burst = 1500;
  offer_batches(pair, 12, 1s);
  EXPECT_LT(datagrams_in_a_send(pair, 12), 1.1);
  pair.ends[0].fibre.largest_burst = SIZE_MAX;
  offer_batches(pair, 12, 5s);
  EXPECT_GT(datagrams_in_a_send(pair, 12), 2);
}

TEST_P(DroppedBursts, FromTheStartCostNoPacketBesideALateEnd) {
  spoil();
  pair.ends[0].terms.silence.lateness = 200ms;
  pair.ends[0].install();
  offer_batches(pair, 12, 4s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
}

TEST(Bursts, DoNotWaitForTheAnswersOfALateEnd) {
  TwoEnds pair;
  pair.ends[0].terms.silence.lateness = 800ms;
  pair.ends[0].install();
  pair.ends[1].paused_until = pair.now + 500ms;
  EXPECT_GT(datagrams_in_a_send(pair, 12), 4);
}

TEST(Bursts, DoubleOnceATrialHasFailed) {
  BurstLossDetector watch;
  Instant now(1h);
  watch.note_lost(watch.take(64, false, now), now, now + 1ms, now + 5ms);
  now += 1s;
  for (std::size_t count = 2; count <= 64; count *= 2) {
    ASSERT_EQ(watch.take(64, false, now), count);
    watch.note_accepted(count, now);
  }
}

TEST(Bursts, GrowEightfoldWithEachThatArrivesAndOutlastRandomLoss) {
  BurstLossDetector watch;
  Instant now(1h);
  for (std::size_t count = 8; count <= 64; count *= 8) {
    ASSERT_EQ(watch.take(64, false, now), count);
    ASSERT_EQ(watch.take(64, false, now), count / 8);
    watch.note_accepted(count, now);
  }
  for (int round = 0; round < 100; ++round) {
    now += 10ms;
    round % 4 == 0 ? watch.note_accepted(64, now) : void(watch.note_lost(64, now, now + 1ms, now + 5ms));
    ASSERT_EQ(watch.take(64, false, now), 64U);
  }
}

}  // namespace
}  // namespace plantain
