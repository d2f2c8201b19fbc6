// Starved routers: whose packets are set apart, and that nobody else's losses go with them.
#include <gmock/gmock.h>

#include "lab/check/starved_hosts.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Each router has a host. Beside the probe from a to d, there is one from a to b.
class Starved : public testing::Test, public ScriptedRun {
 protected:
  Starved() {
    clock_errors = {0s, 0s, 0s, 0s};
    scenario.traffic.probes.push_back({0, 1});
    script = [this](const PacketPlan& plan, Duration sent) {
      const Spell& lost = plan.destination == 1 ? lost_to_b : lost_to_d;
      if (lost.from <= sent && sent < lost.to) return Script{.route = "ab", .vanishes = true};
      return plan.destination == 1      ? Script{.route = "ab"}
             : sent < lost_to_b.to + 1s ? along("acd")
                                        : spread(plan);
    };
  }

  Report check_with(const std::vector<std::size_t>& hosts, const std::vector<Spell>& spells) {
    plantain::Run run = record();
    for (const std::size_t host : hosts)
      run.hosts[host].stats = HostStats{.starved = spells, .shortfalls = {"the generators fell behind"}};
    set_starved_hosts_apart(run);
    return plantain::check(run);
  }

  Spell lost_to_b{1s, 5s};
  Spell lost_to_d;
};

TEST_F(Starved, PacketsToAStarvedHostAreCountedApartAndTheRestAreJudged) {
  EXPECT_GT(check_with({}, {})[Promise::kRecovery].violations, 0);
  const Report report = check_with({1}, {{1s, 5s}});
  EXPECT_EQ(report.verdict(), Verdict::kHeld) << summary_text(report);
  EXPECT_EQ(report.packets.starved_ends, 800);
  EXPECT_EQ(report.packets.starved_ends_lost, 800);
  EXPECT_EQ(report.packets.sent - report.packets.delivered, 800);
  EXPECT_THAT(report.notes, Contains(HasSubstr("host 1 was short of CPU from 1.00 to 5.00 s")));
  EXPECT_THAT(report.notes, Contains(HasSubstr("800 packets from or to starved routers, of which 800")));
  EXPECT_THAT(summary_text(report), HasSubstr("broken. Left out for starved routers: 800 packets, 800 of"));
}

TEST_F(Starved, TrafficWithAnotherWayGetsTwoSecondsToLeave) {
  lost_to_d = {1s, 2900ms};
  EXPECT_EQ(check_with({1}, {{1s, 5s}}).verdict(), Verdict::kHeld);
  lost_to_d = {4s, 4020ms};
  EXPECT_GT(check_with({1}, {{1s, 5s}})[Promise::kRecovery].violations, 0);
}

TEST_F(Starved, AHostThatStarvesOnAndOffExcusesNoMoreThanOneThatStarvesThroughout) {
  lost_to_d = {4s, 4020ms};
  EXPECT_GT(check_with({1}, {{1s, 2s}, {2500ms, 3s}, {3900ms, 5s}})[Promise::kRecovery].violations, 0);
}

TEST_F(Starved, AHostIsJudgedAgainTwoSecondsAfterItHasCpu) {
  lost_to_b = {1s, 7100ms};
  EXPECT_GT(check_with({1}, {{1s, 5s}})[Promise::kRecovery].violations, 0);
}

TEST_F(Starved, PairsWithNoOtherWayAreCountedByThemselves) {
  scenario.events = {{.at = 1s, .kind = EventKind::kStarve, .routers = {1, 2}, .stolen = 0.8},
                     {.at = 5s, .kind = EventKind::kStarve, .routers = {1, 2}}};
  scenario.traffic.probes.push_back({0, 3});
  lost_to_d = {1s, 5s};
  const Report report = check();
  EXPECT_EQ(report[Promise::kRecovery].violations, 0);
  EXPECT_EQ(report.packets.starved_ways_lost, 1600);
  EXPECT_EQ(report.packets.starved_ends_lost, 800);
}

TEST_F(Starved, FlowsMustSpreadOverOneUnlessItHasDrainedItself) {
  script = [](const PacketPlan& plan, Duration) {
    return plan.destination == 1 ? Script{.route = "ab"} : along("acd");
  };
  std::map<char, ControlWriter*> logs;
  for (const char router : {'a', 'b', 'c', 'd'}) logs[router] = &start_router(router, -10s);
  for (const char* end : {"ab", "ba", "ac", "ca", "bd", "db", "cd", "dc", "bc", "cb"})
    logs[end[0]]->record(LinkChanged{.port = port(end[0], end[1]), .to = LinkStatus::kUp}, clock_at(-9s));
  scenario.events = {{.at = 500ms, .kind = EventKind::kStarve, .routers = {1}, .stolen = 0.8}};
  EXPECT_EQ(check()[Promise::kSpreading].violations, 1);
  advertise_links(*logs['b'], 'b', 1s, "a1*");
  EXPECT_EQ(check()[Promise::kSpreading].violations, 0);
  scenario.events.clear();
  EXPECT_EQ(check()[Promise::kSpreading].violations, 1);
}

TEST_F(Starved, ALabThatIsShortOfCpuInManyPlacesIsNotJudged) {
  lost_to_b = {1s, 3s};
  const Report report = check_with({1, 2}, {{1s, 5s}});
  EXPECT_EQ(report.verdict(), Verdict::kNotJudged);
  EXPECT_EQ(report.packets.starved_ends, 0);
  EXPECT_THAT(report.problems, Contains(HasSubstr("host 2: the generators fell behind")));
}

TEST_F(Starved, NothingExcusesARevisit) {
  script = [](const PacketPlan& plan, Duration sent) {
    return plan.destination == 1 ? Script{.route = sent > 2s && sent < 3s ? "abcb" : "ab"} : spread(plan);
  };
  EXPECT_GT(check_with({1}, {{1s, 5s}})[Promise::kNoRevisit].violations, 0);
}

}  // namespace
}  // namespace plantain
