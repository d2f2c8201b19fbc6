// A bundle carries what its members together have room for, whoever is upgraded.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

constexpr double kWireMbps = 93;

struct Story {
  std::string upgraded;
  int members = 4;
  double load = 0.65;  // Of all members together.
  std::string settings;
  bool has_way_round = false;
  int seconds = 7;
  double zipf = 0;
};

// From a to z by p, q and r, which two bundles in a row join. The way round, by w, costs the same.
Report run(const Story& story) {
  std::string links =
      R"({"a": "a", "b": "p", "capacity_mbps": 9999}, {"a": "r", "b": "z", "capacity_mbps": 9999})";
  for (int member = 0; member < story.members; ++member) {
    links += fmt::format(R"(, {{"a": "p", "b": "q", "capacity_mbps": {1}, "delay_ms": {0}}},
                            {{"a": "q", "b": "r", "capacity_mbps": {1}, "delay_ms": {0}}})",
                         1 + member % 3, kWireMbps / story.members / story.load);
  }
  links += R"(, {"a": "a", "b": "w", "cost": 2, "capacity_mbps": 9999})";
  if (story.has_way_round) links += R"(, {"a": "w", "b": "z", "cost": 2, "capacity_mbps": 9999})";
  const ScratchFolder folder;
  folder.write("map.json", fmt::format(R"({{"routers": [{{"name": "a"}}, {{"name": "p"}}, {{"name": "q"}},
      {{"name": "r"}}, {{"name": "w"}}, {{"name": "z"}}], "links": [{}]}})",
                                       links));
  const Scenario scenario = load_scenario(folder.write(
      "s.toml",
      fmt::format("topology = 'map.json'\nduration_s = {}\nupgraded = [{}]\ncapacity = {{}}\n{}\n"
                  "[traffic]\nflows = 20000\npps = 8000\nsizes = 1200\nzipf = {}\npairs = [['a', 'z']]\n"
                  "probes = {{ pairs = [['a', 'z']], flows = 256 }}\nsweep_pps = 0",
                  story.seconds, story.upgraded, story.settings, story.zipf)));
  const Outcome outcome = simulate(scenario, {}, {.collect_paths = true});
  EXPECT_THAT(outcome.defects, testing::IsEmpty());
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld) << summary_text(outcome.report);
  return outcome.report;
}

TEST(Bundles, LegacyRoutersShareThemForAnyEnds) {
  for (const char* upgraded : {"", "'a', 'z'", "'a'", "'z'", "'p', 'q', 'r'"}) {
    SCOPED_TRACE(upgraded);
    const Report report = run({upgraded});
    EXPECT_EQ(report.packets.delivered, report.packets.sent);
    EXPECT_EQ(report.packets.downgraded, 0);
    EXPECT_EQ(report.reordered_share, 0);
    EXPECT_LT(report.capacity.fullest_link, 0.75);
  }
}

// No router has paths for so many, so prices must not take the flows off the default route.
TEST(Bundles, ANearlyFullOneOfTwelveStaysSharedBesideUpgradedRouters) {
  for (const char* upgraded : {"'a', 'p', 'q', 'r'", "'p'", "'q'"}) {
    SCOPED_TRACE(upgraded);
    const Report report = run({.upgraded = upgraded, .members = 12, .load = 0.87, .seconds = 10});
    EXPECT_GT(report.capacity.delivered_share(), 0.9995);
  }
}

TEST(Bundles, AnUpgradedPairPlansAPathOnEachMember) {
  const Report report = run({.upgraded = "'a', 'p', 'q', 'r', 'z'", .members = 8, .load = 0.7});
  EXPECT_EQ(report.packets.delivered, report.packets.sent);
  EXPECT_LT(report.capacity.fullest_link, 0.8);
}

TEST(Bundles, OnlyAFailedMembersFlowsMove) {
  for (const char* upgraded : {"", "'a', 'z'"}) {
    for (const int member : {0, 2}) {
      SCOPED_TRACE(fmt::format("{} and member {}", upgraded, member));
      const Report report =
          run({.upgraded = upgraded,
               .load = 0.5,
               .settings = fmt::format("events = [{{ at = 1, do = 'link_down', link = ['p', 'q', {0}] }},"
                                       "{{ at = 4, do = 'link_up', link = ['p', 'q', {0}] }}]",
                                       member),
               .has_way_round = true});
      EXPECT_EQ(report.packets.downgraded, 0);
      EXPECT_GT(report.flows_moved_per_change, 0.05);
      EXPECT_LT(report.flows_moved_per_change, 0.33);
    }
  }
}

TEST(Bundles, SourcesSteerRoundAnyMemberThatALargeFlowFills) {
  for (const char* upgraded : {"'a'", "'a', 'p', 'q'"}) {
    SCOPED_TRACE(upgraded);
    const Report report =
        run({.upgraded = upgraded, .load = 0.8, .has_way_round = true, .seconds = 12, .zipf = 1.1});
    EXPECT_GT(report.capacity.delivered_share(), 0.999);
  }
}

}  // namespace
}  // namespace plantain::sim
