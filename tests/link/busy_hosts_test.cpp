// A busy host makes a link seem late, full or silent. None of that may cost a packet.
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

TEST(BusyHosts, LatenessThatComesAndGoesIsNoQueue) {
  for (const double mbps : {3, 10, 30}) {
    TwoEnds pair;
    for (int spell = 0; spell < 150; ++spell) {
      pair.ends[0].fibre.delay = 2ms + pair.random.below(4) * 3ms;
      pair.offer(mbps, 30ms + pair.random.below(80) * 1ms);
      ASSERT_EQ(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond), 0U) << mbps;
    }
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(), 1) << mbps;
    EXPECT_LT(pair.delay_quantile(0.99), 25ms) << mbps;
  }
}

TEST(BusyHosts, ANeighborThatRunsInTurnsIsNoFullLink) {
  for (const Duration pause : {60ms, 100ms, 150ms}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      TwoEnds pair(seed);
      pair.set_both({.delay = 100us});
      pair.offer(3, 1s, 1500);
      pair.ends[1].longest_pause = pause;
      pair.offer(3, 8s, 1500);
      pair.run_for(1s);
      EXPECT_EQ(pair.delivered_share(), 1) << pause / 1ms << " ms, seed " << seed;
      EXPECT_LT(pair.delay_quantile(0.99), 2 * pause) << pause / 1ms << " ms, seed " << seed;
    }
  }
}

// The link is too long for a poll to fetch the answer in time.
TEST(BusyHosts, AWorkerAnswersBetweenTwoStalls) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 10ms});
    TwoEnds::End& neighbor = pair.ends[1];
    neighbor.sees_waits = true;
    pair.offer(5, 1s);
    for (int stall = 0; stall < 2; ++stall) {
      neighbor.paused_until = pair.now + 17ms;
      pair.offer(5, 17500us);
    }
    pair.offer(5, 100ms);
    EXPECT_FALSE(pair.was_ever_costed_out()) << "seed " << seed;
  }
}

TEST(BusyHosts, WhatIsOvertakenIsNotLost) {
  for (const double mbps : {0.0, 0.5, 5.0, 100.0}) {
    for (const Duration delay : {0ms, 10ms}) {
      TwoEnds pair;
      pair.set_both({.delay = delay, .reorder = 0.1, .reordered_by = 10ms});
      pair.offer(mbps, 6s);
      pair.run_for(1s);
      EXPECT_FALSE(pair.was_ever_costed_out()) << mbps << " Mbit/s, " << delay / 1ms << " ms";
      for (const TwoEnds::Packet& packet : pair.packets) ASSERT_EQ(packet.arrivals, 1) << mbps;
    }
  }
}

TEST(BusyHosts, AWorkerThatIsAlwaysLateFindsACutAndKeepsToIt) {
  TwoEnds pair;
  pair.offer(5, 1s);
  TwoEnds::End& end = pair.ends[0];
  end.fibre.is_cut = true;
  end.verdicts.clear();
  for (int turn = 0; turn < 40; ++turn) {
    end.paused_until = pair.now + 30ms;
    pair.offer(5, 31ms);
  }
  ASSERT_EQ(end.verdicts.size(), 2U);
  EXPECT_EQ(end.verdicts[0].second.liveness, Liveness::kSilent);
  EXPECT_EQ(end.verdicts[1].second.liveness, Liveness::kDead);
}

TEST(BusyHosts, NeitherEndBlamesTheLinkForAFullSocket) {
  TwoEnds pair;
  pair.offer(5, 1s);
  // Nothing is read for 700 ms at a time. A longer silence is a failure, whatever overflows.
  pair.ends[0].fibre.drops = [&, start = pair.now] { return (pair.now - start) % 720ms < 700ms; };
  for (int turn = 0; turn < 40; ++turn) {
    pair.ends[1].links.note_overflow();
    if (turn == 0) pair.ends[1].link().check();
    pair.offer(5, 100ms);
  }
  EXPECT_FALSE(pair.was_ever_costed_out());

  pair.ends[0].fibre.is_cut = true;
  pair.offer(5, 1900ms);
  EXPECT_EQ(pair.ends[0].verdict().liveness, Liveness::kDead);
}

TEST(BusyHosts, ALongerRouteIsNoQueueHoweverLightTheTraffic) {
  for (const double mbps : {0.7, 0.8, 0.9, 1.0, 1.2}) {
    TwoEnds pair;
    pair.offer(mbps, 1s);
    pair.ends[0].fibre.delay += 37ms;
    pair.offer(mbps, 5s);
    EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond), 0U) << mbps;
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(), 1) << mbps;
  }
}

}  // namespace
}  // namespace plantain
