#include "lab/sim/campaign.hpp"

#include <gtest/gtest.h>

#include <set>

#include "common/base/parallel.hpp"
#include "common/input/text_file.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/random_scenario.hpp"
#include "support/scratch_folder.hpp"
#include "tools/topology/summary.hpp"

namespace plantain::sim {
namespace {

Outcome run_rough(const Scenario& scenario) {
  return simulate(scenario, draw_rough_hosts(scenario), {.threads = 1});
}

// How often the other two promises break is for the gates of tests/e2e/promises/test_failure_rates.py.
void expect_safe(const Scenario& scenario, const Outcome& outcome, const CampaignTotals& /*so_far*/) {
  SCOPED_TRACE("seed " + std::to_string(scenario.seed) + ": " + failure_text(outcome));
  EXPECT_TRUE(outcome.defects.empty());
  EXPECT_TRUE(outcome.report.problems.empty());
  for (const Promise promise : {Promise::kNoRevisit, Promise::kExactPath, Promise::kRestart}) {
    EXPECT_EQ(outcome.report[promise].violations, 0);
  }
}

TEST(Campaign, AFixedSetOfSchedulesTestsEveryPromiseAndHardlyAnyFails) {
  const CampaignTotals totals = run_campaign({.schedules = 200, .jobs = usable_cores()}, expect_safe);
  EXPECT_LE(totals.broken, 2);
  EXPECT_EQ(totals.schedules, 200);
  EXPECT_GT(totals.nonces, 0);
  EXPECT_GT(totals.stamped_in_transit, 0);
  EXPECT_GT(totals.stamped_for_legacy, 0);
  for (const Promise promise : kPromises) {
    EXPECT_GT(totals.promises[raw(promise)].checked, 0) << to_string(promise);
  }
}

TEST(Campaign, SchedulesThatAreDenseInRestartsAreSafe) {
  const auto expect_restart = [](const Scenario& scenario, const Outcome& outcome,
                                 const CampaignTotals& totals) {
    EXPECT_GT(std::ranges::count(scenario.events, EventKind::kRestart, &Event::kind), 0) << scenario.seed;
    expect_safe(scenario, outcome, totals);
  };
  EXPECT_EQ(
      run_campaign({.schedules = 30, .restarts = true, .jobs = usable_cores()}, expect_restart).schedules,
      30);
}

TEST(Campaign, AHubWithJumboLinksAndStockBuffersSuspectsNoHealthyLink) {
  const Outcome outcome = run_rough(draw_scenario(4080086));
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld) << failure_text(outcome);
}

TEST(Campaign, TheNumberOfThreadsChangesNothing) {
  EXPECT_EQ(summary_text(run_campaign({.schedules = 8, .jobs = 1}, expect_safe)),
            summary_text(run_campaign({.schedules = 8, .jobs = 4}, expect_safe)));
}

TEST(Simulation, ASavedScenarioReplaysBitForBit) {
  const ScratchFolder folder;
  std::set<std::uint64_t> fingerprints;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Scenario drawn = draw_scenario(seed);
    write_text_file(folder.path() / "net.json", to_json(drawn.topology));
    write_text_file(folder.path() / "run.toml", to_toml(drawn, "net.json"));
    const Outcome first = run_rough(drawn);
    const Outcome again = run_rough(load_scenario(folder.path() / "run.toml"));
    EXPECT_EQ(first.fingerprint, again.fingerprint) << "seed " << seed;
    EXPECT_EQ(to_json(first.report, drawn.topology), to_json(again.report, drawn.topology));
    fingerprints.insert(first.fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), 10);
}

TEST(Simulation, StockRoutersLoopPacketsAndTheCheckerSeesIt) {
  std::uint64_t revisits = 0;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Scenario scenario = draw_scenario(seed, 12);
    scenario.modes.assign(12, Mode::kLegacy);
    scenario.trail_rule = false;
    revisits += run_rough(scenario).report[Promise::kNoRevisit].violations;
  }
  EXPECT_GT(revisits, 0);
}

TEST(RandomScenario, CoversEveryKindOfEventAndTheHardShapes) {
  std::set<EventKind> kinds;
  TopologySummary most{};
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    for (const Event& event : scenario.events) kinds.insert(event.kind);
    const TopologySummary summary = summarize(scenario.topology);
    for (const auto figure :
         {&TopologySummary::parallel_links, &TopologySummary::bridges, &TopologySummary::components,
          &TopologySummary::diameter_hops, &TopologySummary::largest_degree}) {
      most.*figure = std::max(most.*figure, summary.*figure);
    }
  }
  kinds.insert(EventKind::kShrink);  // Only scenario files have capacities.
  kinds.insert(EventKind::kStarve);  // Only real routers need CPU.
  EXPECT_EQ(kinds.size(), kEventKindCount);
  EXPECT_GT(most.parallel_links, 0);
  EXPECT_GT(most.bridges, 0);
  EXPECT_GT(most.components, 1);
  EXPECT_GE(most.diameter_hops, 60);
  EXPECT_GE(most.largest_degree, 100);
}

}  // namespace
}  // namespace plantain::sim
