#include <gmock/gmock.h>

#include "paths/drawn_risks.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

class Outage : public testing::Test, public ScriptedRun {
 protected:
  // Packets go by b until `from`, vanish between b and d until `to`, and then go by c.
  void fail_over(Duration from, Duration to) {
    script = [=](const PacketPlan&, Duration sent) {
      if (sent < from) return along("abd");
      return sent < to ? Script{.route = "abd", .vanishes = true} : along("acd");
    };
  }

  // Packets that are sent within one of `spans` meet `fate`. The others go by b.
  void during(const std::vector<std::pair<Duration, Duration>>& spans, const Script& fate) {
    script = [=](const PacketPlan&, Duration sent) {
      const auto holds = [&](const auto& span) { return sent >= span.first && sent < span.second; };
      return std::any_of(spans.begin(), spans.end(), holds) ? fate : along("abd");
    };
  }
};

const Script kVanishes{.route = "abd", .vanishes = true};

double longest_ms(const Report& report, std::optional<Duration> EventOutcome::*measure = nullptr) {
  return (measure ? report.outages(measure) : report.outages()).begin()->second.max / 1.0ms;
}

TEST_F(Outage, RunsFromTheFirstLostPacketToTheLastPlusOneInterval) {
  add_event(1s, EventKind::kLinkCut, "bd");
  fail_over(1s, 1050ms);
  const Report report = check();
  EXPECT_NEAR(report.outages().at("link_cut").max / 1.0ms, 50, 0.001);
  EXPECT_EQ(report.outages(Mode::kMultipath).size(), 1);
  EXPECT_TRUE(report.outages(Mode::kLegacy).empty());
  EXPECT_EQ(report.events[0].causes.at("failed_link"), 10);
  EXPECT_EQ(report.flows_moved_per_change, 1);
  EXPECT_EQ(report.untouched_flows_moved_per_change, 0);
}

TEST_F(Outage, TheLinksOfARiskGroupThatFailTogetherAreOneEvent) {
  scenario.topology = regrouped(scenario.topology, [](const TopologyLink&) { return GroupNames{"trench"}; });
  add_event(1s, EventKind::kLinkCut, "ab");
  add_event(1001ms, EventKind::kLinkCut, "bd");
  fail_over(1s, 1050ms);
  const Report report = check();
  EXPECT_EQ(report.outages().at("link_cut").p50, 50ms);
  EXPECT_EQ(report.events[1].outage(), std::nullopt);
}

TEST_F(Outage, IsTheSumOfItsRuns) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  during({{1s, 1020ms}, {1100ms, 1110ms}, {2s, 2005ms}}, kVanishes);
  const Report report = check();
  EXPECT_NEAR(longest_ms(report), 110 + 5, 0.001);
  EXPECT_EQ(report.outages().at("cost").lost_mean, 7);
}

TEST_F(Outage, TakesInLossesOverTwoSecondsLaterOnlyAfterAnUnbrokenRun) {
  add_event(1s, EventKind::kRestart, "b");
  during({{1s, 1050ms}, {4700ms, 4705ms}}, kVanishes);
  const Report stray = check();
  EXPECT_NEAR(longest_ms(stray), 50, 0.001);
  EXPECT_EQ(stray.losses_without_event, 1);

  during({{1s, 4s}}, kVanishes);
  EXPECT_NEAR(longest_ms(check()), 3000, 0.001);
}

TEST_F(Outage, DisruptionAlsoCountsPacketsThatWereHeldOverTenMilliseconds) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  during({{1s, 1100ms}, {5s, 5010ms}}, {.route = "abd", .held = 11ms});
  const Report report = check();
  EXPECT_EQ(longest_ms(report), 0);
  EXPECT_NEAR(longest_ms(report, &EventOutcome::disruption), 100, 0.001);
  EXPECT_EQ(report.late_without_event, 2);

  during({{1s, 1100ms}}, {.route = "abd", .held = 9ms});
  EXPECT_EQ(longest_ms(check(), &EventOutcome::disruption), 0);
}

TEST_F(Outage, DisruptionCountsEveryPacketOfAFlowThatWaitedForItsNewPath) {
  add_event(1s, EventKind::kLinkCut, "ab");
  script = [](const PacketPlan&, Duration sent) {
    if (sent < 1s) return along("abd");
    return sent < 1900ms ? Script{.route = "acd", .held = 30ms} : along("acd");
  };
  const Report report = check();
  EXPECT_EQ(report.events[0].disruption, 900ms);
  EXPECT_EQ(report.late_without_event, 0);
}

TEST_F(Outage, SaysWherePacketsWereLostOrHeldUp) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  script = [](const PacketPlan&, Duration sent) {
    if (sent >= 1s && sent < 1100ms) return Script{.route = "abd", .held = 30ms};
    return sent >= 5s && sent < 5010ms ? kVanishes : along("abd");
  };
  const Report report = check();
  ASSERT_EQ(report.disturbances.size(), 2);
  const Disturbance& late = report.disturbances[0];
  const Disturbance& lost = report.disturbances[1];
  EXPECT_EQ(std::tie(late.place, late.cause, late.event, late.packets),
            std::tuple(Place{1, 3}, "waited", 0U, 20U));
  EXPECT_GE(late.longest_wait, 30ms);
  EXPECT_EQ(std::tie(lost.place, lost.cause, lost.packets), std::tuple(Place{1, 3}, "healthy_link", 2U));
  EXPECT_FALSE(lost.event);
  EXPECT_THAT(lost.journey, testing::HasSubstr("lost"));
}

TEST_F(Outage, OfAPacketThatIsDroppedAfterALongWaitBelongsToWhatHeldIt) {
  add_event(1s, EventKind::kLinkCut, "ab");
  add_event(1500ms, EventKind::kLinkUp, "ab");
  during({{1s, 1050ms}}, {.route = "ab", .drop = PacketDrop::kTrail, .held = 900ms});
  const Report report = check();
  EXPECT_EQ(report.events[0].lost, 10);
  EXPECT_EQ(report.events[1].lost, 0);
}

TEST_F(Outage, OfAHeldPacketBelongsToWhatHeldItAndNotToWhatReleasedIt) {
  add_event(1s, EventKind::kPause, "b");
  add_event(1500ms, EventKind::kResume, "b");
  during({{1s, 1050ms}}, {.route = "abd", .held = 500ms});
  const Report report = check();
  EXPECT_EQ(report.events[0].disruption, 50ms);
  EXPECT_EQ(report.events[1].disruption, 0ms);
}

TEST_F(Outage, ASlowerNewPathIsNoDisruptionButASlowDetourIs) {
  Topology delayed("delayed");
  for (const auto& router : scenario.topology.routers()) delayed.add_router(router);
  for (TopologyLink link : scenario.topology.links()) {
    if (link.a == 2) link.delay = 30ms;
    delayed.add_link(link);
  }
  scenario.topology = delayed;
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  scenario.traffic.probe_pps = 1000;
  const Script by_c{.route = "acd", .held = 30ms};
  during({{1s, 1640ms}}, by_c);
  EXPECT_EQ(longest_ms(check(), &EventOutcome::disruption), 0);
  during({{1s, 1100ms}}, by_c);
  EXPECT_NEAR(longest_ms(check(), &EventOutcome::disruption), 100, 0.001);
}

TEST_F(Outage, IsAlsoGivenBeyondTheRoundTripOfTheRouteThatFailed) {
  Topology delayed("delayed");
  for (const auto& router : scenario.topology.routers()) delayed.add_router(router);
  for (TopologyLink link : scenario.topology.links()) {
    link.delay = 4ms;
    delayed.add_link(link);
  }
  scenario.topology = delayed;
  add_event(1s, EventKind::kLinkCut, "bd");
  fail_over(1s, 1050ms);
  const Report report = check();
  EXPECT_EQ(report.events[0].round_trip, 16ms);
  EXPECT_NEAR(report.outages(&EventOutcome::outage_over_round_trip).at("link_cut").max / 1.0ms, 34, 0.001);
}

TEST_F(Outage, IsNotGuessedFromProbesThatWereMostlyNotTraced) {
  scenario.traffic.probes_traced = 0.05;
  add_event(1s, EventKind::kLinkCut, "bd");
  fail_over(1s, 1050ms);
  const Report report = check();
  EXPECT_TRUE(report.outages().empty());
  EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("outages were not timed")));
}

TEST_F(Outage, IsZeroForAHarmlessChangeAndAbsentForOneThatTouchesNoWatchedPair) {
  add_event(1s, EventKind::kCost, "bd").cost = 9;
  add_event(2s, EventKind::kLinkDown, "bc");
  add_event(3s, EventKind::kLinkUp, "bc");
  fail_over(1200ms, 1200ms);
  const OutagesByKind outages = check().outages();
  EXPECT_EQ(outages.size(), 1);
  EXPECT_EQ(outages.at("cost").max, 0s);
}

TEST_F(Outage, BelongsToTheLatestEventThatTouchedThePathOrItsReplacement) {
  add_event(1s, EventKind::kLinkCut, "bd");
  add_event(1020ms, EventKind::kLinkDown, "bc");
  add_event(1040ms, EventKind::kLinkUp, "cd");
  script = [](const PacketPlan&, Duration sent) {
    if (sent < 1s) return along("abd");
    return sent < 1100ms ? Script{.route = "a", .drop = PacketDrop::kPortDown} : along("acd");
  };
  const Report report = check();
  EXPECT_NEAR(report.outages().at("link_cut").max / 1.0ms, 40, 5.001);
  EXPECT_NEAR(report.outages().at("link_up").max / 1.0ms, 60, 5.001);
  EXPECT_EQ(report.events[0].lost + report.events[2].lost, 20);
  EXPECT_FALSE(report.outages().contains("link_down"));
}

TEST_F(Outage, OfAPacketThatADrainingRouterPassedOnBelongsToTheFailureThatItThenMet) {
  scenario.topology = topology_of("ab ac bc bd cd ad");
  add_event(1s, EventKind::kStop, "b");
  add_event(1200ms, EventKind::kLinkCut, "cd");
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = "abcd", .vanishes = sent >= 1180ms && sent < 1250ms, .transit = 30ms};
  };
  const Report report = check();
  EXPECT_EQ(report.events[0].lost, 0);
  EXPECT_EQ(report.events[1].causes, (std::map<std::string, std::uint64_t>{{"failed_link", 14}}));
}

TEST_F(Outage, OfAPacketThatAPausedRouterHeldBelongsToThePauseWhateverItThenMet) {
  scenario.topology = topology_of("ab ac bc bd cd ad");
  add_event(1s, EventKind::kPause, "b");
  add_event(1200ms, EventKind::kLinkCut, "cd");
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = "abcd", .vanishes = sent >= 1180ms && sent < 1195ms, .transit = 30ms};
  };
  const Report report = check();
  EXPECT_EQ(report.events[0].causes, (std::map<std::string, std::uint64_t>{{"held_by_paused_router", 3}}));
  EXPECT_EQ(report.events[1].lost, 0);
}

TEST_F(Outage, OfARestartIsNotBlamedOnTheNextOneASecondLater) {
  add_event(1s, EventKind::kRestart, "b");
  add_event(2s, EventKind::kRestart, "b");
  fail_over(1s, 1050ms);
  const Report report = check();
  EXPECT_EQ(report.events[0].lost, 10);
  EXPECT_EQ(report.events[1].lost, 0);
}

TEST_F(Outage, LeavesOutAPairThatTheEventDisconnects) {
  add_event(1s, EventKind::kRestart, "d");
  fail_over(1s, 1050ms);
  EXPECT_TRUE(check().outages().empty());
}

TEST_F(Outage, OfAPairThatTheEventReconnectsIsCountedAndAlsoLeftOutOfASecondFigure) {
  add_event(500ms, EventKind::kCrash, "d");
  add_event(1s, EventKind::kRestart, "d");
  fail_over(500ms, 1050ms);
  const Report report = check();
  EXPECT_NEAR(report.outages().at("restart").max / 1.0ms, 50, 0.001);
  EXPECT_TRUE(report.outages(&EventOutcome::outage_of_connected).empty());
}

TEST_F(Outage, UsesTheTimeAtWhichAnEventWasReallyPlayed) {
  add_event(1s, EventKind::kLinkCut, "bd");
  fail_over(1500ms, 1550ms);
  TraceLog played({}, LogKind::kPlayed);
  played.append(bytes_of(PlayedEvent{0, 1500ms}));
  plantain::Run run = record();
  run.hosts[0].logs.push_back(played.view());
  const EventOutcome event = plantain::check(run).events[0];
  EXPECT_EQ(event.at, 1500ms);
  EXPECT_LT(event.first_loss, 5ms);
}

TEST(OutagePercentiles, AreByNearestRank) {
  Report report;
  for (int ms = 200; ms > 0; --ms) report.events.push_back({.outage_by_mode = {ms * 1ms}});
  const Percentiles outage = report.outages().at("link_down");
  EXPECT_EQ(std::tie(outage.events, outage.p50, outage.p99, outage.max),
            std::tuple(200U, 100ms, 198ms, 200ms));
}

TEST_F(Outage, AFalseAlarmIsALinkGivenUpWhileItWasHealthy) {
  add_event(1s, EventKind::kLinkCut, "ab");
  add_event(1900ms, EventKind::kStall, "ac").stall = 200ms;
  ControlWriter& a = start_router('a', -1s);
  const auto change = [&](char to, LinkStatus was, LinkStatus is, Duration at) {
    a.record(LinkChanged{port('a', to), {}, was, is, LinkCause::kSilence}, clock_at(at));
  };
  change('b', LinkStatus::kUp, LinkStatus::kSuspect, 1050ms);
  change('b', LinkStatus::kSuspect, LinkStatus::kDown, 1800ms);
  change('c', LinkStatus::kUp, LinkStatus::kSuspect, 2s);
  change('c', LinkStatus::kSuspect, LinkStatus::kUp, 2100ms);
  change('c', LinkStatus::kUp, LinkStatus::kLossy, 3s);
  change('c', LinkStatus::kLossy, LinkStatus::kDown, 4s);
  const Report report = check();
  EXPECT_EQ(report.false_cost_outs, 2);
  EXPECT_EQ(report.false_link_downs, 1);
}

TEST_F(Outage, ASoundLinkThatItsRouterMakesDearerIsAFalseAlarmToo) {
  ControlWriter& log = start_router('b', -10s);
  advertise_links(log, 'b', -9s);
  advertise_links(log, 'b', 2s, "d8");
  advertise_links(log, 'b', 3s, "d9");
  EXPECT_EQ(check().false_cost_outs, 1);
  Event& cause = add_event(1900ms, EventKind::kCost, "bd");
  cause.cost = 9;
  EXPECT_EQ(check().false_cost_outs, 0);
  cause.kind = EventKind::kImpair;
  cause.impairment.rate_mbps = 100;
  EXPECT_EQ(check().false_cost_outs, 0);
}

}  // namespace
}  // namespace plantain
