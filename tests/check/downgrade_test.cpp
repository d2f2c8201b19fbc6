#include <gmock/gmock.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

// At 6 s, c marks a packet and sends it to d by way of b, though it has a link to d.
class DowngradedRoute : public testing::Test, public ScriptedRun {
 protected:
  DowngradedRoute() {
    script = [this](const PacketPlan& plan, Duration) {
      return number_of(plan.id) == 1200 ? odd : spread(plan);
    };
    for (const char router : {'a', 'b', 'c', 'd'}) logs[router] = &start_router(router, -10s);
    for (const char* link : {"ab", "ac", "bd", "cd", "bc"}) {
      advertise(link[0], link[1], LinkStatus::kUp, -9s);
      advertise(link[1], link[0], LinkStatus::kUp, -9s);
    }
  }

  void advertise(char router, char neighbor, LinkStatus status, Duration at) {
    logs[router]->record(LinkChanged{.port = port(router, neighbor), .to = status}, clock_at(at));
  }
  std::uint64_t violations() { return check()[Promise::kExactPath].violations; }

  Script odd{.route = "acbd", .stamped = "acd", .marked_by = 'c'};
  std::map<char, ControlWriter*> logs;
};

TEST_F(DowngradedRoute, MustBeADefaultOne) {
  EXPECT_THAT(check()[Promise::kExactPath].offences,
              testing::ElementsAre(testing::HasSubstr("c sent a downgraded packet by no default route")));
  odd = {.route = "acd", .stamped = "acbd", .marked_by = 'c'};
  EXPECT_EQ(violations(), 0);
}

TEST_F(DowngradedRoute, HopsThatTheSimulatorBlamesAreNotCountedAsStampedPackets) {
  Report report = check();
  report[Promise::kExactPath].violations += report.hops_off_default_routes = 4;
  EXPECT_THAT(summary_text(report),
              testing::HasSubstr(" 1 of 1,600 stamped packets; 4 hops off default routes"));
}

TEST_F(DowngradedRoute, MayFollowACostThatTheLinkHadLately) {
  add_event(500ms, EventKind::kCost, "cd").cost = 9;
  Event& undone = add_event(3s, EventKind::kCost, "cd");
  undone.cost = 1;
  EXPECT_EQ(violations(), 0);
  undone.at = 1500ms;
  EXPECT_EQ(violations(), 1);
}

TEST_F(DowngradedRoute, MayGoRoundAFalseAlarmOnItsOwnWay) {
  const auto raise_alarm = [&](char router, char neighbor, Duration at) {
    advertise(router, neighbor, LinkStatus::kSuspect, at);
    advertise(router, neighbor, LinkStatus::kUp, at + 50ms);
  };
  raise_alarm('a', 'b', 5s);
  raise_alarm('d', 'c', 1s);
  raise_alarm('c', 'd', 7s);
  EXPECT_EQ(violations(), 1);
  raise_alarm('d', 'c', 5s);
  EXPECT_EQ(violations(), 0);
}

TEST_F(DowngradedRoute, AvoidsALinkThatHasLongBeenDrained) {
  add_event(0s, EventKind::kCost, "cd").cost = 9;
  EXPECT_EQ(violations(), 0);
  add_event(1s, EventKind::kDrain, "bd");
  EXPECT_EQ(violations(), 1);
}

// Both ways end on the link from c to d, so no cost of that link makes the one by b the shorter.
TEST_F(DowngradedRoute, MayNotBeADetourBeforeALinkWhoseCostChanged) {
  odd = {.route = "abcd", .stamped = "acd", .marked_by = 'a'};
  add_event(0s, EventKind::kCost, "bd").cost = 99;
  ASSERT_EQ(violations(), 1);
  add_event(5s, EventKind::kCost, "cd").cost = 9;
  EXPECT_EQ(violations(), 1);
}

// By b is the shorter only if the link from c to d is dear while those by b are cheap.
TEST_F(DowngradedRoute, MayFollowAMixtureOfOldAndNewCosts) {
  add_event(0s, EventKind::kCost, "cd").cost = 9;
  add_event(5s, EventKind::kCost, "cd").cost = 1;
  add_event(5s, EventKind::kCost, "bd").cost = 20;
  EXPECT_EQ(violations(), 0);
}

TEST_F(DowngradedRoute, IsNotJudgedIfTheSearchGivesUp) {
  const Report report = plantain::check(record(), {.max_mixtures = 0});
  EXPECT_EQ(report.verdict(), Verdict::kNotJudged);
  EXPECT_THAT(report.problems, testing::ElementsAre(testing::HasSubstr("too many costs had changed")));
}

TEST_F(DowngradedRoute, MayFollowACostThatARouterRaisedByItself) {
  ASSERT_EQ(violations(), 1);
  advertise_links(*logs['c'], 'c', -9s);
  advertise_links(*logs['c'], 'c', 1s, "d9");
  EXPECT_EQ(violations(), 0);
}

TEST_F(DowngradedRoute, MayGoRoundARouterThatDrainedItselfLately) {
  advertise_links(*logs['d'], 'd', 500ms, "b1*");
  advertise_links(*logs['d'], 'd', 1s);
  EXPECT_EQ(violations(), 1);
  advertise_links(*logs['c'], 'c', 5s, "b1*");
  EXPECT_EQ(violations(), 0);
}

TEST_F(DowngradedRoute, MayGoRoundARouterThatAnsweredANeighborWhoseRecordsAreGone) {
  clock_errors = {0s, 0s, 0s, 0s};
  outside_events = {{.at = 7900ms, .kind = EventKind::kCrash, .router = 1}};
  const auto violations_without_b = [&] {
    plantain::Run run = record();
    run.hosts.erase(run.hosts.begin() + 1);
    return plantain::check(run)[Promise::kExactPath].violations;
  };
  advertise_links(*logs['d'], 'd', -9s);
  advertise_links(*logs['d'], 'd', 1s);
  EXPECT_EQ(violations_without_b(), 1);
  advertise_links(*logs['d'], 'd', 6100ms);
  EXPECT_EQ(violations(), 1);
  EXPECT_EQ(violations_without_b(), 0);
}

TEST_F(DowngradedRoute, IsFreeAtARouterThatHasJustStartedAndWithFastReroute) {
  scenario.fast_reroute = true;
  EXPECT_EQ(violations(), 0);
  scenario.fast_reroute = false;
  add_event(5s, EventKind::kRestart, "c");
  EXPECT_EQ(violations(), 0);
}

// The same packet, where the traces say what c had heard.
class HeardRoute : public DowngradedRoute {
 protected:
  HeardRoute() {
    for (const char router : {'a', 'b', 'c', 'd'}) hear(advertise_links(*logs[router], router, -9s), -9s);
  }

  void hear(const AdvertStored& advert, Duration at) { logs['c']->record(advert, clock_at(at)); }
  void take_turns(Duration from, Duration to) {
    for (Duration at = from; at < to; at += 100ms) logs['c']->end_turn(clock_at(at));
  }
  // From `made` on, d gives its link to c as suspect, for 50 ms.
  void raise_alarm(Duration made, Duration heard) {
    hear(advertise_links(*logs['d'], 'd', made, "c!"), heard);
    hear(advertise_links(*logs['d'], 'd', made + 50ms), heard + 50ms);
  }
};

TEST_F(HeardRoute, MayGoRoundAnAlarmThatItHeardLate) {
  take_turns(-9s, 8s);
  EXPECT_EQ(violations(), 1);
  raise_alarm(-2s, 5s);
  EXPECT_EQ(violations(), 0);
}

TEST_F(HeardRoute, MayNotGoRoundAnAlarmThatItHasYetToHear) {
  take_turns(-9s, 8s);
  advertise('d', 'c', LinkStatus::kSuspect, 5s);
  raise_alarm(5s, 7s);
  EXPECT_EQ(violations(), 1);
}

TEST_F(HeardRoute, MayNotGoRoundAnAlarmOfThreeSecondsAgo) {
  take_turns(-9s, 8s);
  advertise('d', 'c', LinkStatus::kSuspect, 2900ms);
  raise_alarm(2900ms, 2900ms);
  EXPECT_EQ(violations(), 1);
}

TEST_F(HeardRoute, MayGoRoundAnOldAlarmWhileItsTablesAreStalled) {
  take_turns(-9s, 1s);
  take_turns(6s, 8s);
  raise_alarm(500ms, 500ms);
  EXPECT_EQ(violations(), 0);
}

TEST_F(HeardRoute, MayGoRoundAnAlarmThatItSkipped) {
  take_turns(-9s, 8s);
  advertise_links(*logs['d'], 'd', 4s, "c!");
  hear(advertise_links(*logs['d'], 'd', 5s), 5s);
  EXPECT_EQ(violations(), 0);
}

// Rule L16. c's own link to d is dear, so it is a default route only while b is lost.
class AccusedRoute : public HeardRoute {
 protected:
  AccusedRoute() {
    take_turns(-9s, 8s);
    odd = {.route = "acd", .stamped = "acbd", .marked_by = 'c'};
    hear(advertise_links(*logs['c'], 'c', -8s, "d9"), -8s);
    const AdvertStored accused = advertise_links(*logs['b'], 'b', -8s);
    hear(accused, -8s);
    accusation = {{accused.key.origin, accused.version.sequence}};
  }

  void accuse(Duration at) { hear(advertise_links(*logs['a'], 'a', at, {}, accusation), at); }
  void answer(Duration at) { hear(advertise_links(*logs['b'], 'b', at), at); }

  std::vector<Accusation> accusation;
};

TEST_F(AccusedRoute, MayAvoidARouterThatIsLost) {
  ASSERT_EQ(violations(), 1);
  accuse(0s);
  EXPECT_EQ(violations(), 0);
}

TEST_F(AccusedRoute, MayNotAvoidOneThatAnsweredLongAgo) {
  accuse(0s);
  answer(100ms);
  accuse(5s);
  EXPECT_EQ(violations(), 1);
}

TEST_F(AccusedRoute, MayAvoidOneWhoseAccusationCameAfterTheAnswer) {
  answer(0s);
  accuse(5s);
  EXPECT_EQ(violations(), 0);
}

TEST_F(AccusedRoute, EachLinkOfAHealthyRouterThatIsAccusedIsAFalseAlarm) {
  const std::uint64_t before = check().false_cost_outs;
  accuse(1s);
  EXPECT_EQ(check().false_cost_outs - before, 3);
}

TEST_F(HeardRoute, IsJudgedAtARouterThatWasCutOffFromTheEgress) {
  take_turns(-9s, 8s);
  for (const char* link : {"bd", "cd"}) {
    add_event(4s, EventKind::kLinkCut, link);
    add_event(4010ms, EventKind::kLinkUp, link);
  }
  EXPECT_EQ(violations(), 1);
}

// Rule T2. Both ways from c have a drained link, and that from b is the cheaper.
TEST_F(HeardRoute, CountsADrainedRoutersDrainedLinkAsTwoDrains) {
  take_turns(-9s, 8s);
  hear(advertise_links(*logs['d'], 'd', 0s, "c-"), 0s);
  hear(advertise_links(*logs['c'], 'c', 0s, "d9"), 0s);
  hear(advertise_links(*logs['b'], 'b', 0s, "d-"), 0s);
  ASSERT_EQ(violations(), 0);
  hear(advertise_links(*logs['b'], 'b', 1s, "d-*"), 1s);
  EXPECT_EQ(violations(), 1);
  odd = {.route = "acd", .stamped = "acbd", .marked_by = 'c'};
  EXPECT_EQ(violations(), 0);
}

// c's port to d is lower than its port to b.
TEST_F(HeardRoute, BreaksATieByTheLowestPort) {
  take_turns(-9s, 8s);
  hear(advertise_links(*logs['c'], 'c', 0s, "d2"), 0s);
  EXPECT_EQ(violations(), 1);
  hear(advertise_links(*logs['c'], 'c', 1s, "d3"), 1s);
  EXPECT_EQ(violations(), 0);
}

}  // namespace
}  // namespace plantain
