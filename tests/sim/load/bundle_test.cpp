// A bundle carries what its members together have room for, whoever is upgraded.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "sim/load/load_story.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

constexpr double kWireMbps = 93;

struct Story {
  std::string upgraded;
  int members = 4;
  double load = 0.65;  // Of all members together.
  std::string settings;
  bool has_alternate_path = false;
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
  if (story.has_alternate_path) links += R"(, {"a": "w", "b": "z", "cost": 2, "capacity_mbps": 9999})";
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
               .has_alternate_path = true});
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
        run({.upgraded = upgraded, .load = 0.8, .has_alternate_path = true, .seconds = 12, .zipf = 1.1});
    EXPECT_GT(report.capacity.delivered_share(), 0.999);
  }
}

// Between routers 1 and 2, which are legacy. Routers 0 and 3 are the ends.
LoadStory parallel(const std::vector<double>& rates, bool is_stated, Mode ends = Mode::kLegacy) {
  LoadStory story{.modes = {ends, Mode::kLegacy, Mode::kLegacy, ends}, .demands = {{0, {3}}}};
  for (const double mbps : rates) story.links.push_back({1, 2, mbps, is_stated});
  story.links.push_back({0, 1, 1000});
  story.links.push_back({2, 3, 1000});
  return story;
}

double lost_seconds(const std::vector<StoryRecord::Bin>& bins, std::size_t from = 0) {
  double lost = 0;
  for (const auto& [sent, delivered] : std::span(bins).subspan(from))
    lost += sent > 0 ? 1 - delivered / sent : 0;
  return lost * (StoryRecord::kBin / 1.0s);
}

TEST(Bundles, MembersOfUnequalUnstatedRatesCarryWhatTheyHaveRoomFor) {
  const std::vector<std::pair<std::vector<double>, double>> cases{
      {{10, 1}, 4},           {{1, 10}, 4},    {{10, 1}, 8.5},
      {{40, 10, 10, 10}, 50}, {{100, 10}, 60}, {{10, 10, 10, 10, 10, 10, 10, 2}, 50}};
  for (const auto& [rates, mbps] : cases) {
    for (const Mode ends : {Mode::kLegacy, Mode::kMultipath}) {
      LoadStory story = parallel(rates, false, ends);
      story.steps = {{1s, LoadStory::Offer{0, mbps}}};
      const StoryRecord record = record_of(story, 15s);
      EXPECT_LT(lost_seconds(record.demands[0]), 0.1) << to_string(story);
      EXPECT_EQ(lost_seconds(record.demands[0], 30), 0) << to_string(story);
    }
  }
}

// The large one needs over four fifths of a member. With even shares it would lose a third.
TEST(Bundles, SmallFlowsLeaveAMemberThatALargeOneFills) {
  for (const bool is_stated : {true, false}) {
    for (const Mode source : {Mode::kLegacy, Mode::kMultipath}) {
      LoadStory story = parallel(std::vector(6, 10.0), is_stated);
      story.modes[0] = story.modes[1] = source;
      story.demands.push_back({.source = 0, .owners = {3}, .flows = 1});
      story.steps = {{1s, LoadStory::Offer{0, 24}}, {2s, LoadStory::Offer{1, 7.5}}};
      for (story.seed = 1; story.seed <= 2; ++story.seed) {
        const StoryRecord record = record_of(story, 20s);
        EXPECT_LT(lost_seconds(record.demands[0]), 0.02) << to_string(story);
        EXPECT_LT(lost_seconds(record.demands[1]), 1) << to_string(story);
      }
    }
  }
}

TEST(Bundles, ATransferLeavesAThinMember) {
  for (const std::vector<double>& rates : {std::vector<double>{10, 1}, {1, 10}, {10, 10, 10, 10}}) {
    LoadStory story = parallel(rates, false);
    story.transfers = {{.pair = {0, 3}, .from = 1s, .to = 30s}};
    story.steps = {{1s, LoadStory::Offer{0, 0.1}}};
    for (story.seed = 1; story.seed <= 3; ++story.seed) {
      const std::vector<double> mbps = record_of(story, 29s).transfers.at(0);
      EXPECT_GT(*std::min_element(mbps.begin() + 20, mbps.begin() + 28), 7.5) << to_string(story);
    }
  }
}

}  // namespace
}  // namespace plantain::sim
