// Outages of a known length must read true, whatever else goes on.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

constexpr Duration kCut = 1s;

enum class Harm : std::uint8_t { kLost, kALittleLate, kVeryLate };

// The link from b to d is cut, and the flows that took it go by c once the outage is over.
class PlantedOutage : public testing::TestWithParam<std::tuple<int, Harm>>, public ScriptedRun {
 protected:
  PlantedOutage() {
    scenario.duration = 4s;
    scenario.traffic.probe_pps = 1000;
    add_event(kCut, EventKind::kLinkCut, "bd");
    script = [this](const PacketPlan& plan, Duration sent) {
      Script fate = along(plan.flow % one_flow_in == 0 && sent < kCut ? "abd" : "acd");
      if (plan.flow % one_flow_in == 0 && sent >= kCut && sent < kCut + length) fate = harmed();
      fate.held += other_delay(sent);
      return fate;
    };
  }

  Script harmed() const {
    if (harm == Harm::kLost) return {.route = "abd", .vanishes = true};
    return {.route = "acd", .held = harm == Harm::kALittleLate ? 15ms : 300ms};
  }

  void stall(std::string_view where, Duration at, Duration lasting) {
    add_event(at, EventKind::kStall, where).stall = lasting;
    sort_by_time(scenario.events);
    other_delay = [=](Duration sent) { return sent >= at && sent < at + lasting ? at + lasting - sent : 0s; };
  }

  Report expect_true_reading() {
    Report report = check();
    const Duration read = report.disruptions().at("link_cut").max;
    EXPECT_NEAR(read / 1.0ms, length / 1.0ms, std::max(2.0L, length / 10.0ms));
    EXPECT_GE(read, report.outages().at("link_cut").max);
    EXPECT_EQ(report.losses_without_event, 0);
    return report;
  }

  const Duration length = std::get<0>(GetParam()) * 1ms;
  const Harm harm = std::get<1>(GetParam());
  std::uint64_t one_flow_in = 1;
  std::function<Duration(Duration sent)> other_delay = [](Duration) { return 0s; };
};

TEST_P(PlantedOutage, ReadsTrue) { expect_true_reading(); }

TEST_P(PlantedOutage, ReadsTrueIfItHitsOnlyHalfOfTheFlows) {
  one_flow_in = 2;
  const Report report = expect_true_reading();
  EXPECT_NEAR(report.events[0].disruption_by_count.value() / 1.0ms, length / 2.0ms, 1);
}

TEST_P(PlantedOutage, ReadsTrueBesideAStallThatBeginsWithinIt) {
  stall("c", kCut + length / 2, 150ms);
  const Report report = expect_true_reading();
  if (harm != Harm::kLost) {
    EXPECT_NEAR(report.disruptions().at("stall").max / 1.0ms, 140, 14);
  }
}

TEST_P(PlantedOutage, ReadsTrueBesideAStallThatItBeginsWithin) {
  stall("cd", kCut - 50ms, 200ms);
  expect_true_reading();
}

TEST_P(PlantedOutage, ReadsTrueBesideAStallAtAnEndOfTheCutLink) {
  stall("d", kCut + 2ms, 60ms);
  expect_true_reading();
}

TEST_P(PlantedOutage, ReadsTrueBesideAHarmlessChangeOnTheNewPath) {
  add_event(kCut + length / 2 + 2ms, EventKind::kCost, "cd").cost = 2;
  expect_true_reading();
}

TEST_P(PlantedOutage, ReadsTrueThoughTheLinkReturnsWithinIt) {
  add_event(kCut + length / 2 + 2ms, EventKind::kLinkUp, "bd");
  expect_true_reading();
}

TEST_P(PlantedOutage, ReadsTrueIfItFillsHalfOfTheNewPathsUse) {
  add_event(kCut + 1s, EventKind::kLinkUp, "bd");
  script = [planted = script](const PacketPlan& plan, Duration sent) {
    return sent < kCut + 1s ? planted(plan, sent) : along("abd");
  };
  expect_true_reading();
}

// As when the new path's queue takes a while to fill. Every flow has been in time on it by then.
TEST_P(PlantedOutage, ReadsTrueIfItBeginsLateOnTheNewPath) {
  const Duration from = kCut + (harm == Harm::kLost ? 700ms : 80ms);
  script = [=, this](const PacketPlan&, Duration sent) {
    if (sent < from || sent >= from + length) return along(sent < kCut ? "abd" : "acd");
    return harm == Harm::kLost ? Script{.route = "acd", .vanishes = true} : harmed();
  };
  expect_true_reading();
}

// The host stands still for 30 ms in every 80, from a while after the outage. No event says so.
TEST_P(PlantedOutage, ReadsTrueBesideStallsOfTheHost) {
  const Duration from = kCut + std::max<Duration>(length + 15ms, 105ms);
  other_delay = [=](Duration sent) {
    return sent < from ? 0s : std::max<Duration>(30ms - (sent - from) % 80ms, 0s);
  };
  EXPECT_GT(expect_true_reading().late_without_event, 500);
}

INSTANTIATE_TEST_SUITE_P(Lengths, PlantedOutage,
                         testing::Combine(testing::Values(5, 20, 64, 150, 500),
                                          testing::Values(Harm::kLost, Harm::kALittleLate, Harm::kVeryLate)));

class Meter : public testing::Test, public ScriptedRun {
 protected:
  Meter() {
    scenario.duration = 6s;
    scenario.traffic.probe_pps = 1000;
  }

  void hold(Duration from, Duration to, Duration by) {
    script = [=](const PacketPlan&, Duration sent) {
      return Script{.route = "abd", .held = sent >= from && sent < to ? by : 0s};
    };
  }
};

TEST_F(Meter, LeavesOutMildLatenessLongAfterTheEventButNothingWorse) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  hold(1500ms, 1540ms, 30ms);
  const Report mild = check();
  EXPECT_EQ(mild.events[0].disruption, 0ms);
  EXPECT_EQ(mild.late_without_event, 40);
  hold(1500ms, 1540ms, 60ms);
  EXPECT_EQ(check().events[0].disruption, 40ms);
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = "abd", .vanishes = sent / 1ms == 2900};
  };
  EXPECT_EQ(check().events[0].disruption, 1ms);
}

TEST_F(Meter, DoesNotReachAcrossSoundPacketsToAStrayLateOne) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = "abd", .held = sent / 10ms == 100 || sent / 1ms == 1090 ? 20ms : 0ms};
  };
  EXPECT_EQ(check().events[0].disruption, 11ms);
}

TEST_F(Meter, JudgesAPathThatIsUsedBrieflyByItsOwnUsualDelay) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  const auto disruption = [&](Duration usual, Duration until, Duration more) {
    script = [=](const PacketPlan&, Duration sent) {
      if (sent < 1s || sent >= 1500ms) return along("abd");
      return Script{.route = "acd", .held = usual + (sent < until ? more : 0s)};
    };
    return check().events[0].disruption;
  };
  EXPECT_EQ(disruption(15ms, 0s, 0s), 0ms);
  EXPECT_EQ(disruption(0ms, 1400ms, 20ms), 400ms) << "most of its packets were held up";
  EXPECT_EQ(disruption(40ms, 0s, 0s), 500ms) << "no sound path waits so long";
}

TEST_F(Meter, BlamesNothingOnWhatBecomesOfAPathOnceItsFlowsHaveLeftIt) {
  add_event(1s, EventKind::kCost, "bd").cost = 9;
  add_event(1500ms, EventKind::kLinkCut, "ab");
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = sent < 1s ? "abd" : "acd", .vanishes = sent / 100ms == 16 || sent / 100ms == 35};
  };
  const Report report = check();
  EXPECT_EQ(report.events[0].disruption, 100ms);
  EXPECT_EQ(report.events[1].lost, 0);
  EXPECT_EQ(report.losses_without_event, 100);
}

// A known issue: the sound packets of the same path end each spell.
TEST_F(Meter, StillReadsTooLittleIfOnlySomeFlowsOfAPathAreLate) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  script = [](const PacketPlan& plan, Duration sent) {
    return Script{.route = "abd", .held = plan.flow % 4 == 0 && sent >= 1s && sent < 1500ms ? 300ms : 0s};
  };
  const double read = check().events[0].disruption.value() / 1.0ms;
  EXPECT_GE(read, 125);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read, 450), "read");
}

// A known issue: to blame it on the cut would blame each router's failure for its neighbours' too.
TEST_F(Meter, StillBlamesNoCutForLatenessThatBeginsLongAfterItsFlowsHaveMoved) {
  add_event(1s, EventKind::kLinkCut, "bd");
  script = [](const PacketPlan&, Duration sent) {
    return Script{.route = sent < 1s ? "abd" : "acd", .held = sent >= 1200ms && sent < 1700ms ? 300ms : 0s};
  };
  const Report report = check();
  const double read = report.events[0].disruption.value() / 1.0ms;
  EXPECT_EQ(read + report.late_without_event, 500);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read, 450), "read");
}

TEST_F(Meter, ShamsReadNothingOnAQuietHostAndShowANoisyOne) {
  add_event(1s, EventKind::kCost, "bd").cost = 2;
  hold(1s, 1200ms, 300ms);
  const Report quiet = check();
  EXPECT_GE(quiet.disruptions().at("sham").events, 4);
  EXPECT_EQ(quiet.disruptions().at("sham").max, 0ms);
  EXPECT_EQ(quiet.events[0].disruption, 200ms);
  for (const auto& [sham, disruption] : quiet.shams) EXPECT_GE(std::chrono::abs(sham.at - 1s), 250ms);

  hold(4500ms, 4570ms, 80ms);
  const Report noisy = check();
  EXPECT_EQ(noisy.disruptions().at("sham").max, 70ms);
  EXPECT_EQ(noisy.late_without_event, 70);
  EXPECT_THAT(to_json(noisy, scenario.topology), testing::HasSubstr("\"sham\""));
  EXPECT_THAT(summary_text(noisy), testing::ContainsRegex("sham +[0-9]+ .* 70.0"));
}

}  // namespace
}  // namespace plantain
