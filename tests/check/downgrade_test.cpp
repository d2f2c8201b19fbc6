#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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
TEST_F(DowngradedRoute, StillPassesADetourBeforeALinkWhoseCostChanged) {
  odd = {.route = "abcd", .stamped = "acd", .marked_by = 'a'};
  add_event(0s, EventKind::kCost, "bd").cost = 99;
  ASSERT_EQ(violations(), 1);
  add_event(5s, EventKind::kCost, "cd").cost = 9;
  const std::uint64_t found = violations();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, 1), "found");
}

TEST_F(DowngradedRoute, IsFreeAtARouterThatHasJustStartedAndWithFastReroute) {
  scenario.fast_reroute = true;
  EXPECT_EQ(violations(), 0);
  scenario.fast_reroute = false;
  add_event(5s, EventKind::kRestart, "c");
  EXPECT_EQ(violations(), 0);
}

}  // namespace
}  // namespace plantain
