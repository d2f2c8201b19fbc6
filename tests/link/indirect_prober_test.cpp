// A quiet link is proved cut by an alternate path, and nothing else is (rule L11).
#include "core/link/health/indirect_prober.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

Instant first_proof(const TwoEnds& link) {
  Instant first = kNever;
  for (const TwoEnds::End& end : link.ends) {
    for (const auto& [at, verdict] : end.verdicts) {
      if (verdict.finding == Finding::kCut) first = std::min(first, at);
    }
  }
  return first;
}

void warm_up(TwoEnds& link, Duration detour = 3ms) {
  link.detour = detour;
  link.offer(10, 500ms);
}

Duration time_to_prove(TwoEnds& link, std::array<bool, 2> cut) {
  const Instant start = link.now;
  for (const int end : {0, 1}) link.ends[end].fibre.is_cut = cut[end];
  link.offer(10, 400ms);
  return first_proof(link) == kNever ? Duration::max() : first_proof(link) - start;
}

TEST(IndirectProber, ProvesACutInTheQuietTimeAndOneTripRound) {
  for (const unsigned workers : {1U, 4U}) {
    TwoEnds link(1, {workers, 5 - workers});
    warm_up(link);
    EXPECT_LT(time_to_prove(link, {true, true}), 16ms);
  }
}

TEST(IndirectProber, ProvesACutOfEitherDirectionAlone) {
  for (const bool is_forward : {true, false}) {
    TwoEnds link;
    warm_up(link);
    EXPECT_LT(time_to_prove(link, {is_forward, !is_forward}), 36ms);
  }
}

TEST(IndirectProber, OneLongTripRoundBringsBackWhatWasInFlight) {
  TwoEnds link;
  warm_up(link, 12ms);
  link.is_only_way = false;
  link.set_both({.is_cut = true});
  link.offer(10, 5ms);
  link.run_for(35ms);
  for (const TwoEnds::Packet& packet : link.packets) EXPECT_EQ(packet.arrivals + packet.taken_back, 1);
}

TEST(IndirectProber, AStallWhoseReplyIsLostDeliversEverythingOnce) {
  TwoEnds link;
  warm_up(link, 12ms);
  link.set_both({.stalled_until = link.now + 30ms});
  link.offer(10, 100ms, 1200, 0, [&] {
    if (link.ends[0].count(LinkEvent::kIndirectProbes) > 0) link.detour.reset();
  });
  link.run_for(20ms);
  for (const TwoEnds::Packet& packet : link.packets) EXPECT_EQ(packet.arrivals, 1);
  EXPECT_LT(link.delay_quantile(1), 40ms);
}

TEST(IndirectProber, EndsThatBothAskNeedOnlyHalfTheTripRound) {
  TwoEnds link;
  link.detour = 20ms;
  const auto send_back = [&] { link.send(100, 0, 1); };
  link.offer(10, 500ms, 1200, 0, send_back);
  const Instant start = link.now;
  link.set_both({.is_cut = true});
  link.offer(10, 100ms, 1200, 0, send_back);
  EXPECT_LT(first_proof(link), start + 35ms);
}

TEST(IndirectProber, ALinkThatIsBusyBothWaysIsAskedAboutBeforeItIsQuiet) {
  TwoEnds link;
  link.detour = 3ms;
  const auto send_back = [&] { link.send(100, 0, 1); };
  link.offer(100, 300ms, 1200, 0, send_back);
  const Instant start = link.now;
  link.set_both({.is_cut = true});
  link.offer(100, 20ms, 1200, 0, send_back);
  EXPECT_LT(first_proof(link), start + 10ms);
}

TEST(IndirectProber, EndsThatBothAskTakeBackInOneShortTrip) {
  TwoEnds link;
  link.detour = 3ms;
  link.is_only_way = false;
  link.offer(100, 300ms, 1200, 0, [&] { link.send(100, 0, 1); });
  link.set_both({.is_cut = true});
  link.run_for(10ms);
  for (const TwoEnds::Packet& packet : link.packets) EXPECT_EQ(packet.arrivals + packet.taken_back, 1);
}

TEST(IndirectProber, AHostsStallsHardlyDelayTheNextProof) {
  TwoEnds link;
  warm_up(link);
  for (int count = 0; count < 2; ++count) {
    link.ends[1].paused_until = link.now + 19ms;
    link.offer(10, 50ms);
  }
  const Duration time = time_to_prove(link, {true, true});
  EXPECT_LT(time, 24ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(time, 18ms), "time");
}

TEST(IndirectProber, TheProofEndsWithTheCut) {
  TwoEnds link;
  warm_up(link);
  time_to_prove(link, {true, true});
  EXPECT_EQ(link.ends[0].verdict().finding, Finding::kCut);
  link.set_both({});
  link.run_for(30ms);
  for (const TwoEnds::End& end : link.ends) EXPECT_EQ(end.verdict().finding, Finding::kNone);
}

TEST(IndirectProber, AsksAboutAnIdleLinkOnlyWhenToldToCheckIt) {
  TwoEnds link;
  warm_up(link);
  link.run_for(500ms);
  link.set_both({.is_cut = true});
  link.run_for(250ms);
  EXPECT_EQ(link.ends[0].count(LinkEvent::kIndirectProbes), 0);
  link.ends[0].link().check();
  link.ends[0].due[0] = link.now;
  link.run_for(10ms);
  EXPECT_NE(first_proof(link), kNever);
}

TEST(IndirectProber, WaitsOutTheSilenceThatTheOperatorAllows) {
  TwoEnds link;
  for (TwoEnds::End& end : link.ends) {
    end.terms.silence.suspect = 200ms;
    end.install();
  }
  warm_up(link);
  EXPECT_GE(time_to_prove(link, {true, true}), 200ms);
}

// The alternate path is the quicker, so the indirect reply of a neighbour that wakes comes before its
// answers.
TEST(IndirectProber, StallingHostsProveNothingAndAreSeldomAsked) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TwoEnds link(seed, {1, 2});
    warm_up(link, 200us);
    for (TwoEnds::End& end : link.ends) {
      end.stalls_per_second = 20;
      end.longest_stall = 30ms;
    }
    link.offer(10, 5s);
    EXPECT_EQ(first_proof(link), kNever) << seed;
    EXPECT_GT(link.ends[0].count(LinkEvent::kIndirectProbes), 0) << seed;
    EXPECT_LT(link.ends[0].count(LinkEvent::kIndirectProbes), 50) << seed;
  }
}

TEST(IndirectProber, ALinkThatIsFullLossyOrReorderingIsNotTakenForCut) {
  const std::array<Fibre, 6> fibres{{{.mbps = 1},
                                     {.mbps = 8, .queue = 300ms},
                                     {.loss = 0.05},
                                     {.loss = 0.3},
                                     {.reorder = 0.3, .reordered_by = 30ms},
                                     {.reorder = 0.5, .duplicate = 0.2}}};
  for (std::size_t kind = 0; kind < fibres.size(); ++kind) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      TwoEnds link(seed);
      warm_up(link, 1ms);
      link.set_both(fibres[kind]);
      link.offer(20, 2s);
      EXPECT_EQ(first_proof(link), kNever) << "kind " << kind << ", seed " << seed;
    }
  }
}

TEST(IndirectProber, ADeadNeighbourIsAskedFiveTimes) {
  TwoEnds link;
  warm_up(link);
  link.ends[1].paused_until = kNever;
  link.offer(10, 700ms);
  EXPECT_EQ(link.ends[0].count(LinkEvent::kIndirectProbes), 5);
  EXPECT_EQ(first_proof(link), kNever);
}

TEST(IndirectProber, ANeighbourThatIsOftenLateIsLostLater) {
  for (const int times_late : {0, 1}) {
    IndirectProber prober;
    Instant now{1h};
    prober.note_traffic(now - 1s);
    for (int count = 0; count <= times_late; ++count) {
      prober.note_heard(now + 1ms);
      prober.note_traffic(now += 100ms);
      prober.note_turned_back(prober
                                  .take_probe(
                                      now - 10ms, [] { return 1; }, now)
                                  .value()
                                  .stamp);
    }
    EXPECT_EQ(prober.finding(now + 25ms) == Finding::kLostByOthers, times_late == 0);
    EXPECT_EQ(prober.finding(now + 60ms), Finding::kLostByOthers);
  }
}

TEST(IndirectProber, WhatAnswersAnEarlierCaseOrNoProbeProvesNothing) {
  IndirectProber prober;
  const auto ask = [&](Instant now) {
    prober.note_traffic(now);
    return prober
        .take_probe(
            now - 10ms, [] { return 1; }, now)
        .value()
        .stamp;
  };
  const Instant start{1h};
  const std::uint64_t old = ask(start);
  prober.note_heard(start + 1ms);
  const std::uint64_t fresh = ask(start + 1s);
  for (const std::uint64_t stamp : {old, fresh + 1}) {
    prober.hear({stamp, true}, 0ms, start + 2s);
    prober.note_turned_back(stamp);
  }
  EXPECT_EQ(prober.finding(start + 3s), Finding::kNone);
  // After the needless case it takes two.
  prober.hear({fresh, true}, 0ms, start + 2s);
  EXPECT_EQ(prober.finding(start + 3s), Finding::kNone);
  prober.hear({fresh, true}, 0ms, start + 2001ms);
  EXPECT_EQ(prober.finding(start + 3s), Finding::kCut);
}

}  // namespace
}  // namespace plantain
