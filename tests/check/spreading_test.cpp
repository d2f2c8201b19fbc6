#include <gmock/gmock.h>

#include "paths/drawn_risks.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

class Spreading : public testing::Test, public ScriptedRun {
 protected:
  void take(const std::string& even, const std::string& odd) {
    script = [=](const PacketPlan& plan, Duration) { return along(plan.flow % 2 == 0 ? even : odd); };
  }
  PromiseResult result() { return check()[Promise::kSpreading]; }
  std::vector<std::string> lapse_until(Duration end) {
    script = [end](const PacketPlan& plan, Duration sent) {
      return sent > 5500ms && sent < end ? along("acd") : spread(plan);
    };
    return result().offences;
  }
  void advertise_up(char one, char other) {
    for (const auto& [router, neighbor] : {std::pair(one, other), std::pair(other, one)})
      start_router(router, -10s)
          .record(LinkChanged{.port = port(router, neighbor), .to = LinkStatus::kUp}, clock_at(-9s));
  }
  void raise_alarm(char router, char neighbor, Duration at) {
    start_router(router, -10s)
        .record(LinkChanged{.port = port(router, neighbor), .to = LinkStatus::kSuspect}, clock_at(at));
  }
};

TEST_F(Spreading, CatchesAPairOnOnePath) {
  take("acd", "acd");
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kBroken);
  EXPECT_THAT(offences_text(report), testing::HasSubstr("64 flows: a:2 > c:2 > d"));
}

TEST_F(Spreading, CatchesTwoPathsThatShareALink) {
  take("acd", "abcd");
  EXPECT_EQ(result().violations, 1);
}

TEST_F(Spreading, CatchesTwoPathsInOneTrenchIfAThirdIsOutsideIt) {
  scenario.topology = regrouped(scenario.topology, [](const TopologyLink&) { return GroupNames{"trench"}; });
  EXPECT_EQ(result().violations, 0);
  EXPECT_THAT(summary_text(check()), testing::HasSubstr("1 must share a risk group"));
  scenario.topology.add_link({.a = 0, .b = 3, .cost_ab = 9, .cost_ba = 9});
  EXPECT_THAT(result().offences,
              testing::ElementsAre(testing::HasSubstr("no two paths that share no risk group")));
  take("abd", "ad");
  EXPECT_EQ(result().violations, 0);
}

TEST_F(Spreading, IgnoresWhatWasSentInTheFirstFiveSeconds) {
  script = [](const PacketPlan& plan, Duration sent) { return sent < 5s ? spread(plan) : along("acd"); };
  EXPECT_EQ(result().violations, 1);
}

TEST_F(Spreading, MustHoldForTheFirstFlowsAndForTheLast) {
  script = [](const PacketPlan& plan, Duration sent) { return sent > 6s ? spread(plan) : along("acd"); };
  EXPECT_THAT(result().offences, testing::ElementsAre(testing::HasSubstr("the first 64 flows")));
  script = [](const PacketPlan& plan, Duration sent) { return sent < 7s ? spread(plan) : along("acd"); };
  EXPECT_THAT(result().offences, testing::ElementsAre(testing::HasSubstr("the last 64 flows")));
}

TEST_F(Spreading, MayNotLapseBetweenThemWithoutAnAlarm) {
  raise_alarm('c', 'd', 3s);
  raise_alarm('b', 'd', 7s);
  EXPECT_THAT(lapse_until(6500ms), testing::ElementsAre(testing::HasSubstr("each 64 flows")));
  scenario.traffic.probe_pps = 1000;
  EXPECT_THAT(lapse_until(5700ms), testing::ElementsAre(testing::HasSubstr("each 64 flows")));
}

TEST_F(Spreading, MayLapseAfterAnAlarmForNoMoreThanASecond) {
  raise_alarm('b', 'd', 5500ms);
  EXPECT_THAT(lapse_until(6400ms), testing::IsEmpty());
  EXPECT_THAT(lapse_until(7200ms), testing::ElementsAre(testing::HasSubstr("each 64 flows")));
  scenario.traffic.probe_pps = 1000;
  EXPECT_THAT(lapse_until(6400ms), testing::IsEmpty());
}

TEST_F(Spreading, MayNotLapseAfterAnAlarmThatIsNotOnItsPaths) {
  scenario.traffic.probe_pps = 1000;
  raise_alarm('b', 'c', 5500ms);
  EXPECT_EQ(lapse_until(6400ms).size(), 1);
}

TEST_F(Spreading, MayLapseForASecondAfterARouterRaisesTheCostOfItsShrunkenLink) {
  scenario.traffic.probe_pps = 1000;
  add_event(0s, EventKind::kImpair, "bd").impairment.rate_mbps = 100;
  advertise_up('b', 'd');
  ControlWriter& log = start_router('b', -10s);
  advertise_links(log, 'b', -9s);
  advertise_links(log, 'b', 5500ms, "d9");
  EXPECT_THAT(lapse_until(6400ms), testing::IsEmpty());
  EXPECT_EQ(lapse_until(7200ms).size(), 1);
  EXPECT_EQ(lapse_until(8s).size(), 1);
}

TEST_F(Spreading, MayNotLapseAfterARouterRaisesTheCostOfASoundLink) {
  scenario.traffic.probe_pps = 1000;
  ControlWriter& log = start_router('b', -10s);
  advertise_links(log, 'b', -9s);
  advertise_links(log, 'b', 5500ms, "d9");
  EXPECT_EQ(lapse_until(6400ms).size(), 1);
}

TEST_F(Spreading, MayNotLapseForAShrunkenLinkThatIsNotOnItsPaths) {
  scenario.traffic.probe_pps = 1000;
  add_event(0s, EventKind::kImpair, "bc").impairment.rate_mbps = 100;
  ControlWriter& log = start_router('b', -10s);
  advertise_links(log, 'b', -9s);
  advertise_links(log, 'b', 5500ms, "c9");
  EXPECT_EQ(lapse_until(6400ms).size(), 1);
}

TEST_F(Spreading, ASoundLinkThatIsMadeDearMakesNoPairUncarriable) {
  scenario.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kMultipath};
  scenario.topology = topology_of("ad ab bc2 cd");
  take("ad", "ad");
  advertise_links(start_router('b', -10s), 'b', -9s, "c9");
  EXPECT_EQ(result().violations, 1);
}

TEST_F(Spreading, CountsAnImpairedLinkThatIsAdvertisedAsUp) {
  take("acd", "acd");
  add_event(1s, EventKind::kImpair, "ab").impairment.max_datagram = 1200;
  advertise_up('a', 'b');
  EXPECT_EQ(result().violations, 1);
  raise_alarm('a', 'b', 4s);
  EXPECT_EQ(result().checked, 0);
}

// The legacy b reaches c by its own link only while its other way, through a and d, is the dearer.
TEST_F(Spreading, TakesDefaultRoutesFromWhatWasAdvertised) {
  scenario.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kMultipath};
  scenario.topology = topology_of("ad ab bc4 cd");
  take("ad", "ad");
  ASSERT_EQ(result().violations, 0);
  advertise_links(start_router('a', -10s), 'a', -9s, "d9");
  EXPECT_EQ(result().violations, 1);
}

TEST_F(Spreading, TakesAnUnknownTimeIfOnePairNeverSpreads) {
  add_event(1s, EventKind::kLinkUp, "bc");
  scenario.traffic.probes.push_back({3, 0});
  script = [](const PacketPlan& plan, Duration) { return plan.source == 0 ? spread(plan) : along("dca"); };
  const Report report = check();
  EXPECT_EQ(report.until_spreading(), std::nullopt);
  EXPECT_THAT(summary_text(report), testing::HasSubstr("time to spread unknown (1 watched pairs never did)"));
}

TEST_F(Spreading, TakesALinkAtTheLargestCostAsDrained) {
  take("acd", "acd");
  Event& event = add_event(1s, EventKind::kCost, "bd");
  event.cost = kMaxLinkCost - 1;
  EXPECT_EQ(result().violations, 1);
  event.cost = kMaxLinkCost;
  EXPECT_EQ(result().checked, 0);
}

TEST_F(Spreading, IsTimedFromTheLastChange) {
  add_event(1s, EventKind::kLinkUp, "bc");
  script = [](const PacketPlan& plan, Duration sent) {
    return sent > 500ms && sent < 1700ms ? along("acd") : spread(plan);
  };
  EXPECT_NEAR(check().until_spreading().value_or(0s) / 1.0ms, 705, 5);
}

TEST_F(Spreading, JudgesOnlyUpgradedPairsWithEnoughFlows) {
  take("acd", "acd");
  scenario.traffic.probe_pps = 21;
  EXPECT_EQ(result().checked, 0);
  scenario.traffic.probe_pps = 22;
  EXPECT_EQ(result().checked, 1);
  scenario.modes[3] = Mode::kLegacy;
  EXPECT_EQ(result().checked, 0);
}

TEST_F(Spreading, APairThatIsShortOfFlowsAndStaysOnOnePathIsNotJudged) {
  for (const std::uint32_t flows : {20, 63}) {
    scenario.traffic.probe_flows = flows;
    take("acd", "acd");
    EXPECT_EQ(check().verdict(), Verdict::kNotJudged);
    take("abd", "acd");
    const Report report = check();
    EXPECT_EQ(report.verdict(), Verdict::kHeld);
    EXPECT_EQ(report.thin_pairs.all, 1);
  }
}

TEST_F(Spreading, CountsOnlyCleanUndrainedLinksAsASecondPath) {
  take("acd", "acd");
  for (const auto& [kind, subject] :
       {std::pair(EventKind::kDrain, "bd"), std::pair(EventKind::kDrain, "b"),
        std::pair(EventKind::kImpair, "ab"), std::pair(EventKind::kLinkCut, "ab")}) {
    scenario.events.clear();
    add_event(1s, kind, subject).impairment.loss = 0.1F;
    EXPECT_EQ(result().checked, 0) << subject;
  }
}

// The legacy b and c reach each other through a and d, so no stretch joins them.
TEST_F(Spreading, ExcusesAPairOnlyIfNoCarriablePathsExist) {
  scenario.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kMultipath};
  take("ad", "ad");
  scenario.topology = topology_of("ad ab bc4 cd");
  const Report uncarriable = check();
  EXPECT_EQ(uncarriable.verdict(), Verdict::kHeld);
  EXPECT_EQ(uncarriable.uncarriable, 1);

  scenario.topology = topology_of("ad ab bc2 cd");
  EXPECT_EQ(result().violations, 1);
}

}  // namespace
}  // namespace plantain
