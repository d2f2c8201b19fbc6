// Rules L1, L2 and L8: each packet arrives once, is taken back once or is given up, and never two of those.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

void expect_each_accounted_for(const TwoEnds& pair) {
  for (const TwoEnds::Packet& packet : pair.packets) {
    ASSERT_LE(packet.arrivals + packet.taken_back, 1);
    ASSERT_LE(packet.taken_back + packet.given_up, 1);
    ASSERT_GE(packet.arrivals + packet.taken_back + packet.given_up + packet.was_refused, 1);
  }
  EXPECT_FALSE(pair.reused_a_nonce);
}

class RandomLoss : public testing::TestWithParam<std::tuple<double, double, int>> {};

TEST_P(RandomLoss, IsRepairedBothWays) {
  const auto [loss, mbps, delay_ms] = GetParam();
  TwoEnds pair;
  pair.set_both({.delay = delay_ms * 1ms, .loss = loss});
  pair.offer(mbps, 5s, 600);
  pair.run_for(2s);
  EXPECT_GE(pair.delivered_share(), 0.999);
  expect_each_accounted_for(pair);
  for (const auto& [time, verdict] : pair.ends[0].verdicts) EXPECT_NE(verdict.liveness, Liveness::kDead);
}

INSTANTIATE_TEST_SUITE_P(Link, RandomLoss,
                         testing::Combine(testing::Values(0.01, 0.2, 0.5), testing::Values(0.2, 5, 50),
                                          testing::Values(0, 5)));

TEST(Repair, WorksWithOneWorkerOrSeveral) {
  for (const unsigned workers : {1, 4}) {
    TwoEnds pair(1, {workers, workers});
    pair.set_both({.delay = 5ms, .loss = 0.3});
    pair.offer(20, 3s, 600);
    pair.run_for(2s);
    EXPECT_GE(pair.delivered_share(), 0.999) << workers;
    expect_each_accounted_for(pair);
  }
}

// More datagrams are missing at a time than a report can list.
TEST(Repair, KeepsUpWithHeavyLossOnALongFastLink) {
  TwoEnds pair;
  pair.set_both({.delay = 20ms});
  pair.run_for(500ms);
  pair.ends[0].fibre.loss = 0.5;
  pair.offer(60, 2s, 1000);
  const Instant steady = pair.now;
  pair.offer(60, 2s, 1000);
  pair.run_for(2s);
  EXPECT_GE(pair.delivered_share(steady), 0.999);
  expect_each_accounted_for(pair);
}

// More than the list and its share of the map can tell.
TEST(Repair, KeepsUpWithLossOnAFasterAndLongerLink) {
  TwoEnds pair;
  pair.set_both({.delay = 40ms});
  pair.run_for(1s);
  pair.ends[0].fibre.loss = 0.3;
  pair.offer(140, 1s, 1000);
  const Instant steady = pair.now;
  pair.offer(140, 1500ms, 1000);
  pair.run_for(2s);
  EXPECT_GE(pair.delivered_share(steady), 0.999);
  expect_each_accounted_for(pair);
}

// A known issue. Only polls go into a burst, so one of 150 datagrams outlasts what the queue may hold.
TEST(Repair, StillLosesPacketsToLongBurstsOnASlowLink) {
  TwoEnds pair;
  pair.set_both({.delay = 5ms, .mbps = 1, .queue = 100ms});
  pair.ends[0].fibre.drops = [count = 0]() mutable { return ++count % 750 >= 600; };
  pair.offer(0.65, 30s, 1000);
  pair.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(pair.delivered_share(), 0.999), "delivered_share");
}

TEST(Repair, BurstsOfLossAreRepaired) {
  for (const double mbps : {2, 20, 100}) {
    TwoEnds pair;
    pair.ends[0].fibre.drops = [count = 0]() mutable { return ++count % 3000 < 30; };
    pair.offer(mbps, 6s);
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(), 1) << mbps;
  }
}

TEST(Repair, ReorderingAndDuplicatesCauseHardlyAnyRepairs) {
  TwoEnds pair;
  pair.set_both({.reorder = 0.3, .duplicate = 0.2});
  pair.offer(20, 3s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  EXPECT_LT(pair.ends[0].count(LinkEvent::kRepairs), pair.packets.size() / 200);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Repair, AStallThatLosesDatagramsLosesNoPacket) {
  for (const double capacity : {0, 70}) {
    TwoEnds pair;
    pair.set_both({.mbps = capacity});
    pair.ends[0].terms.capacity = capacity > 0 ? capacity * 1e6 / 8 : kUnpaced;
    pair.ends[0].install();
    for (int stall = 0; stall < 3; ++stall) {
      pair.offer(50, 1s);
      for (TwoEnds::End& end : pair.ends) end.fibre.loss = 0.3, end.fibre.stalled_until = pair.now + 200ms;
      pair.offer(50, 200ms);
      for (TwoEnds::End& end : pair.ends) end.fibre.loss = 0;
    }
    pair.offer(50, 1s);
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(), 1) << capacity;
    for (const auto& [time, verdict] : pair.ends[0].verdicts) EXPECT_EQ(verdict.loss_grade, 0U);
  }
}

TEST(Repair, SurvivesKeyRollsAndALoweredMtuWithoutReusingANonce) {
  TwoEnds pair;
  pair.set_both({.loss = 0.2});
  for (const std::uint8_t key : {2, 1, 2, 3}) {
    pair.offer(20, 100ms);
    for (TwoEnds::End& end : pair.ends) end.use_key(key);
    pair.ends[0].link().limit_datagram_size(1472 - 250 * key);
  }
  pair.offer(20, 100ms);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  expect_each_accounted_for(pair);
}

TEST(Repair, WhatIsTooLargeForTheUnderlayIsTakenBackAndCutSmallerUntilThatEnds) {
  TwoEnds pair;
  pair.ends[0].fibre.largest = 1000;
  pair.offer(20, 200ms);
  pair.offer(20, 2s);
  pair.ends[0].fibre.largest = SIZE_MAX;
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  const std::uint64_t before = pair.ends[0].count(LinkEvent::kDatagramsSent);
  pair.send(1400);
  pair.run_for(10ms);
  EXPECT_EQ(pair.ends[0].count(LinkEvent::kDatagramsSent), before + 1);
}

// Large datagrams vanish between small ones, and a list of all those gaps would vanish too.
TEST(Repair, GoesOnWhereLargeReportsAreDroppedToo) {
  for (const double mbps : {4, 16}) {
    TwoEnds pair;
    pair.set_both({.delay = 80ms});
    tell_capacity(pair.ends[0], 100);
    settle(pair);
    const std::vector<Flow> flows{{mbps, 1400}, {mbps / 8, 100}};
    play(pair, flows, 1s);
    pair.set_both({.delay = 80ms, .largest = 576});
    const Instant owed = pair.now + 2s;
    play(pair, flows, 4s);
    EXPECT_EQ(lost_since(pair, owed), 0) << mbps;
  }
}

TEST(Repair, GivesUpInTimeAndFreesItsMemory) {
  TwoEnds pair;
  pair.is_only_way = false;
  pair.ends[0].fibre.largest = 300;
  pair.offer(50, 200ms);
  const std::uint64_t busy = pair.ends[0].gauge(LinkGauge::kBufferBytes);
  pair.run_for(4s);
  expect_each_accounted_for(pair);
  EXPECT_LT(pair.ends[0].gauge(LinkGauge::kBufferBytes), busy / 20);
  pair.ends[0].fibre.largest = SIZE_MAX;
  const Instant mended = pair.now;
  pair.offer(50, 200ms);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(mended), 1);
}

TEST(Repair, WhatAnEndedSessionHoldsIsCountedUntilItIsFreed) {
  TwoEnds pair;
  pair.is_only_way = false;
  TwoEnds::End& end = pair.ends[0];
  end.fibre.is_cut = true;
  pair.offer(50, 200ms);
  end.terms = {};
  end.install();
  pair.run_for(500ms);
  EXPECT_GT(end.gauge(LinkGauge::kBufferBytes), 1'000'000);
  pair.run_for(1s);
  EXPECT_EQ(end.gauge(LinkGauge::kBufferBytes), 0);
}

TEST(HandOver, TakesBackExactlyWhatACutSwallowed) {
  for (const int cut_end : {0, 1, 2}) {
    TwoEnds pair;
    pair.detour = 5ms;
    pair.is_only_way = false;
    pair.offer(50, 200ms);
    for (int end = 0; end < 2; ++end) pair.ends[end].fibre.is_cut = cut_end == end || cut_end == 2;
    pair.offer(50, 30ms);
    pair.ends[0].link().note_new_routes(true);
    pair.run_for(100ms);
    expect_each_accounted_for(pair);
    for (const TwoEnds::Packet& packet : pair.packets) ASSERT_EQ(packet.arrivals + packet.taken_back, 1);
  }
}

TEST(HandOver, WithNoAnswerTakesBackOnlyWhatNeverLeft) {
  TwoEnds pair;
  pair.is_only_way = false;
  pair.offer(50, 200ms);
  pair.ends[1].fibre.is_cut = true;
  pair.offer(50, 30ms);
  pair.ends[0].terms = {};
  pair.ends[0].install();
  pair.run_for(2s);
  expect_each_accounted_for(pair);
  EXPECT_EQ(pair.packets.back().taken_back, 1);
}

// Fences that are late or lost, links that come back under them, and records in many pieces.
TEST(HandOver, NeverDuplicatesWhateverHappens) {
  int taken_back = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    TwoEnds pair(seed);
    pair.is_only_way = false;
    Random& random = pair.random;
    pair.ends[0].link().limit_datagram_size(512 + random.below(1000));
    for (int phase = 0; phase < 30; ++phase) {
      for (TwoEnds::End& end : pair.ends) {
        end.fibre = {.delay = random.between(0ms, 20ms),
                     .loss = random.chance(0.5) ? random.fraction() * 0.7 : 0,
                     .reorder = 0.2,
                     .duplicate = 0.1,
                     .is_cut = random.chance(0.3),
                     .stalled_until = pair.now + (random.chance(0.2) ? random.between(0ms, 200ms) : 0ms)};
      }
      pair.detour = random.chance(0.7) ? std::optional(random.between(0ms, 100ms)) : std::nullopt;
      pair.ends[0].link().note_new_routes(random.chance(0.6));
      pair.offer(10, random.between(1ms, 60ms), 20 + random.below(2900), 46 * 4 * random.below(2));
    }
    if (random.chance(0.5)) pair.ends[0].terms = {};
    pair.ends[0].install();
    pair.run_for(2s);
    expect_each_accounted_for(pair);
    for (const TwoEnds::Packet& packet : pair.packets) taken_back += packet.taken_back;
  }
  EXPECT_GT(taken_back, 1000);
}

}  // namespace
}  // namespace plantain
