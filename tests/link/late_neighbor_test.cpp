// Rule L9: a neighbour that states lateness is sent few messages.
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

constexpr Duration kLateness = 200ms;

struct LateNeighbor : testing::Test {
  LateNeighbor() { settle(pair); }

  void state(Duration lateness) {
    sender.terms.silence.lateness = sender.terms.neighbor_lateness = lateness;
    sender.install();
  }
  std::size_t sends_in_a_second(double mbps, std::uint8_t tos = 0) {
    const std::size_t before = sender.fibre.sends;
    pair.offer(mbps, 1s, 1200, tos);
    return sender.fibre.sends - before;
  }

  TwoEnds pair;
  TwoEnds::End& sender = pair.ends[0];
};

TEST_F(LateNeighbor, GetsRunsOfPacketsThatWaitAnEighthOfItsLateness) {
  const std::size_t usual = sends_in_a_second(3);
  state(kLateness);
  const Instant from = pair.now;
  EXPECT_LT(sends_in_a_second(3), usual / 4);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(from), 1);
  EXPECT_LE(pair.delay_quantile(1, from), sender.fibre.delay + kLateness / 8 + 1ms);
  state({});
  EXPECT_GT(sends_in_a_second(3), usual * 3 / 4);
}

TEST_F(LateNeighbor, IsNotPolledWhileDataAwaitsItsAnswer) {
  state(800ms);
  pair.ends[1].paused_until = pair.now + 600ms;
  pair.offer(3, 100ms);
  const std::size_t before = sender.count(LinkEvent::kReportsSent);
  pair.offer(3, 500ms);
  EXPECT_EQ(sender.count(LinkEvent::kReportsSent), before);
}

TEST_F(LateNeighbor, GetsVoiceAtOnce) {
  const std::uint8_t voice = outer_tos(TrafficClass::kExpedited);
  state(kLateness);
  const Instant from = pair.now;
  sends_in_a_second(3, voice);
  pair.run_for(1s);
  EXPECT_LE(pair.delay_quantile(1, from, voice), sender.fibre.delay + 1ms);
}

TEST_F(LateNeighbor, LosesNoneOfAStatedCapacity) {
  sender.terms.capacity = 10e6 / 8;
  state(kLateness);
  const Instant from = pair.now;
  pair.offer(8, 3s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(from), 1);
}

TEST_F(LateNeighbor, IsProbedOnlyOnceItIsOnTime) {
  sender.terms.probe = {50e6 / 8, 1e6 / 8, 320ms};
  state(kLateness);
  const std::size_t before = sender.fibre.bytes_offered;
  pair.run_for(2s);
  EXPECT_LT(sender.fibre.bytes_offered - before, 10'000U);
  state({});
  pair.run_for(2s);
  EXPECT_GT(sender.count(LinkEvent::kProbesPassed), 0U);
}

}  // namespace
}  // namespace plantain
