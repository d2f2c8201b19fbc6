// Rule L6: a guess about a link's rate costs no packet, and a true rate is kept.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "link/flows.hpp"
#include "link/tcp_flow.hpp"

namespace plantain {
namespace {

double learnt_mbps(const TwoEnds& pair, int end = 0) {
  return static_cast<double>(pair.ends[end].gauge(LinkGauge::kLearntBytesPerSecond)) * 8e-6;
}

// What end 0 has sent since then and arrives within a second.
double mbps_in_time(TwoEnds& pair, Instant since) {
  const double seconds = (pair.now - since) / 1.0s;
  pair.run_for(1s);
  const auto in_time = std::ranges::count_if(pair.packets, [&](const TwoEnds::Packet& packet) {
    return packet.from == 0 && packet.sent >= since && packet.arrivals > 0 && packet.delay < 1s;
  });
  return static_cast<double>(in_time) * 8e-3 / seconds;
}

// One-way delay in ms, and the seed.
class Guess : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  Guess() {
    pair.set_both({.delay = delay, .queue = 50ms});
    settle(pair);
  }

  const Duration delay = std::get<0>(GetParam()) * 1ms;
  TwoEnds pair{static_cast<std::uint64_t>(std::get<1>(GetParam()))};
  Fibre& fibre = pair.ends[0].fibre;
};

TEST_P(Guess, AClassThatOvertakesIsNoQueue) {
  fibre.class_delay[raw(TrafficClass::kDefault)] = 40ms;
  play(pair, {{20}, {0.08, 200, kVoiceTos}}, 5s);
  EXPECT_EQ(lost_since(pair, {}), 0);
  EXPECT_EQ(learnt_mbps(pair), 0);
}

TEST_P(Guess, AWaveringDelayIsNoQueue) {
  for (const auto& [swing, period] : {std::pair{60ms, 500ms}, {60ms, 1100ms}, {140ms, 1500ms}}) {
    const Instant start = pair.now;
    play(pair, {{10}}, 6s, [&, swing = swing, period = period] {
      fibre.delay = delay + waver(swing, period, pair.now - start);
    });
    EXPECT_EQ(lost_since(pair, start + 2s), 0) << swing / 1ms << " ms every " << period / 1ms;
  }
}

TEST_P(Guess, ADelayThatKeepsPassingForALongQueueCostsNoPacket) {
  const Instant start = pair.now;
  play(pair, {{10}}, 6s, [&] { fibre.delay = delay + waver(140ms, 500ms, pair.now - start); });
  EXPECT_EQ(lost_since(pair, start), 0);
}

TEST_P(Guess, AMuchLongerRouteIsNoQueue) {
  play(pair, {{2.7, 1400}}, 1s);
  for (TwoEnds::End& end : pair.ends) end.fibre.delay = 295ms;
  play(pair, {{2.7, 1400}}, 5s);
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(Guess, AClockThatIsBeingSlewedIsNoQueue) {
  play(pair, {{12}}, 5s, [&] { pair.ends[1].clock_lead += 8us; });
  EXPECT_EQ(lost_since(pair, {}), 0);
  EXPECT_LT(pair.delay_quantile(0.99), delay + 5ms);
}

TEST_P(Guess, ABlipLeavesNoPaceBehind) {
  fibre.loss = 0.3;
  play(pair, {{2}}, 300ms);
  fibre.loss = 0;
  play(pair, {{2}}, 2s);
  play(pair, {{40}}, 1500ms);
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(Guess, EndsWithinTwoSecondsOfAMend) {
  for (const double dip : {2, 5, 1}) {
    fibre.mbps = dip;
    play(pair, {{4 * dip + 8}}, 3s + pair.random.between(0s, 1s));
    fibre.mbps = 0;
    const Instant mended = pair.now;
    play(pair, {{4 * dip + 8}}, 4s);
    EXPECT_EQ(learnt_mbps(pair), 0);
    EXPECT_EQ(lost_since(pair, mended + 2s), 0) << dip;
  }
}

TEST_P(Guess, EndsWhileTheLinkRests) {
  fibre.mbps = 5;
  play(pair, {{8}}, 5s);
  ASSERT_NEAR(learnt_mbps(pair), 5, 1);
  fibre.mbps = 0;
  pair.run_for(2s);
  const Instant rested = pair.now;
  play(pair, {{50}}, 1s);
  EXPECT_EQ(lost_since(pair, rested), 0);
}

TEST_P(Guess, ALimitOnVoiceHoldsBackNoOtherClass) {
  fibre.class_mbps[raw(TrafficClass::kExpedited)] = 1;
  play(pair, {{10}, {.mbps = 4, .tos = kVoiceTos}}, 8s);
  EXPECT_EQ(lost_since(pair, {}, 0), 0);
  EXPECT_EQ(learnt_mbps(pair), 0);
}

TEST_P(Guess, ALimitThatVoiceAloneHasMetHoldsBackNoClassThatComesLater) {
  fibre.class_mbps[raw(TrafficClass::kExpedited)] = 1;
  const Flow voice{.mbps = 4, .tos = kVoiceTos};
  play(pair, {voice}, 5s);
  const Instant joined = pair.now;
  play(pair, {{10}, voice}, 6s);
  EXPECT_EQ(lost_since(pair, joined + 2s, 0), 0);
}

TEST_P(Guess, AClassesOwnPaceEndsWithItsLimit) {
  fibre.class_mbps[raw(TrafficClass::kExpedited)] = 2;
  const std::vector<Flow> flows{{10}, {.mbps = 6, .tos = kVoiceTos}};
  play(pair, flows, 5s);
  fibre.class_mbps = {};
  const Instant mended = pair.now;
  play(pair, flows, 4s);
  EXPECT_EQ(lost_since(pair, mended + 2s), 0);
}

INSTANTIATE_TEST_SUITE_P(Link, Guess, testing::Combine(testing::Values(5, 50, 100), testing::Values(1, 2)));

// It never says that it is behind.
TEST(Rate, ABacklogInTheSocketOfANeighborThatRunsInTurnsIsNoQueue) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 100us});
    pair.ends[1].longest_pause = 150ms;
    pair.ends[1].most_read = 200;
    play(pair, {{3.5, 1400}}, 1s);
    play(pair, {{60, 1400}}, 1s);
    const Instant calm = pair.now;
    play(pair, {{3.5, 1400}}, 6s);
    EXPECT_EQ(lost_since(pair, calm + 2s), 0) << seed;
    EXPECT_EQ(learnt_mbps(pair), 0) << seed;
  }
}

TEST(Rate, RandomLossOnALongLinkIsNoFullLinkToManyWorkers) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    const unsigned workers = seed % 2 == 0 ? 8 : 16;
    TwoEnds pair(seed, {workers, workers});
    pair.set_both({.delay = 80ms, .loss = 0.12});
    settle(pair);
    play(pair, {{6}}, 2500ms);
    EXPECT_EQ(pair.ends[0].count(LinkEvent::kQueueDrops), 0U) << seed;
  }
}

TEST(Rate, HeavyRandomLossOnALongerRouteIsNoFlood) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds pair(seed);
    pair.offer(3, 1s, 1400);
    pair.set_both({.delay = 23ms, .loss = 0.4});
    pair.offer(3, 6s, 1400);
    EXPECT_EQ(pair.ends[0].count(LinkEvent::kQueueDrops), 0U) << seed;
  }
}

TEST(Rate, AnOutageTooShortForASilenceIsNoFullLink) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    TwoEnds pair(seed, {4, 4});
    pair.set_both({.delay = 12ms});
    pair.offer(2, 1s, 200);
    const Instant cut = pair.now;
    pair.ends[0].fibre.is_cut = true;
    pair.offer(2, 22ms, 200);
    pair.ends[0].fibre.is_cut = false;
    pair.offer(2, 1s, 200);
    EXPECT_EQ(lost_since(pair, {}), 0) << seed;
    EXPECT_LT(pair.delay_quantile(0.9, cut), 100ms) << seed;
  }
}

TEST(Rate, AClassThatIsFullTellsTheBalancerWhatTheLinkCarries) {
  TwoEnds pair;
  tell_capacity(pair.ends[0], 100);
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kAssured)] = 2;
  const auto known_mbps = [&] { return pair.ends[0].links.stats(kPort)->rate(100) * 8e-6; };
  play(pair, {{8}, {.mbps = 8, .tos = outer_tos(TrafficClass::kAssured)}}, 4s);
  EXPECT_NEAR(known_mbps(), 11, 3);
  play(pair, {{8}}, 3s);
  EXPECT_DOUBLE_EQ(known_mbps(), 100);
}

TEST(Rate, AClassThatIsFullHidesNoOtherLoss) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kAssured)] = 2;
  const std::vector<Flow> flows{{8}, {.mbps = 8, .tos = outer_tos(TrafficClass::kAssured)}};
  play(pair, flows, 6s);
  EXPECT_EQ(pair.ends[0].verdict().loss_grade, 0U);
  pair.ends[0].fibre.loss = 0.05;
  play(pair, flows, 3s);
  EXPECT_GT(pair.ends[0].verdict().loss_grade, 0U);
}

TEST(Rate, AClassThatKeepsMeetingItsLimitGetsNoLinkGraded) {
  constexpr std::uint8_t kLowerEffort = 8 << 2;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 5ms, .class_bucket = 0ms, .class_queue = 50ms});
    pair.ends[0].fibre.class_mbps[raw(class_of(kLowerEffort))] = 2;
    settle(pair);
    play(pair, {{12}, {.mbps = 4, .tos = kLowerEffort}}, 6s);
    pair.ends[0].verdicts.clear();
    for (int swing = 0; swing < 10; ++swing) {
      play(pair, {{0.5}, {.mbps = 1, .tos = kLowerEffort}}, 1200ms);
      play(pair, {{0.5}, {.mbps = 3, .tos = kLowerEffort, .clump = 10}}, 600ms);
    }
    EXPECT_FALSE(pair.was_ever_costed_out()) << seed;
  }
}

TEST(Rate, AClassesStalePaceHidesNoLoss) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kDefault)] = 5;
  play(pair, {{10}, {.mbps = 8, .tos = 8 << 2}}, 6s);
  play(pair, {{3}}, 4s);
  ASSERT_EQ(pair.ends[0].verdict().loss_grade, 0U);
  pair.ends[0].fibre.loss = 0.2;
  play(pair, {{3}}, 3s);
  EXPECT_GT(pair.ends[0].verdict().loss_grade, 0U);
}

TEST(Rate, AClassKeepsItsOwnDeepQueueShort) {
  constexpr std::uint8_t kAssured = outer_tos(TrafficClass::kAssured);
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kAssured)] = 4;
  pair.ends[0].fibre.class_queue = 600ms;
  const std::vector<Flow> flows{{8}, {.mbps = 8, .tos = kAssured}};
  play(pair, flows, 8s);
  const Instant steady = pair.now;
  play(pair, flows, 8s);
  EXPECT_EQ(lost_since(pair, steady, 0), 0);
  EXPECT_LT(pair.delay_quantile(0.9, steady, kAssured), 1s);
}

TEST(Rate, AClassIsFoundFullThoughItsQueueIsTooDeepToOverflow) {
  constexpr std::uint8_t kAssured = outer_tos(TrafficClass::kAssured);
  for (const double offered : {3, 8}) {
    TwoEnds pair;
    pair.ends[0].fibre.class_mbps[raw(TrafficClass::kAssured)] = 2;
    pair.ends[0].fibre.class_queue = 2s;
    settle(pair);
    const std::vector<Flow> flows{{8}, {.mbps = offered, .tos = kAssured}};
    play(pair, flows, 8s);
    const Instant steady = pair.now;
    play(pair, flows, 8s);
    EXPECT_EQ(lost_since(pair, steady, 0), 0) << offered;
    EXPECT_GT(offered - static_cast<double>(lost_since(pair, steady, kAssured)) / 1000, 1.2) << offered;
  }
}

TEST(Rate, NoClassIsSetApartInAQueueThatAllShare) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 10ms, .mbps = 10, .queue = 500ms});
    settle(pair);
    const Flow sparse{.mbps = 0.1, .tos = 8 << 2};
    play(pair, {{2}, sparse}, 1s);
    std::uint64_t held_apart = 0;
    play(pair, {{40}, sparse}, 2s, [&] { held_apart += pair.ends[0].gauge(LinkGauge::kClassPacedBytes); });
    EXPECT_EQ(held_apart, 0U) << seed;
  }
}

TEST(Rate, ALimitOnALighterClassHoldsBackNoHeavierOne) {
  constexpr std::uint8_t kLowerEffort = 8 << 2;
  for (const Duration queue : {0ms, 50ms, 300ms}) {
    TwoEnds pair(1, {4, 4});
    pair.set_both({.delay = 20ms, .class_queue = queue});
    pair.ends[0].fibre.class_mbps[raw(class_of(kLowerEffort))] = 1;
    settle(pair);
    const Instant begun = pair.now;
    play(pair, {{20}, {.mbps = 3, .tos = kLowerEffort}}, 6s);
    EXPECT_EQ(lost_since(pair, begun + 2s, 0), 0) << queue / 1ms;
  }
}

TEST(Rate, AFloodedLimitOnAnyClassButTheDefaultIsReportedApart) {
  for (const TrafficClass limited :
       {TrafficClass::kAssured, TrafficClass::kDefault, TrafficClass::kLowerEffort}) {
    TwoEnds pair;
    pair.ends[0].fibre.class_mbps[raw(limited)] = 1;
    play(pair, {{.mbps = 20, .tos = kVoiceTos}, {.mbps = 3, .tos = outer_tos(limited)}}, 6s);
    ASSERT_GT(pair.ends[0].gauge(LinkGauge::kQueuedBytes), 10'000U);
    EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kClassPacedBytes) > 0, limited != TrafficClass::kDefault);
  }
}

// A known issue: it loses no more than a transfer that heeds the limit would.
TEST(Rate, StillReportsNoLimitThatTheLowerEffortClassBarelyExceeds) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kLowerEffort)] = 4;
  settle(pair);
  const std::vector<Flow> flows{{20}, {.mbps = 3.9, .tos = outer_tos(TrafficClass::kLowerEffort)}};
  play(pair, flows, 5s);
  const Instant steady = pair.now;
  int reviews = 0;
  int reports = 0;
  play(pair, flows, 10s, [&] {
    ++reviews;
    reports += pair.ends[0].gauge(LinkGauge::kClassPacedBytes) > 0 ? 1 : 0;
  });
  ASSERT_GT(lost_since(pair, steady), 50);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(reports, reviews * 2 / 3), "reports");
}

TEST(Rate, ALimitOnTheLowerEffortClassThatTcpHeedsIsNoFaultOfTheLink) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kLowerEffort)] = 4;
  settle(pair);
  std::vector flows(2, TcpFlow(0, 10ms, false, outer_tos(TrafficClass::kLowerEffort)));
  const auto transfer = [&] {
    for (TcpFlow& flow : flows) flow.advance(pair);
  };
  play(pair, {{20}}, 5s, transfer);
  std::uint64_t queued = 0;
  std::uint64_t reported = 0;
  play(pair, {{20}}, 10s, [&] {
    transfer();
    queued += pair.ends[0].gauge(LinkGauge::kQueuedBytes);
    reported += pair.ends[0].gauge(LinkGauge::kClassPacedBytes);
  });
  EXPECT_GT(queued, 0U);
  EXPECT_EQ(reported, 0U);
}

TEST(Rate, EndsThoughAHostStallsInEveryRoundTrip) {
  TwoEnds pair;
  pair.set_both({.delay = 100ms, .mbps = 5, .queue = 50ms});
  settle(pair);
  play(pair, {{10}}, 6s);
  pair.ends[0].fibre.mbps = 0;
  for (int stall = 0; stall < 20; ++stall) {
    pair.ends[1].paused_until = pair.now + 40ms;
    play(pair, {{10}}, 230ms);
  }
  EXPECT_EQ(learnt_mbps(pair), 0);
  EXPECT_EQ(lost_since(pair, pair.now - 1s), 0);
}

TEST(Rate, EndsThoughOnlyAClassWithAPaceOfItsOwnIsLeft) {
  TwoEnds pair;
  Fibre& fibre = pair.ends[0].fibre;
  fibre.class_mbps[raw(TrafficClass::kAssured)] = 1;
  const Flow assured{.mbps = 8, .tos = outer_tos(TrafficClass::kAssured)};
  play(pair, {{8}, assured}, 2s);
  fibre.mbps = 3;
  play(pair, {{8}, assured}, 3s);
  fibre = {};
  const Instant mended = pair.now;
  play(pair, {assured}, 5s);
  EXPECT_EQ(lost_since(pair, mended + 2s), 0);
}

TEST(Rate, EndsThoughTheMendedLinkIsALittleLonger) {
  for (Duration more = 2ms; more < 12ms; more += 500us) {
    TwoEnds pair;
    pair.set_both({.delay = 10ms, .mbps = 5});
    play(pair, {{12}}, 3s);
    pair.ends[0].fibre = {.delay = 10ms + more};
    const Instant mended = pair.now;
    play(pair, {{12}}, 3s);
    EXPECT_EQ(lost_since(pair, mended + 2s), 0) << more / 1us;
  }
}

double mbps_through_policer_of_5(Duration delay, Duration bucket, double offered, unsigned workers = 1) {
  TwoEnds pair(1, {workers, workers});
  pair.set_both({.delay = delay, .class_bucket = bucket});
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kDefault)] = 5;
  settle(pair);
  play(pair, {{offered}}, 5s);
  const Instant steady = pair.now;
  play(pair, {{offered}}, 10s);
  return mbps_in_time(pair, steady);
}

TEST(Rate, IsFoundBehindAPolicerOnALongLink) {
  for (const Duration delay : {25ms, 50ms, 100ms})
    EXPECT_GT(mbps_through_policer_of_5(delay, 50ms, 15), 3.5) << delay / 1ms;
}

TEST(Rate, AFloodsLossIsNotToleratedForGood) {
  for (const Duration delay : {25ms, 50ms, 100ms}) {
    for (const Duration bucket : {50ms, 400ms})
      EXPECT_GT(mbps_through_policer_of_5(delay, bucket, 30, 4), 3.5) << delay / 1ms << ", " << bucket / 1ms;
  }
}

TEST(Rate, IsFoundBehindALargeBucketOnALongLink) {
  double least_mbps = 5;
  for (const Duration delay : {100ms, 250ms}) {
    for (const double offered : {7.5, 15.0, 30.0})
      least_mbps = std::min(least_mbps, mbps_through_policer_of_5(delay, 400ms, offered));
  }
  EXPECT_GT(least_mbps, 3.5);
}

TEST(Rate, IsForgottenOnceTheLinkHasLongBeenFarFromIt) {
  TwoEnds pair;
  pair.set_both({.mbps = 5});
  play(pair, {{8}}, 3s);
  play(pair, {{4}}, 12s);
  EXPECT_NEAR(learnt_mbps(pair), 5, 1);
  pair.run_for(12s);
  EXPECT_EQ(learnt_mbps(pair), 0);
}

TEST(Rate, EndsWithinTwoSecondsOfAMendOnTheLongestLinks) {
  std::ptrdiff_t lost = 0;
  for (Duration dip = 8s; dip < 11s; dip += 500ms) {
    TwoEnds pair;
    pair.set_both({.delay = 300ms, .queue = 50ms});
    settle(pair);
    pair.ends[0].fibre.mbps = 2;
    play(pair, {{30}}, dip);
    pair.ends[0].fibre.mbps = 0;
    const Instant mended = pair.now;
    play(pair, {{30}}, 5s);
    lost += lost_since(pair, mended + 2s);
  }
  EXPECT_EQ(lost, 0);
}

// A known issue. Each trial waits for the queue, and sixteen workers' reports and polls take a fifth.
TEST(Rate, StillIsFoundLateOnASlowLongLinkWithADeepQueue) {
  double least_mbps = 1;
  for (std::uint64_t seed = 1; seed <= 60 && least_mbps > 0.7; ++seed) {
    TwoEnds pair(seed, {16, 16});
    pair.set_both({.delay = 300ms, .mbps = 1, .queue = 1s});
    settle(pair);
    play(pair, {{2}}, 5s);
    const Instant steady = pair.now;
    play(pair, {{2}}, 10s);
    least_mbps = std::min(least_mbps, mbps_in_time(pair, steady));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(least_mbps, 0.7), "least_mbps");
}

TEST(Rate, ABurstThatTakesSecondsToCrossWithdrawsNoLink) {
  TwoEnds pair;
  pair.set_both({.delay = 20ms, .mbps = 5, .queue = 5s});
  settle(pair);
  for (int packet = 0; packet < 2000; ++packet) pair.send(1400);
  play(pair, {{1}}, 7s);
  for (const TwoEnds::End& end : pair.ends) {
    for (const auto& [when, verdict] : end.verdicts) EXPECT_NE(verdict.liveness, Liveness::kDead);
  }
  const Instant drained = pair.now;
  play(pair, {{1}}, 1s);
  EXPECT_EQ(lost_since(pair, drained), 0);
}

TEST(Rate, AQueueThatFillsBothWaysIsNotTakenForAWaveringDelay) {
  for (const auto& [mbps, queue] : {std::pair{3.0, 1000ms}, {10.0, 300ms}}) {
    for (std::uint64_t seed = 1; seed <= 16; ++seed) {
      TwoEnds pair(seed);
      pair.set_both({.delay = 50ms, .mbps = mbps, .queue = queue});
      settle(pair);
      const Instant begun = pair.now;
      play(pair, {{2 * mbps, 1200}, {.mbps = 2 * mbps, .size = 1200, .from = 1}}, 6s);
      pair.run_for(1s);
      std::array<std::array<double, 7>, 2> in_time{};
      for (const TwoEnds::Packet& packet : pair.packets)
        in_time.at(packet.from).at((packet.sent - begun) / 1s) += packet.arrivals > 0 && packet.delay <= 1s;
      for (const auto& by_second : in_time)
        EXPECT_GT(std::ranges::min(std::span(by_second).subspan(2, 4)), 100 * mbps / 5) << seed;
    }
  }
}

TEST(Rate, NoQueueIsAwaitedWhileBeatsPass) {
  TwoEnds pair;
  settle(pair);
  const std::vector<Flow> both_ways{{1}, {.mbps = 1, .from = 1}};
  play(pair, both_ways, 1s);
  TwoEnds::End& end = pair.ends[0];
  end.fibre.filters_out = [](ByteView, std::uint8_t tos) { return tos == 0; };
  play(pair, both_ways, 3300ms, [&] { end.terms.session->shared->beat_heard = pair.now; });
  EXPECT_EQ(end.verdict().liveness, Liveness::kDead);
}

TEST(Rate, TheBacklogOfAMendedLinkDoesNotOverflowAShortQueueAgainAndAgain) {
  for (Duration before = 2s; before < 2100ms; before += 20ms) {
    TwoEnds pair;
    pair.set_both({.delay = 200ms, .mbps = 20, .queue = 6ms});
    settle(pair);
    const std::vector<Flow> flows{{.mbps = 12, .clump = 4}};
    play(pair, flows, before);
    pair.ends[0].fibre.mbps = 2;
    play(pair, flows, 3s);
    pair.ends[0].fibre.mbps = 20;
    const Instant mended = pair.now;
    play(pair, flows, 5s);
    EXPECT_EQ(lost_since(pair, mended + 2s), 0) << before / 1ms;
  }
}

// One would keep the answers to the far end waiting for 24 ms.
TEST(Rate, AFirstBurstDoesNotSilenceASlowJumboLink) {
  TwoEnds pair(1, {1, 1}, kCapabilities, 8972);
  pair.set_both({.mbps = 3, .queue = 100ms});
  pair.run_for(1s);
  pair.ends[0].paused_until = pair.now + 100us;
  for (int packet = 0; packet < 14; ++packet) pair.send(1400);
  for (int packet = 0; packet < 100; ++packet) {
    pair.send(100, 0, 1);
    pair.run_for(1ms);
  }
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Rate, ASlowLinkSendsNoJumboDatagrams) {
  TwoEnds pair(1, {1, 1}, kCapabilities, 8972);
  pair.set_both({.mbps = 2, .queue = 20ms});
  settle(pair);
  play(pair, {{3}}, 3s);
  const Instant steady = pair.now;
  play(pair, {{3}, {0.04, 200, kVoiceTos}}, 5s);
  pair.run_for(1s);
  // One of them would take 36 ms.
  EXPECT_LT(pair.delay_quantile(0.9, steady, kVoiceTos), 30ms);
}

TEST(Rate, LittleIsInFlightWhenAFullLinkShrinksBehindABottomlessQueue) {
  for (const Duration delay : {5ms, 50ms}) {
    TwoEnds pair;
    pair.set_both({.delay = delay, .mbps = 20, .queue = 1h});
    settle(pair);
    play(pair, {{30}}, 4s);
    Fibre& fibre = pair.ends[0].fibre;
    fibre.mbps = 4;
    play(pair, {{30}}, 4s);
    Duration longest{};
    play(pair, {{30}}, 4s, [&] { longest = std::max(longest, fibre.free_at - pair.now); });
    EXPECT_LT(longest, 50ms) << delay / 1ms;
  }
}

std::ptrdiff_t lost_on_stalling_hosts(Duration queue, std::uint64_t seed) {
  TwoEnds pair(seed);
  pair.set_both({.delay = 10ms, .mbps = 10, .queue = queue});
  tell_capacity(pair.ends[0], 10);
  settle(pair);
  stall_hosts(pair, 5, 60ms);
  play(pair, {{8.5}}, 15s);
  return lost_since(pair, {});
}

TEST(Rate, LeavesRoomOnHostsThatKeepStalling) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) EXPECT_EQ(lost_on_stalling_hosts(50ms, seed), 0) << seed;
}

// A known issue. While its sender stands still, a link carries only what the underlay has queued.
TEST(Rate, StillLeavesTooLittleRoomOnStallingHostsWithNoQueue) {
  std::ptrdiff_t lost = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) lost += lost_on_stalling_hosts(10ms, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

TEST(Rate, AClassThatBeginsToOverrunItsPolicerGetsNoLinkGraded) {
  int graded = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 5ms, .mbps = 20});
    pair.ends[0].fibre.class_mbps[raw(TrafficClass::kExpedited)] = 1;
    tell_capacity(pair.ends[0], 20);
    play(pair, {{13}}, 1s);
    play(pair, {{13}, {.mbps = 3, .tos = kVoiceTos}}, 3s);
    graded += pair.was_ever_costed_out();
  }
  EXPECT_EQ(graded, 0);
}

// Whether rule B6 is told that packets wait, while the underlay limits this class alone.
bool reports_limit_on(TrafficClass limited) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(limited)] = 2;
  settle(pair);
  play(pair, {{.mbps = 12, .tos = kVoiceTos}, {.mbps = 4, .tos = outer_tos(limited)}}, 4s);
  return pair.ends[0].gauge(LinkGauge::kPacedBytes) + pair.ends[0].gauge(LinkGauge::kClassPacedBytes) > 0;
}

TEST(Rate, ReportsALimitOnTheDefaultClass) { EXPECT_TRUE(reports_limit_on(TrafficClass::kDefault)); }

// Such a pace gets the link left as shrunk (rule B6).
TEST(Rate, AFullLinkIsNoLimitOnItsOnlyBusyClass) {
  bool has_class_pace = false;
  for (std::uint64_t seed = 1; seed <= 40 && !has_class_pace; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.mbps = 4, .queue = 50ms});
    settle(pair);
    play(pair, {{2}}, 2s);
    play(pair, {{.mbps = 6, .tos = outer_tos(TrafficClass::kAssured)}}, 5s,
         [&] { has_class_pace |= pair.ends[0].gauge(LinkGauge::kClassPacedBytes) > 0; });
  }
  EXPECT_FALSE(has_class_pace);
}

TEST(Rate, ReportsALimitOnTheLowerEffortClass) { EXPECT_TRUE(reports_limit_on(TrafficClass::kLowerEffort)); }

struct Bottleneck {
  const char* name;
  Fibre fibre;
  double overload = 2;
  unsigned workers = 1;
  bool is_full_both_ways = false;
  double stalls_per_second = 0;  // Of each host.
};

std::ostream& operator<<(std::ostream& out, const Bottleneck& link) { return out << link.name; }

class TrueRate : public testing::TestWithParam<Bottleneck> {};

void expect_rate_kept(const Bottleneck& link, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  TwoEnds pair(seed, {link.workers, link.workers});
  pair.set_both(link.fibre);
  settle(pair);
  stall_hosts(pair, link.stalls_per_second, 60ms);
  std::vector<Flow> flows{{link.overload * link.fibre.mbps}};
  if (link.is_full_both_ways) flows.push_back({.mbps = flows[0].mbps, .from = 1});
  play(pair, flows, 5s);
  const Instant steady = pair.now;
  const std::size_t offered = pair.ends[0].fibre.bytes_offered;
  constexpr int kSeconds = 15;
  play(pair, flows, kSeconds * 1s);
  EXPECT_NEAR(learnt_mbps(pair), link.fibre.mbps, link.fibre.mbps / 4);
  EXPECT_LT(static_cast<double>(pair.ends[0].fibre.bytes_offered - offered) * 8e-6 / kSeconds,
            1.1 * link.fibre.mbps);
  EXPECT_GT(mbps_in_time(pair, steady), 0.7 * link.fibre.mbps);
  for (const auto& [time, verdict] : pair.ends[0].verdicts) {
    EXPECT_NE(verdict.liveness, Liveness::kDead);
    EXPECT_EQ(verdict.loss_grade, 0U);
  }
}

TEST_P(TrueRate, IsKeptUnderOverload) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) expect_rate_kept(GetParam(), seed);
}

INSTANTIATE_TEST_SUITE_P(
    Link, TrueRate,
    testing::Values(
        Bottleneck{"DeepQueue", {.delay = 25ms, .mbps = 10, .queue = 1200ms, .keeps_bursts = true}, 4},
        Bottleneck{.name = "DeepQueueAndStallingHosts",
                   .fibre = {.delay = 25ms, .mbps = 10, .queue = 1200ms, .keeps_bursts = true},
                   .overload = 4,
                   .stalls_per_second = 2},
        Bottleneck{"SlowShaper", {.delay = 0ms, .mbps = 1, .queue = 115ms, .bucket_bytes = 8192}},
        Bottleneck{"SlowShaperFlooded", {.delay = 0ms, .mbps = 1, .queue = 115ms, .bucket_bytes = 8192}, 14},
        Bottleneck{"Policer", {.delay = 10ms, .mbps = 5, .queue = 0ms, .bucket_bytes = 64'000}},
        Bottleneck{"SlightlyOverAPolicer",
                   {.delay = 100us, .mbps = 10, .queue = 600us, .bucket_bytes = 64'000},
                   1.1},
        Bottleneck{"LongAndShallow", {.delay = 100ms, .mbps = 5, .queue = 10ms}},
        Bottleneck{"Flooded", {.delay = 50ms, .mbps = 5, .queue = 50ms}, 5},
        Bottleneck{"ManyWorkers", {.delay = 5ms, .mbps = 10, .queue = 50ms}, 2, 16},
        Bottleneck{"BothWays", {.delay = 5ms, .mbps = 5, .queue = 100ms}, 2, 1, true},
        Bottleneck{"BothWaysSlowAndDeep", {.delay = 20ms, .mbps = 2, .queue = 500ms}, 2, 4, true}),
    [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace plantain
