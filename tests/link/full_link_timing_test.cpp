// Rules L5 to L7: how soon a full link's rate and faults are known, and how soon its drops end.
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

TEST(FullLinkTiming, ASurgeIntoAQueueTeachesTheRateInTimeForPrices) {
  for (const Duration queue : {50ms, 200ms, 1000ms}) {
    TwoEnds pair;
    pair.set_both({.delay = 10ms, .mbps = 5, .queue = queue});
    settle(pair);
    play(pair, {{8}}, 800ms);
    EXPECT_NEAR(pair.ends[0].links.stats(kPort)->rate(0) * 8e-6, 5, 0.3) << queue / 1ms;
  }
}

TEST(FullLinkTiming, AQueueThatDrainsOfItselfDropsNothing) {
  for (const double mbps : {1, 2}) {
    TwoEnds pair;
    pair.set_both({.delay = 2ms, .mbps = mbps, .queue = 50ms});
    tell_capacity(pair.ends[0], mbps);
    settle(pair);
    play(pair, {{1.15 * mbps}}, 1200ms);
    const Instant relieved = pair.now;
    play(pair, {{0.8 * mbps}}, 3s);
    EXPECT_EQ(lost_since(pair, relieved + 250ms), 0) << mbps;
  }
}

TEST(FullLinkTiming, ADroppedClassIsFoundAsSoonAsOnALinkWithRoom) {
  TwoEnds pair;
  pair.set_both({.delay = 2ms, .mbps = 20, .queue = 50ms});
  settle(pair);
  const std::vector<Flow> flows{{30}, {0.08, 200, kVoiceTos}};
  play(pair, flows, 3s);
  ASSERT_TRUE(pair.ends[0].verdicts.empty());
  pair.ends[0].fibre.filters_out = [](ByteView, std::uint8_t tos) { return tos == kVoiceTos; };
  play(pair, flows, 700ms);
  EXPECT_EQ(pair.ends[0].verdict().loss_grade, kWorstLossGrade);
}

TEST(FullLinkTiming, VoiceSeldomMeetsTheQueueThatTestsTheRate) {
  TwoEnds pair;
  pair.set_both({.delay = 25ms, .mbps = 50, .queue = 100ms});
  settle(pair);
  const std::vector<Flow> flows{{70}, {0.2, 200, kVoiceTos}};
  play(pair, flows, 3s);
  const Instant steady = pair.now;
  play(pair, flows, 5s);
  pair.run_for(1s);
  EXPECT_LT(pair.delay_quantile(0.7, steady, kVoiceTos), 26500us);
}

TEST(FullLinkTiming, ProvesTheRateBehindAFloodedPolicerOnTheLongestLink) {
  TwoEnds pair;
  pair.set_both({.delay = 300ms, .mbps = 50, .queue = 0ms, .bucket_bytes = 1'250'000});
  settle(pair);
  play(pair, {{200}}, 10s);
  const double learnt_mbps = pair.ends[0].links.stats(kPort)->rate(0) * 8e-6;
  EXPECT_NEAR(learnt_mbps, 50, 5);
}

}  // namespace
}  // namespace plantain
