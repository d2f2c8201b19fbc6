#include "core/balance/link_trial.hpp"

#include <gtest/gtest.h>

#include "balance/fluid_link.hpp"
#include "balance/triangle.hpp"

namespace plantain::testing {
namespace {

// The direct link's traffic takes the onward one while it is out. Rates are in megabytes a second.
class LinkOnTrial : public ::testing::Test {
 protected:
  LinkOnTrial() {
    direct.reading.stated_rate = 10e6;
    run(2s);
  }

  // Returns the share of the time for which it was out.
  double run(Duration time) {
    int out = 0;
    departures = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      const bool was_out = is_out();
      now_ += 100ms;
      direct.carry(was_out ? 0 : traffic, now_);
      onward.carry(others + (was_out ? growth * traffic : 0), now_);
      back.carry(traffic_back, now_);
      tell(direct, Triangle::kDirect, trial.may_leave(now_));
      tell(onward, Triangle::kOnward, false);
      tell(back, Triangle::kOnwardBack, false);
      trial.note({{Triangle::kDirect, Triangle::kDirectBack, 10, map.graph, {}}, direct.meter, board_}, now_);
      out += was_out ? 1 : 0;
      if (is_out() == was_out) continue;
      departures += is_out() ? 1 : 0;
      map.set_cost(Triangle::kDirect, is_out() ? kDearerCost : 10);
      trial.note_new_costs({}, false, now_);
      if (is_out()) onward.teller.note_departure(Triangle::kDirect, now_);
    }
    return out * 100.0ms / time;
  }
  bool is_out() const { return trial.advice().remedy != Remedy::kNone; }
  Instant now() const { return now_; }

  Triangle map;
  FluidLink direct{.rate = 10};
  FluidLink onward{.rate = 10};
  FluidLink back{.rate = 10};
  LinkTrial trial;
  double traffic = 4;
  double growth = 1;  // On the way round.
  double others = 0;
  double traffic_back = 0;
  int departures = 0;

 private:
  void tell(FluidLink& link, Address address, bool may_leave) {
    link.teller.note(link.meter, may_leave, board_.most_wanted(address), now_);
    OverrunReport report;
    if (link.teller.told()) report.links.emplace_back(*link.teller.told()).port = address.port;
    board_.hear(address.router, report, now_);
  }

  LossBoard board_;
  Instant now_{1h};
};

TEST_F(LinkOnTrial, StaysOutButForRareTrialsIfItsHeirLosesLess) {
  direct.rate = 1;
  onward.rate = 3;
  run(1s);
  EXPECT_EQ(run(15s), 1);
  EXPECT_GT(run(2min), 0.95);
}

TEST_F(LinkOnTrial, IsUndoneIfItsHeirLosesMoreAndRepeatedOnlyEachMinute) {
  direct.rate = 3;
  onward.rate = 1;
  EXPECT_LT(run(50s), 0.015);
  EXPECT_EQ(departures, 1);
  run(1min);
  EXPECT_EQ(departures, 1);
}

TEST_F(LinkOnTrial, IsRepeatedAtOnceWhenItsHeirHasRoom) {
  direct.rate = 3;
  others = 9.5;
  EXPECT_LT(run(10s), 0.1);
  others = 0;
  run(1s);
  EXPECT_EQ(run(10s), 1);
}

TEST_F(LinkOnTrial, IsNotUndoneForALossInTheOtherDirection) {
  direct.rate = 3;
  run(800ms);
  traffic_back = 30;
  EXPECT_EQ(run(10s), 1);
}

TEST_F(LinkOnTrial, IsNotUndoneForTrafficThatGrowsToFillItsHeir) {
  traffic = 1.5;
  run(5s);
  direct.rate = 1;
  growth = 8;
  run(1s);
  EXPECT_EQ(run(20s), 1);
}

TEST_F(LinkOnTrial, IsNotUndoneForTrafficThatFillsItsHeirForAWhileBeforeItLoses) {
  traffic = 1.5;
  run(5s);
  direct.rate = 1;
  growth = (onward.rate - 0.01) / traffic;
  while (!is_out()) run(100ms);
  run(800ms);
  growth = (onward.rate + 1) / traffic;
  EXPECT_EQ(run(20s), 1);
}

TEST_F(LinkOnTrial, IsUndoneIfItsHeirWasFilledByALinkThatLeftBeforeIt) {
  onward.teller.note_departure(Triangle::kOnwardBack, now());
  others = 9.5;
  direct.rate = 3;
  EXPECT_LT(run(10s), 0.1);
  EXPECT_EQ(departures, 1);
}

TEST_F(LinkOnTrial, ReturnsForASurgeOnItsHeirThatLasts) {
  direct.rate = 3;
  run(5s);
  others = 20;
  EXPECT_EQ(run(300ms), 1);
  run(1s);
  EXPECT_FALSE(is_out());
}

TEST_F(LinkOnTrial, WaitsForPricesOnlyWhereAnUpgradedRouterCanUseItsWayRound) {
  map.graph.modes[0] = Mode::kMultipath;
  direct.rate = 3;
  EXPECT_EQ(run(1s), 0);
  map.set_cost(Triangle::kOnward, 10 + kDrainedPenalty);
  trial.note_new_costs({}, true, {});
  run(100ms);
  EXPECT_TRUE(is_out());
}

TEST_F(LinkOnTrial, ASlightGradeIsACauseOnlyWithLossAndEndsWithTheGrade) {
  direct.reading.stated_rate = 5e6;
  direct.rate = 5;
  direct.grade = 2;
  EXPECT_EQ(run(10s), 0);
  traffic = 8;
  run(1s);
  EXPECT_EQ(run(10s), 1);
  direct.grade = 0;
  traffic = 4;
  run(1200ms);
  EXPECT_EQ(run(10s), 0);
}

TEST_F(LinkOnTrial, AHarmfulGradeMakesALastResortUntilItEnds) {
  direct.grade = 6;
  run(100ms);
  EXPECT_EQ(trial.advice().remedy, Remedy::kLastResort);
  direct.grade = 2;
  EXPECT_EQ(run(10s), 1);
  direct.grade = 0;
  run(100ms);
  EXPECT_FALSE(is_out());
}

TEST_F(LinkOnTrial, OneThatLosesEverythingStaysALastResortThoughItsHeirLosesToo) {
  direct.grade = 7;
  direct.rate = 0;
  run(100ms);
  others = 8;
  run(3s);
  EXPECT_EQ(trial.advice().remedy, Remedy::kLastResort);
}

TEST(TrialTurns, WaitUntilTenTimesTheRiskIsLostAndGrowRareAsTroubleLasts) {
  const Address link{RouterId{1}, PortNumber{1}};
  TrialTurns turns;
  Instant now{1h};
  const auto wait_for_turn = [&](double risk) {
    const Instant start = now;
    turns.note_switch(true, now);
    do turns.note(1000, now += 100ms);
    while (!turns.has_turn(link, risk, now));
    return now - start;
  };
  EXPECT_LE(wait_for_turn(0), 1500ms);
  EXPECT_NEAR(wait_for_turn(4000) / 1.0s, 40, 0.2);
  EXPECT_GE(wait_for_turn(0), 10s);
}

}  // namespace
}  // namespace plantain::testing
