#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/wire/path_id.hpp"
#include "lab/check/journeys.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

// One packet of 1,600, sent early enough for its loss not to break recovery.
Report with_one_packet(const Script& odd) {
  ScriptedRun run;
  run.script = [&](const PacketPlan& plan, Duration) {
    return number_of(plan.id) == 10 ? odd : ScriptedRun::spread(plan);
  };
  return run.check();
}

TEST(Checker, PassesAFaultlessRunAndSaysWhatItDidNotTest) {
  ScriptedRun run;
  const Report report = run.check();
  EXPECT_EQ(report.verdict(), Verdict::kHeld);
  EXPECT_THAT(summary_text(report), testing::ContainsRegex("restart +not tested"));

  const auto json = nlohmann::json::parse(to_json(report, run.scenario.topology));
  EXPECT_EQ(json["packets"]["sent"], 1600);
  EXPECT_EQ(json["packets"]["delivered"], 1600);
  EXPECT_EQ(json["promises"], nlohmann::json::parse(R"({
      "no_revisit": {"checked": 1600, "violations": 0}, "exact_path": {"checked": 1600, "violations": 0},
      "recovery": {"checked": 1, "violations": 0}, "restart": {"checked": 0, "violations": 0},
      "spreading": {"checked": 1, "violations": 0, "uncarriable": 0, "undecided": 0, "sharing_risk": 0}})"));
  EXPECT_GT(json["path_id_bytes_mean"], 6);
}

TEST(NoRevisit, CatchesAPacketThatBouncesAndPrintsItsJourney) {
  const Report report = with_one_packet({.route = "abcbd"});
  EXPECT_EQ(report.verdict(), Verdict::kBroken);
  EXPECT_EQ(report[Promise::kNoRevisit].violations, 1);
  EXPECT_THAT(offences_text(report), AllOf(HasSubstr("b accepted a packet twice"),
                                           HasSubstr("c: in from port 3, out by port 3 to b")));
}

TEST(NoRevisit, CountsArrivingAsAVisitEvenIfThePacketIsDroppedThere) {
  EXPECT_EQ(with_one_packet({.route = "aba", .drop = PacketDrop::kTrail})[Promise::kNoRevisit].violations, 1);
}

TEST(NoRevisit, CatchesAPacketThatIsDeliveredTwiceWhetherOrNotItWasTraced) {
  for (const double traced : {0.0, 1.0}) {
    ScriptedRun run;
    run.scenario.traffic.probes_traced = traced;
    run.script = [](const PacketPlan& plan, Duration) {
      Script fate = ScriptedRun::spread(plan);
      fate.arrives_twice = number_of(plan.id) == 10;
      return fate;
    };
    const Report report = run.check();
    EXPECT_EQ(report.verdict(), Verdict::kBroken);
    EXPECT_THAT(report[Promise::kNoRevisit].offences, ElementsAre(HasSubstr("delivered twice")));
  }
}

TEST(ExactPath, CatchesADetourThatLeavesAnUpgradedRouterUnmarked) {
  const Report report = with_one_packet({.route = "abcd", .stamped = "abd", .marked_by = 'd'});
  EXPECT_EQ(report.verdict(), Verdict::kBroken);
  EXPECT_THAT(report[Promise::kExactPath].offences,
              ElementsAre(HasSubstr("c sent on a packet that had left")));
}

TEST(ExactPath, CatchesADetourThatIsDeliveredUnmarked) {
  EXPECT_THAT(with_one_packet({.route = "abd", .stamped = "abcd"})[Promise::kExactPath].offences,
              ElementsAre(HasSubstr("d delivered a packet that had left")));
}

TEST(ExactPath, CatchesAnIngressThatIgnoresItsOwnStamp) {
  EXPECT_EQ(
      with_one_packet({.route = "acd", .stamped = "abd", .marked_by = 'c'})[Promise::kExactPath].violations,
      1);
}

TEST(ExactPath, CatchesAMarkThatIsCleared) {
  const Script cleared{.route = "abcd", .stamped = "abd", .marked_by = 'c', .cleared_by = 'd'};
  EXPECT_EQ(with_one_packet(cleared)[Promise::kExactPath].violations, 1);
}

TEST(ExactPath, AllowsALegacyDetourThatIsMarkedOrDroppedByTheNextUpgradedRouter) {
  const Report marked = with_one_packet({.route = "abcd", .stamped = "abd", .marked_by = 'c'});
  EXPECT_EQ(marked.verdict(), Verdict::kHeld);
  EXPECT_EQ(marked.packets.downgraded, 1);
  EXPECT_EQ(marked.downgrades.at("off_path").total, 1);
  EXPECT_EQ(marked.downgrades.at("off_path").stable, 0);
  EXPECT_EQ(with_one_packet({.route = "abc", .stamped = "abd", .drop = PacketDrop::kTrail}).verdict(),
            Verdict::kHeld);
}

// a - b - c - d, and e beside them all but a. Only b and c are upgraded.
Report between_legacy_ends(const Script& odd) {
  ScriptedRun run;
  run.scenario.topology = topology_of("ab bc cd be ce de");
  run.scenario.modes = {Mode::kLegacy, Mode::kMultipath, Mode::kMultipath, Mode::kLegacy, Mode::kLegacy};
  run.script = [&](const PacketPlan& plan, Duration) {
    return number_of(plan.id) == 10 ? odd : Script{"abcd"};
  };
  return run.check();
}

std::vector<std::string> path_offences(const Script& odd) {
  return between_legacy_ends(odd)[Promise::kExactPath].offences;
}

TEST(ExactPath, CountsPortsFromTheStampingRouterAndLeavesTheRestOfAnOpenIdToDefaultRoutes) {
  for (const Script& script :
       {Script{"abecd", "becd"}, Script{"abced", "bced"}, Script{"abced", "ced"}, Script{"abecd", "bed"}}) {
    const Report report = between_legacy_ends(script);
    EXPECT_EQ(report.verdict(), Verdict::kHeld) << script.stamped;
    EXPECT_EQ(report[Promise::kExactPath].checked, 1);
    EXPECT_EQ(report.packets.downgraded, 0);
  }
}

TEST(ExactPath, HoldsAPacketToEveryPortOfAnOpenId) {
  EXPECT_THAT(path_offences({"abcd", "bed"}), ElementsAre(HasSubstr("b sent on a packet that had left")));
  EXPECT_THAT(path_offences({"abcd", "bced"}),
              ElementsAre(AllOf(HasSubstr("c sent on a packet that had left"),
                                HasSubstr("stamped by b with ports 2 3 and then default routes"))));
  EXPECT_THAT(path_offences({"abed", "becd"}), ElementsAre(HasSubstr("d delivered a packet that had left")));
  EXPECT_THAT(path_offences({.route = "abcd", .stamped = "bced", .marked_by = 'c'}), ElementsAre());
}

TEST(ExactPath, CatchesASecondStamp) {
  EXPECT_THAT(path_offences({.route = "abcd", .stamped = "bcd", .restamped_by = 'c'}),
              ElementsAre(HasSubstr("c stamped a packet that had been stamped before")));
}

TEST(ExactPath, HoldsAPacketThatWasTakenBackToTheStampThatItLeftWith) {
  for (const char* stamped : {"", "bcd", "cd"}) {
    const Report report = between_legacy_ends({.route = "abcd", .stamped = stamped, .withdrawn = "bed"});
    EXPECT_EQ(report.verdict(), Verdict::kHeld) << stamped;
    EXPECT_EQ(report.packets.stamped, *stamped != 0);
  }
  EXPECT_THAT(path_offences({.route = "abcd", .stamped = "bced", .withdrawn = "bed"}),
              ElementsAre(HasSubstr("c sent on")));
  EXPECT_THAT(path_offences({.route = "abcd", .stamped = "bed", .withdrawn = "bed"}),
              ElementsAre(HasSubstr("b sent on")));
}

TEST(Checker, CannotJudgeWhenARecordIsMissingFromAJourney) {
  for (const char router : {'a', 'b', 'd'}) {
    const Report report = with_one_packet({.route = "abd", .unrecorded_by = router});
    EXPECT_EQ(report.verdict(), Verdict::kNotJudged);
    EXPECT_THAT(report.problems, ElementsAre(HasSubstr("trace records were lost")));
  }
}

TEST(Checker, CannotJudgeWhenTheLabReportsAProblemOrALogIsIncomplete) {
  ScriptedRun scripted;
  plantain::Run lagged = scripted.record();
  plantain::Run cut_short = lagged;
  lagged.hosts[0].stats = HostStats{.problems = {"the generator fell behind"}};
  cut_short.hosts[0].logs[0].complete = false;
  EXPECT_EQ(check(lagged).verdict(), Verdict::kNotJudged);
  EXPECT_EQ(check(cut_short).verdict(), Verdict::kNotJudged);
}

TEST(Checker, FailsARunInWhichARouterDiedUnasked) {
  ScriptedRun scripted;
  plantain::Run run = scripted.record();
  run.hosts[0].stats = HostStats{.problems = {"the generator fell behind"}, .deaths = {{1, "b exited"}}};
  EXPECT_EQ(check(run).verdict(), Verdict::kBroken);
  EXPECT_THAT(summary_text(check(run)), HasSubstr("Died: b exited\nFAILED: a router died."));
  run.outside_events = {{.at = 8s, .kind = EventKind::kCrash, .router = 1}};
  EXPECT_EQ(check(run).verdict(), Verdict::kNotJudged);
}

TEST(Checker, FailsARunInWhichTheSimulatorFoundADefect) {
  Report report = ScriptedRun().check();
  report.has_defects = true;
  EXPECT_EQ(report.verdict(), Verdict::kBroken);
  EXPECT_THAT(summary_text(report), testing::EndsWith("found a defect. Not tested: restart.\n"));
}

TEST(Checker, CountsTheViolationsThatTheLabsTroubleCannotExplain) {
  ScriptedRun scripted;
  const auto verdict_when = [&](bool records_lost) {
    plantain::Run run = scripted.record();
    if (records_lost) run.hosts[0].logs[0].complete = false;
    run.hosts[0].stats = HostStats{.problems = {"the generator fell behind"}};
    return check(run).verdict();
  };
  scripted.script = [](const PacketPlan& plan, Duration) {
    return plan.flow % 8 == 0 ? Script{.route = "abd", .vanishes = true} : ScriptedRun::spread(plan);
  };
  EXPECT_EQ(verdict_when(false), Verdict::kNotJudged);

  scripted.add_event(1s, EventKind::kLinkCut, "bd");
  EXPECT_EQ(verdict_when(true), Verdict::kBroken);

  scripted.scenario.events.clear();
  scripted.script = [](const PacketPlan&, Duration) { return ScriptedRun::along("acd"); };
  EXPECT_EQ(verdict_when(false), Verdict::kBroken);
  EXPECT_EQ(verdict_when(true), Verdict::kNotJudged);
}

TEST(Checker, GivesTheShareOfPacketsThatALaterOneOfTheirFlowOvertook) {
  // A flow sends every 320 ms.
  EXPECT_EQ(with_one_packet({.route = "abd", .held = 310ms}).reordered_share, 0);
  EXPECT_EQ(with_one_packet({.route = "abd", .held = 700ms}).reordered_share, 1.0 / 1600);
}

TEST(StampedPorts, AgreeWithTheRoutersEncoderOnRandomPaths) {
  Random random(1, 0);
  for (int round = 0; round < 2000; ++round) {
    std::vector<PathHop> hops(1 + random.below(kMaxHops));
    std::vector<PortNumber> expected;
    const std::uint64_t highest_port = 1 + random.below(255);
    for (PathHop& hop : hops) {
      hop = {RouterId(1 + random.below(60'000)), PortNumber(1 + random.below(highest_port)),
             Mode(random.below(2))};
      expected.push_back(hop.port);
    }
    hops[0].mode = Mode::kMultipath;
    std::vector<PortNumber> ports;
    read_stamped_ports(encode_path_id(hops, RouterId{1}), ports);
    ASSERT_EQ(ports, expected);
  }
}

TEST(Checker, AStallExplainsDetoursOnlyUntilItsRoutesHaveReturned) {
  ScriptedRun run;
  run.add_event(3s, EventKind::kStall, "b").stall = 200ms;
  for (const auto& [from, unexplained] : {std::pair(3s, 0), {6s, 10}}) {
    run.script = [from = from](const PacketPlan& plan, Duration sent) {
      return sent >= from && sent < from + 50ms ? Script{.route = "acd", .stamped = "abd", .marked_by = 'a'}
                                                : ScriptedRun::spread(plan);
    };
    EXPECT_EQ(run.check().detours_at_rest, unexplained);
  }
}

}  // namespace
}  // namespace plantain
