#include <gmock/gmock.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

// From 4 s to 5 s a quarter of the packets vanish between b and d.
class Capacity : public testing::Test, public ScriptedRun {
 protected:
  Capacity() {
    scenario.capacity = CapacitySettings{.load = 0.7};
    script = [](const PacketPlan& plan, Duration sent) {
      const bool lost = sent >= 4s && sent < 5s && plan.flow % 4 == 0;
      return lost ? Script{.route = "abd", .vanishes = true} : spread(plan);
    };
  }
  std::uint64_t violations() { return check()[Promise::kRecovery].violations; }
};

TEST_F(Capacity, AFullLinkExcusesNothingWhereThereIsRoom) {
  load_link("bd", 4s, 5s, 1, 5);
  const Report report = check();
  EXPECT_EQ(report[Promise::kRecovery].violations, 1);
  EXPECT_EQ(report.drops.at("full_link").stable, 50);
}

TEST_F(Capacity, WithoutRoomItExcusesOnlyThePacketsThatCrossedItWhileItWasFull) {
  scenario.capacity->room = false;
  load_link("cd", 4s, 5s, 1, 5);
  load_link("db", 4s, 5s, 1, 5);
  load_link("bd", 6s, 7s, 1, 5);
  load_link("ab", 4s, 5s, 0.9);
  EXPECT_EQ(violations(), 1);
  load_link("bd", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 0);
}

TEST_F(Capacity, AFullLinkThatAPacketGotAcrossDoesNotExcuseItsLossOnAnother) {
  scenario.capacity->room = false;
  load_link("ab", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Capacity, UntracedPacketsAreLeftOutOnlyForAFullLinkThatTheyCanHaveCrossed) {
  scenario.capacity->room = false;
  scenario.traffic.probes_traced = 0;
  load_link("db", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 1);
  load_link("cd", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 0);
  scenario.modes.assign(4, Mode::kLegacy);
  EXPECT_EQ(violations(), 1);
  load_link("bd", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 0);
}

TEST_F(Capacity, ASlowLinkExcusesWhatItHadNoRoomForOnlyIfItIsTheOnlyWay) {
  add_event(1s, EventKind::kImpair, "bd").impairment.rate_mbps = 1;
  load_link("bd", 4s, 5s, 1, 5);
  EXPECT_EQ(violations(), 1);
  add_event(1s, EventKind::kImpair, "cd").impairment.rate_mbps = 1;
  EXPECT_EQ(violations(), 0);
}

TEST_F(Capacity, IsReportedFromTwoSecondsAfterItHasShrunk) {
  load_link("bd", 4s, 5s, 1, 5);
  load_link("bd", 10s, 11s, 0.6);
  load_link("cd", 11s, 11500ms, 1);
  scenario.duration = 12s;
  const Report steady = check();
  EXPECT_EQ(steady.capacity.delivered_share(), 1950.0 / 2000);
  EXPECT_THAT(summary_text(steady),
              testing::HasSubstr("97.50% of packets delivered; the fullest link at 100.0%"));

  limit_capacity(scenario, {.load = 1.5});
  const Report shrunk = check();
  EXPECT_EQ(shrunk.verdict(), Verdict::kHeld);
  EXPECT_EQ(shrunk.capacity.delivered_share(), 1);
  EXPECT_NEAR(shrunk.capacity.fullest_link.value_or(0), 0.6, 1e-4);
}

TEST_F(Capacity, APairWithAPathOverAFullLinkHasThreeHundredFlowsToSpreadIn) {
  script = [](const PacketPlan& plan, Duration) { return along(plan.flow % 100 == 0 ? "abd" : "acd"); };
  scenario.traffic.probe_flows = 400;
  EXPECT_EQ(check()[Promise::kSpreading].violations, 1);

  load_link("bd", 1s, 2s, 1);
  const PromiseResult result = check()[Promise::kSpreading];
  EXPECT_EQ(std::pair(result.checked, result.violations), std::pair(1UL, 0UL));
  scenario.traffic.probe_flows = 299;
  EXPECT_EQ(check()[Promise::kSpreading].checked, 0);
}

}  // namespace
}  // namespace plantain
