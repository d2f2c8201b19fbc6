// Outside faults whose time is known only as an interval.
#include <gmock/gmock.h>

#include "lab/check/outside_faults.hpp"
#include "scripted_run.hpp"
#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

using testing::HasSubstr;

const Script kIntoB{.route = "ab", .vanishes = true};
const Script kDropped{.route = "ac", .drop = PacketDrop::kNoRoute};

class Interval : public testing::Test, public ScriptedRun {
 protected:
  void give(const std::string& text) {
    outside_events =
        load_outside_faults(scratch.write("faults.toml", text), scenario.topology, [](std::size_t) {
          return std::vector<std::size_t>{0, 1, 2, 3};
        });
  }
  // Host 1 has router b.
  void freeze(const std::string& pause, const std::string& resume) {
    give("host_count = 4\nhost_events = [{do = 'pause', hosts = [1], at = " + pause +
         "}, {do = 'resume', hosts = [1], at = " + resume + "}]");
  }
  // Of recovery, if the packets of these 10 ms meet `fate` and all others go by c.
  std::uint64_t violations_with(const Script& fate, Duration from) {
    script = [=](const PacketPlan&, Duration sent) {
      return sent >= from && sent < from + 10ms ? fate : along("acd");
    };
    return check()[Promise::kRecovery].violations;
  }

  ScratchFolder scratch;
};

TEST_F(Interval, ARouterMayWakeAtAnyTimeInItButNotBefore) {
  freeze("0.5", "[4, 4.2]");
  EXPECT_EQ(violations_with(along("abd"), 4000ms), 0);
  EXPECT_EQ(violations_with(along("abd"), 3980ms), 2);
  freeze("0.5", "4.2");
  EXPECT_EQ(violations_with(along("abd"), 4000ms), 2);
}

TEST_F(Interval, RecoveryIsJudgedUpToItsStartAndFromTwoSecondsAfterItsEnd) {
  freeze("[3, 3.5]", "9");
  EXPECT_EQ(violations_with(kDropped, 2980ms), 1);
  EXPECT_EQ(violations_with(kDropped, 3000ms), 0);
  EXPECT_EQ(violations_with(kIntoB, 5485ms), 0);
  EXPECT_EQ(violations_with(kIntoB, 5500ms), 2);
}

TEST_F(Interval, AnExactEventInsideItDoesNotEndIt) {
  give("events = [{do = 'link_cut', link = ['a', 'b'], at = [1, 4]}]");
  add_event(2s, EventKind::kLinkCut, "bc");
  EXPECT_EQ(violations_with(kDropped, 5985ms), 0);
  EXPECT_EQ(violations_with(kDropped, 6000ms), 1);
}

TEST_F(Interval, ExcusesNoLoop) {
  freeze("[1, 3]", "[4, 6]");
  violations_with({.route = "acacd"}, 2s);
  EXPECT_EQ(check()[Promise::kNoRevisit].violations, 2);
}

TEST_F(Interval, AnAlarmIsFalseOnlyOnceALateRepairHasHadTimeToShow) {
  freeze("0.5", "[1, 4]");
  ControlWriter& b = start_router('b', -1s);
  b.record(LinkChanged{port('b', 'a'), {}, LinkStatus::kUp, LinkStatus::kDown}, clock_at(4990ms));
  b.record(LinkChanged{port('b', 'd'), {}, LinkStatus::kUp, LinkStatus::kDown}, clock_at(5010ms));
  EXPECT_EQ(check().false_link_downs, 1);
}

TEST_F(Interval, MustBeTwoTimesInOrder) {
  for (const char* bad : {"[2, 1]", "[1]", "[1, 2, 3]"})
    EXPECT_THAT(refusal_of([&] { freeze(bad, "5"); }), HasSubstr("[earliest, latest]"));
  EXPECT_THAT(
      refusal_of([&] { give("events = [{do = 'restart', router = 'a', mode = 'legacy', at = [1, 2]}]"); }),
      HasSubstr("needs an exact time"));
}

}  // namespace
}  // namespace plantain
