#include <gmock/gmock.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Script kIntoBd{.route = "abd", .vanishes = true};

class Recovery : public testing::Test, public ScriptedRun {
 protected:
  // Packets sent from `from` to `to` meet `fate`; all others go by c.
  void between(Duration from, Duration to, const Script& fate) {
    script = [=](const PacketPlan&, Duration sent) {
      return sent >= from && sent < to ? fate : along("acd");
    };
  }
  std::uint64_t violations() { return check()[Promise::kRecovery].violations; }
};

TEST_F(Recovery, AllowsAnyLossForTwoSecondsAfterAChange) {
  add_event(1s, EventKind::kLinkCut, "bd");
  between(1s, 2990ms, kIntoBd);
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kHeld);
  EXPECT_EQ(report[Promise::kRecovery].checked, 2);
  EXPECT_NEAR(report.until_delivering().value_or(0s) / 1.0ms, 1987.5, 2.5);
}

TEST_F(Recovery, GivesNoTimeToDeliveryIfLossesGoOnToTheEnd) {
  add_event(1s, EventKind::kLinkCut, "bd");
  for (const Duration between_losses : {5ms, 900ms}) {
    script = [=](const PacketPlan&, Duration sent) {
      return sent % between_losses < 5ms ? kIntoBd : along("acd");
    };
    const Report report = check();
    EXPECT_EQ(report.until_delivering(), std::nullopt);
    EXPECT_THAT(summary_text(report), HasSubstr("99.9% delivery never"));
  }
  between(1s, 5s, kIntoBd);
  EXPECT_NEAR(check().until_delivering().value_or(0s) / 1.0ms, 3997.5, 2.5);
}

TEST_F(Recovery, LossThatTheScenarioAllowsStillCountsAgainstTheTimeToDelivery) {
  scenario.capacity = {.load = 0.5, .room = false};
  add_event(1s, EventKind::kCost, "ac").cost = 2;
  load_link("bd", 0s, 8s, 1, 10);
  between(0s, 8s, kIntoBd);
  const Report report = check();
  EXPECT_EQ(report[Promise::kRecovery].violations, 0);
  EXPECT_EQ(report.never_delivering(), 1);
}

TEST_F(Recovery, AllowsNoLossBelowAThousandPackets) {
  add_event(2s, EventKind::kLinkCut, "bd");
  between(4s, 4005ms, {.route = "ac", .drop = PacketDrop::kNoRoute});
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kBroken);
  EXPECT_THAT(report[Promise::kRecovery].offences, ElementsAre(HasSubstr("d missed 1 of 800 packets")));
  EXPECT_EQ(report.drops.at("no_route").stable, 1);
}

TEST_F(Recovery, AllowsOneLossInAThousandButNotTwo) {
  between(6s, 6005ms, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(6s, 6010ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, DoesNotLetALongWindowHideALateRecovery) {
  scenario.duration = 60s;
  between(0s, 2025ms, kIntoBd);
  EXPECT_THAT(check()[Promise::kRecovery].offences,
              ElementsAre(HasSubstr("missed 5 of 600 packets from 2.000000 s to 5.000000 s")));
}

TEST_F(Recovery, CountsALatePacketAndAMisdeliveredOneAsLost) {
  between(4s, 4010ms, {.route = "acd", .transit = 1001ms});
  EXPECT_EQ(violations(), 1);
  between(4s, 4010ms, {.route = "ac"});
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, CatchesDataOnALinkThatHasFailedTheOtherWay) {
  add_event(1s, EventKind::kLinkCut, "bd").one_way = true;
  scenario.events[0].link = LinkEnd{2, 1};
  between(4s, 4005ms, along("abd"));
  EXPECT_THAT(check()[Promise::kRecovery].offences,
              ElementsAre(HasSubstr("1 packets were sent on the failed link b - d")));
}

TEST_F(Recovery, TakesAPausedRouterAsDown) {
  add_event(1s, EventKind::kPause, "b");
  between(7s, 7005ms, {.route = "ab", .vanishes = true});
  EXPECT_THAT(check()[Promise::kRecovery].offences, ElementsAre(HasSubstr("failed link a - b")));
}

TEST_F(Recovery, DoesNotJudgeAPairThatNothingConnects) {
  add_event(4s, EventKind::kCrash, "d");
  add_event(6s, EventKind::kRestart, "d");
  between(4s, 6s, {.route = "a", .drop = PacketDrop::kNoRoute});
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kHeld);
  EXPECT_EQ(report.packets.unreachable, 400);
}

TEST_F(Recovery, ExcusesPacketsThatTheNextEventCaughtOnTheirWay) {
  add_event(4s, EventKind::kLinkCut, "bd");
  between(3950ms, 4s, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(3950ms, 4s, {.route = "acd", .vanishes = true});
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, ExcusesALossOnlyByAnEventOnItsOwnPairsWay) {
  const Script dropped_late{.route = "ac", .drop = PacketDrop::kNoRoute, .held = 100ms};
  between(3950ms, 4s, dropped_late);
  add_event(4s, EventKind::kCost, "cd").cost = 2;
  EXPECT_EQ(violations(), 0);
  scenario.events.clear();
  add_event(4s, EventKind::kCost, "bc").cost = 2;
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, ALossyLinkExcusesNoUntracedLoss) {
  scenario.traffic.probes_traced = 0;
  add_event(1s, EventKind::kImpair, "bc").impairment.loss = 0.1F;
  between(3s, 3100ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, TakesALinkThatDropsAllDataAsFailed) {
  between(7s, 7005ms, kIntoBd);
  for (const Impairment impairment : {Impairment{.loss = 1}, Impairment{.max_datagram = 20}}) {
    scenario.events.clear();
    add_event(1s, EventKind::kImpair, "bd").impairment = impairment;
    EXPECT_THAT(check()[Promise::kRecovery].offences, ElementsAre(HasSubstr("on the failed link b - d")));
  }
}

TEST_F(Recovery, CannotBeJudgedInARunThatIsNeverQuiet) {
  for (Duration at = 100ms; at < 8s; at += 1900ms) add_event(at, EventKind::kCost, "bc").cost = 2;
  between(1s, 8s, kIntoBd);
  const Report report = check();
  EXPECT_EQ(report.verdict(), Verdict::kNotJudged);
  EXPECT_THAT(report.problems, ElementsAre(HasSubstr("no quiet window was long enough")));
  EXPECT_THAT(summary_text(report), testing::EndsWith(" Not tested: recovery, spreading, restart.\n"));
}

TEST_F(Recovery, AStallIsNoChangeAndExcusesNothing) {
  add_event(4s, EventKind::kStall, "b").stall = 200ms;
  add_event(6s, EventKind::kStall, "bd").stall = 200ms;
  between(4s, 4020ms, kIntoBd);
  const Report report = check();
  EXPECT_EQ(report.changes, 0);
  EXPECT_EQ(report.windows.size(), 1);
  EXPECT_EQ(report[Promise::kRecovery].violations, 1);
  EXPECT_EQ(report.outages().at("stall").max, 20ms);
}

TEST_F(Recovery, ExcusesPacketsStillOnASlowLinkWhenItIsCut) {
  add_event(1s, EventKind::kImpair, "bd").extra_delay = 200ms;
  add_event(6s, EventKind::kLinkCut, "bd");
  between(5800ms, 6s, kIntoBd);
  EXPECT_EQ(violations(), 0);
}

TEST_F(Recovery, TakesOverloadAsAChangeUntilItEnds) {
  add_event(1s, EventKind::kOverload, "").factor = 2;
  add_event(5s, EventKind::kOverload, "").factor = 1;
  between(1s, 2990ms, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(5s, 6900ms, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(5s, 7100ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, AnOverloadedNetworkMustCarryAsMuchAsBefore) {
  Event& overload = add_event(3s, EventKind::kOverload, "");
  for (const int factor : {2, 10, 50}) {
    overload.factor = factor;
    between(5s + 3000ms / factor + 10ms, 8s, kIntoBd);
    EXPECT_EQ(violations(), 0) << factor;
    between(5s + 3000ms / factor - 10ms, 8s, kIntoBd);
    EXPECT_EQ(violations(), 1) << factor;
  }
}

TEST_F(Recovery, InAnOverloadEachFullLinkOfARouteMayTakeItsShare) {
  add_event(3s, EventKind::kOverload, "").factor = 2;
  for (const char* link : {"ab", "db", "bc"}) load_link(link, 3s, 8s, 1);
  between(5800ms, 8s, kIntoBd);
  EXPECT_EQ(violations(), 1);
  load_link("bd", 3s, 8s, 1);
  EXPECT_EQ(violations(), 0);
  between(5700ms, 8s, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, AnOverloadExcusesNothingThatAFaultLostJustBeforeIt) {
  add_event(1s, EventKind::kImpair, "bd").impairment.loss = 0.5F;
  add_event(4s, EventKind::kOverload, "").factor = 50;
  between(3900ms, 3990ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, AnOverloadExcusesOnlyPacketsThatCanStillHaveBeenOnALink) {
  add_event(4s, EventKind::kOverload, "").factor = 50;
  between(3900ms, 3990ms, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(3700ms, 3740ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
  between(3900ms, 3990ms, {.route = "ab", .drop = PacketDrop::kNoRoute});
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, AnOverloadExcusesNoMoreThanItAddsAndNoUseOfAFailedLink) {
  add_event(3s, EventKind::kOverload, "").factor = 1.1;
  between(6s, 6250ms, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(6s, 6350ms, kIntoBd);
  EXPECT_THAT(check()[Promise::kRecovery].offences,
              ElementsAre(HasSubstr("an overload of 1.1 does not explain")));
  scenario.events[0].factor = 50;
  add_event(3s, EventKind::kLinkCut, "bd");
  EXPECT_THAT(check()[Promise::kRecovery].offences, ElementsAre(HasSubstr("on the failed link b - d")));
}

TEST_F(Recovery, ExcusesAPacketWhoseStampedPathTheNextEventBrokeAheadOfIt) {
  scenario.topology = topology_of("ab ac bd9 cd bc");
  add_event(4s, EventKind::kLinkDown, "bd");
  Script dropped{.route = "ab", .stamped = "abd", .drop = PacketDrop::kNoRoute, .held = 100ms};
  between(3950ms, 4s, dropped);
  EXPECT_EQ(violations(), 0);
  dropped.stamped = "abcd";
  between(3950ms, 4s, dropped);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, ExcusesADivertedPacketWhoseOnlyWayOnTheNextEventBroke) {
  scenario.topology = topology_of("ab ac bd9 cd be9 ed9");
  scenario.modes.push_back(Mode::kLegacy);
  between(3950ms, 4s, {.route = "ab", .drop = PacketDrop::kTrail, .held = 100ms});
  add_event(4s, EventKind::kLinkDown, "bd");
  EXPECT_EQ(violations(), 0);
  scenario.events.clear();
  add_event(4s, EventKind::kLinkDown, "be");
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, ExcusesAnUntracedPacketForAsLongAsItsOwnPathTakes) {
  scenario.traffic.probes_traced = 0;
  for (const char* link : {"bd", "cd"}) add_event(1s, EventKind::kImpair, link).extra_delay = 200ms;
  add_event(6s, EventKind::kLinkCut, "bd");
  between(5600ms, 6s, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(5500ms, 6s, kIntoBd);
  EXPECT_EQ(violations(), 1);
  scenario.events.pop_back();
  add_event(6s, EventKind::kLinkCut, "bc");
  between(5600ms, 6s, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, GivesAnImpairedLinkTwoSecondsAndNoMore) {
  add_event(1s, EventKind::kImpair, "bd").impairment.loss = 0.01F;
  between(1s, 3s, kIntoBd);
  EXPECT_EQ(violations(), 0);
  between(1s, 3005ms, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

class OnlyImpairedLinks : public Recovery {
 protected:
  OnlyImpairedLinks() {
    scenario.traffic.probe_pps = 2000;
    add_event(1s, EventKind::kImpair, "bd").impairment.loss = 0.1F;
    add_event(1s, EventKind::kImpair, "cd").impairment.loss = 0.5F;
  }
  void lose(std::uint64_t percent, const Script& fate) {
    script = [=](const PacketPlan& plan, Duration sent) {
      return sent > 1s && number_of(plan.id) % 100 < percent ? fate : along("abd");
    };
  }
};

TEST_F(OnlyImpairedLinks, MustDeliverWhatRepairsCan) {
  lose(0, kIntoBd);
  EXPECT_EQ(violations(), 0);
  lose(1, kIntoBd);
  EXPECT_THAT(check()[Promise::kRecovery].offences, ElementsAre(HasSubstr("with repairs, may lose 0.1%")));
}

// Its round trip leaves it one try.
TEST_F(OnlyImpairedLinks, ThatAreTooLongToRepairMustDeliverWhatTheLeastLossyPathDoesButForChance) {
  for (Event& event : scenario.events) event.extra_delay = 300ms;
  lose(11, kIntoBd);
  EXPECT_EQ(violations(), 0);
  lose(12, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(OnlyImpairedLinks, GetNoAllowanceForChanceWhereARouterDroppedThePackets) {
  for (Event& event : scenario.events) event.extra_delay = 300ms;
  const Script dropped{.route = "a", .drop = PacketDrop::kNoRoute};
  lose(10, dropped);
  EXPECT_EQ(violations(), 0);
  lose(11, dropped);
  EXPECT_EQ(violations(), 1);
}

TEST_F(OnlyImpairedLinks, GetNoAllowanceForAnotherLinksBursts) {
  scenario.events[1].impairment.burst = 1000;
  lose(1, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(OnlyImpairedLinks, ThatLimitTheSizeMustDeliverEverythingOrAreNotJudged) {
  for (Event& event : scenario.events) event.impairment = {.max_datagram = 512};
  lose(1, kIntoBd);
  EXPECT_EQ(violations(), 1);
  for (Event& event : scenario.events) event.impairment = {.max_datagram = 400};
  EXPECT_THAT(check().problems, testing::Contains(HasSubstr("no datagram of 512 bytes")));
}

TEST_F(OnlyImpairedLinks, ThatLoseNothingExcuseNothing) {
  scenario.events[0].impairment = {.reorder = 0.5F};
  lose(1, kIntoBd);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Recovery, CountsTheLossesOfPacketsThatWereNotTraced) {
  scenario.traffic.probes_traced = 0;
  between(4s, 4010ms, kIntoBd);
  const Report report = check();
  EXPECT_EQ(report.packets.traced, 0);
  EXPECT_EQ(report.packets.delivered, 1598);
  EXPECT_EQ(report[Promise::kRecovery].violations, 1);
}

TEST_F(Recovery, CannotJudgeAWindowInWhichNothingCouldArrive) {
  add_event(1s, EventKind::kCrash, "d");
  between(1s, 8s, {.route = "a", .drop = PacketDrop::kNoRoute});
  EXPECT_THAT(check().problems, ElementsAre(HasSubstr("no packet could be judged")));
}

}  // namespace
}  // namespace plantain
