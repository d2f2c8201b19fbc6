// Rule B6: a probe tells whether a link has room, and takes none that traffic needs.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

constexpr PortNumber kProbedPort{2};
constexpr double kProbeMbps = 11;
constexpr ProbeOrder kOrder{kProbeMbps * 1e6 / 8, 1e6 / 8, 320ms};

// It shares the first link's fibre.
void add_probed_link(TwoEnds& pair, const ProbeOrder& probe) {
  for (const int index : {0, 1}) {
    TwoEnds::End& end = pair.ends[index];
    const auto session = std::make_shared<LinkSession>(*end.terms.session);
    session->port = session->neighbor_port = kProbedPort;
    session->shared = std::make_shared<LinkSession::Shared>();
    const LinkTerms probed{.session = session, .can_send = true, .probe = index == 0 ? probe : ProbeOrder{}};
    for (Links& worker : end.workers) worker.install(RouterId(index + 1), {{}, end.terms, probed});
  }
}

std::ptrdiff_t lost_beside_probes(const Fibre& uplink, double mbps, unsigned workers, std::uint64_t seed = 1,
                                  const ProbeOrder& probe = kOrder) {
  TwoEnds pair(seed, {workers, workers});
  pair.set_both(uplink);
  settle(pair);
  play(pair, {{mbps}}, 1s);
  add_probed_link(pair, probe);
  const Instant begun = pair.now;
  play(pair, {{mbps}}, 10s);
  return lost_since(pair, begun);
}

void order(TwoEnds& pair, const ProbeOrder& probe) {
  pair.ends[0].terms.probe = probe;
  pair.ends[0].install();
}

std::uint64_t passes(const TwoEnds& pair) { return pair.ends[0].count(LinkEvent::kProbesPassed); }

TEST(RateProbe, PassesOnASlowJumboLinkWithAShortQueue) {
  TwoEnds pair(1, {1, 1}, kCapabilities, 8972);
  pair.set_both({.mbps = 4, .queue = 10ms});
  settle(pair);
  order(pair, {3.7e6 / 8, 3e6 / 8, 320ms});
  play(pair, {}, 2s);
  EXPECT_GT(passes(pair), 0U);
}

TEST(RateProbe, MustPassInTheLowerEffortClassTooIfTheLinksPaceSqueezedThat) {
  for (const double class_mbps : {1, 3}) {
    TwoEnds pair;
    pair.set_both({.mbps = 7, .queue = 20ms});
    settle(pair);
    play(pair, {{5}, {.mbps = 2, .tos = outer_tos(TrafficClass::kLowerEffort)}}, 3s);
    play(pair, {}, 1s);
    pair.set_both({});
    pair.ends[0].fibre.class_mbps[raw(TrafficClass::kLowerEffort)] = class_mbps;
    order(pair, kOrder);
    play(pair, {}, 3s);
    EXPECT_EQ(passes(pair) > 0, class_mbps == 3);
    EXPECT_EQ(pair.ends[0].count(LinkEvent::kProbesFailed) > 0, class_mbps == 1);
  }
}

TEST(RateProbe, MustDoSoWhicheverWorkerHadThatClass) {
  for (const unsigned worker : {0, 2}) {
    for (const double class_mbps : {1, 3}) {
      TwoEnds pair(1, {4, 4});
      pair.set_both({.mbps = 7, .queue = 20ms});
      settle(pair);
      play(pair, {{5}, {.mbps = 2, .tos = outer_tos(TrafficClass::kLowerEffort), .worker = worker}}, 3s);
      play(pair, {}, 1s);
      pair.set_both({});
      pair.ends[0].fibre.class_mbps[raw(TrafficClass::kLowerEffort)] = class_mbps;
      order(pair, kOrder);
      play(pair, {}, 3s);
      EXPECT_EQ(passes(pair) > 0, class_mbps == 3) << worker;
    }
  }
}

TEST(RateProbe, MustPassInAHeavierClassThatHadTheLinkToItself) {
  for (const TrafficClass limited : {TrafficClass::kExpedited, TrafficClass::kAssured}) {
    TwoEnds pair;
    double& limit = pair.ends[0].fibre.class_mbps[raw(limited)];
    limit = 3;
    settle(pair);
    play(pair, {{.mbps = 6, .tos = outer_tos(limited)}}, 1s);
    play(pair, {}, 1s);
    order(pair, kOrder);
    play(pair, {}, 3s);
    EXPECT_EQ(passes(pair), 0U);
    limit = 0;
    play(pair, {}, 3s);
    EXPECT_GT(passes(pair), 0U);
  }
}

TEST(RateProbe, ASurgeOfVoiceIntoItsLastingLimitKeepsNoLinkOutForGood) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kExpedited)] = 3;
  settle(pair);
  play(pair, {{.mbps = 6, .tos = kVoiceTos}}, 1s);
  play(pair, {}, 1s);
  order(pair, kOrder);
  pair.run_for(8s);
  EXPECT_GT(passes(pair), 0U);
}

// A known issue, and the other side of the test above: a link that is out cannot tell the two apart.
TEST(RateProbe, StillPassesAfterFiveSecondsThoughALimitOnVoiceStands) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kExpedited)] = 3;
  settle(pair);
  play(pair, {{.mbps = 6, .tos = kVoiceTos}}, 3s);
  order(pair, kOrder);
  pair.run_for(3s);
  EXPECT_EQ(passes(pair), 0U);
  pair.run_for(7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(passes(pair), 0U), "passes");
}

TEST(RateProbe, LeavesASharedUplinkToTrafficThatFits) {
  for (const unsigned workers : {1, 4}) {
    for (const Duration queue : {5ms, 50ms, 500ms}) {
      EXPECT_EQ(lost_beside_probes({.mbps = 6, .queue = queue}, 4, workers), 0) << queue / 1ms;
      EXPECT_EQ(lost_beside_probes({.delay = 25ms, .mbps = 12, .queue = queue}, 8, workers), 0)
          << queue / 1ms;
    }
    for (const Duration queue : {50ms, 500ms})
      EXPECT_EQ(lost_beside_probes({.delay = 80ms, .mbps = 6, .queue = queue}, 5, workers), 0) << queue / 1ms;
  }
}

// Of 39,000 packets. With their headers they fill the uplink to 93%. At 95% it loses some with no probe.
std::ptrdiff_t lost_on_uplinks_with_no_queue(std::uint64_t seed, const ProbeOrder& probe = kOrder) {
  std::ptrdiff_t lost = 0;
  for (const Duration delay : {40ms, 80ms, 150ms}) {
    for (const unsigned workers : {1, 4})
      lost += lost_beside_probes({.delay = delay, .mbps = 6, .queue = 5ms}, 5.2, workers, seed, probe);
  }
  return lost;
}

TEST(RateProbe, CostsNextToNothingOnANearlyFullUplinkWithNoQueue) {
  EXPECT_EQ(lost_beside_probes({.delay = 80ms, .mbps = 6, .queue = 5ms}, 5, 4), 0);
  EXPECT_EQ(lost_on_uplinks_with_no_queue(1), 0);
  std::ptrdiff_t lost = 0;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) lost += lost_on_uplinks_with_no_queue(seed);
  EXPECT_LE(lost, 20);
}

// A known issue, for every other seed.
TEST(RateProbe, StillCostsPacketsOnAFullUplinkWithNoQueue) {
  std::uint64_t seed = 1;
  std::ptrdiff_t lost = lost_on_uplinks_with_no_queue(seed);
  while (lost == 0 && seed < 40) lost = lost_on_uplinks_with_no_queue(++seed);
  EXPECT_EQ(lost_on_uplinks_with_no_queue(seed, {}), 0);
  EXPECT_LT(lost, 39);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

TEST(RateProbe, FailsUntilTheLinkIsMendedAndNeverCostsItOut) {
  for (const Duration delay : {1ms, 40ms}) {
    for (const Duration queue : {5ms, 50ms, 2000ms}) {
      for (const double mbps : {1.0, 4.0, 8.5}) {
        SCOPED_TRACE(::testing::Message() << delay / 1ms << " ms, " << queue / 1ms << " ms, " << mbps);
        TwoEnds pair(1, {2, 2});
        pair.set_both({.delay = delay, .mbps = mbps, .queue = queue});
        settle(pair);
        order(pair, kOrder);
        pair.run_for(5s);
        EXPECT_EQ(passes(pair), 0);
        pair.ends[0].fibre.mbps = kProbeMbps;
        pair.run_for(2200ms);
        EXPECT_GT(passes(pair), 0);
        EXPECT_FALSE(pair.was_ever_costed_out());
      }
    }
  }
}

TEST(RateProbe, TellsRoomFromNoneOnALinkThatReorders) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    for (const Duration jitter : {3ms, 10ms, 20ms}) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << ", " << jitter / 1ms << " ms");
      TwoEnds pair(seed);
      pair.set_both({.delay = 5ms, .reorder = 1, .reordered_by = jitter, .mbps = 4, .queue = 50ms});
      settle(pair);
      order(pair, kOrder);
      pair.run_for(3s);
      EXPECT_EQ(passes(pair), 0);
      pair.ends[0].fibre.mbps = 20;
      pair.run_for(3s);
      EXPECT_GT(passes(pair), 0);
    }
  }
}

TEST(RateProbe, LeavesALinkWithoutRoomMostlyIdle) {
  TwoEnds pair;
  pair.set_both({.mbps = 4, .queue = 50ms});
  settle(pair);
  order(pair, kOrder);
  pair.run_for(10s);
  EXPECT_LT(static_cast<double>(pair.ends[0].fibre.bytes_offered), 0.05 * kOrder.rate * 10);
}

TEST(RateProbe, PassesOnHostsThatStall) {
  TwoEnds pair;
  pair.set_both({.mbps = 20, .queue = 50ms});
  settle(pair);
  stall_hosts(pair, 2, 30ms);
  order(pair, kOrder);
  pair.run_for(10s);
  EXPECT_GT(passes(pair), 3);
}

TEST(RateProbe, MeetsTheLimitOfAClass) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kExpedited)] = 2;
  settle(pair);
  play(pair, {{8}, {.mbps = 6, .tos = kVoiceTos}}, 4s);
  order(pair, {6e6 / 8, 0, kOrder.length, true});
  pair.run_for(20s);
  EXPECT_EQ(passes(pair), 0);
  pair.ends[0].fibre.class_mbps = {};
  pair.run_for(2200ms);
  EXPECT_GT(passes(pair), 0);
}

TEST(RateProbe, MeetsTheLimitOfAClassWhosePaceHasBeenLifted) {
  TwoEnds pair;
  pair.ends[0].fibre.class_mbps[raw(TrafficClass::kLowerEffort)] = 2;
  settle(pair);
  play(pair, {{12}, {.mbps = 4, .tos = outer_tos(TrafficClass::kLowerEffort)}}, 4s);
  play(pair, {}, 1s);
  SharedRates(*pair.ends[0].terms.session)->lift_pace();
  order(pair, {3e6 / 8, 0, kOrder.length, true});
  pair.run_for(20s);
  EXPECT_EQ(passes(pair), 0);
  pair.ends[0].fibre.class_mbps = {};
  pair.run_for(2200ms);
  EXPECT_GT(passes(pair), 0);
}

TEST(RateProbe, AComparisonPassesOnlyIfTheLimitIsTheClassesOwn) {
  for (const bool is_own : {true, false}) {
    TwoEnds pair;
    pair.ends[0].fibre.class_mbps[raw(TrafficClass::kExpedited)] = 2;
    settle(pair);
    play(pair, {{8}, {.mbps = 6, .tos = kVoiceTos}}, 4s);
    if (!is_own) pair.ends[0].fibre.mbps = 2;
    order(pair, {6e6 / 8, 0, kOrder.length, true, true});
    pair.run_for(5s);
    EXPECT_EQ(passes(pair) > 0, is_own);
  }
}

}  // namespace
}  // namespace plantain
