#include <gmock/gmock.h>

#include "scenario/square.hpp"
#include "support/refusal.hpp"

namespace plantain {
namespace {

using testing::HasSubstr;

TEST(ScenarioFile, WhatIsWrittenReadsBackTheSame) {
  const Scenario scenario = load_on_square(R"(
    upgraded = 0.5
    mtu = 1400
    trail_rule = false
    events = [
      { at = 9, do = "link_cut", link = ["b", "a", 1], one_way = true },
      { at = 1.000001, do = "impair", link = ["a", "b"], loss = 0.01, duplicate = 0.2, reorder = 0.3, delay_ms = 1.5, max_datagram = 600 },
      { at = 2, do = "restart", router = "d\"é", disk = "old", clock_offset_s = -3600, mode = "legacy" },
      { at = 2, do = "impair", link = ["b", "c"], loss = 0.1, burst = 5, data_only = true, rate_mbps = 0.3 },
      { at = 2, do = "stall", router = "b", ms = 120.5, loss = 0.3 },
      { at = 3, do = "partition", routers = ["a", "c"] },
      { at = 4, do = "overload", factor = 2.5 },
      { at = 5, do = "drain", router = "a" },
      { at = 6, do = "heal" }]
    timers = { beat_ms = 20.5, suspect_ms = 90 }
    traffic = { flows = 10, pps = 1e3, sizes = 1500, pairs = [["a", "c"]], traced = 0.5, sweep_pps = 7, rests = [{ from = 1, to = 2.5 }], probes = { pairs = 3, traced = 1, flows = 400 }, weights = [1, 0.3, 2, 0] }
    capacity = { load = 1.5, queue_ms = 7.5, known = false, room = false }
    churn = [{ per_second = 3, kinds = ["cost", "link_down", "crash", "drain", "stall"], stall_ms = [5, 50], stall_loss = 0.1 }])");
  const ScratchFolder folder;
  folder.write("t.json", kSquare);
  const Scenario again = load_scenario(folder.write("s.toml", to_toml(scenario, "t.json")));

  EXPECT_GT(scenario.events.size(), 100);
  EXPECT_EQ(again.events, scenario.events);
  EXPECT_EQ(again.traffic, scenario.traffic);
  EXPECT_EQ(again.capacity, (CapacitySettings{1.5, 7500us, false, false}));
  EXPECT_EQ(again.modes, scenario.modes);
  EXPECT_EQ(again.timers, scenario.timers);
  EXPECT_EQ(again.mtu, 1400);
  EXPECT_FALSE(again.trail_rule);
}

TEST(ScenarioFile, DemandsAreWrittenOutSoThatASavedRunNeedsNoOtherFile) {
  const ScratchFolder folder;
  folder.write("t.json", kSquare);
  folder.write("x.demands", "DEMANDS 3\nlabel src dest bw\nd0 0 0 5\nd1 0 2 1500\nd2 3 1 7\n");
  const Scenario scenario = load_scenario(
      folder.write("s.toml", "topology = 't.json'\nduration_s = 1\ntraffic = { demands = 'x.demands' }"));
  EXPECT_EQ(scenario.traffic.demands, (std::vector<PairDemand>{{{0, 2}, 1.5}, {{3, 1}, 0.007}}));
  folder.write("x.demands", "");
  EXPECT_EQ(load_scenario(folder.write("s.toml", to_toml(scenario, "t.json"))).traffic, scenario.traffic);
}

TEST(ScenarioFile, ALinkIsNamedFromEitherEnd) {
  const Scenario scenario = load_on_square(R"(events = [
      { at = 1, do = "link_up", link = ["b", "a"] }, { at = 2, do = "link_up", link = ["b", "a", 1] }])");
  EXPECT_EQ(scenario.events[0].link, (LinkEnd{0, 1}));
  EXPECT_EQ(scenario.events[1].link, (LinkEnd{4, 0}));
}

TEST(ScenarioFile, TheSeedDecidesEveryDraw) {
  const std::string text = "seed = 4\nchurn = [{ per_second = 1, kinds = ['link_cut'] }]";
  EXPECT_EQ(load_on_square(text).events, load_on_square(text, 4).events);
  EXPECT_NE(load_on_square(text).events, load_on_square(text, 5).events);
}

TEST(ScenarioFile, AMistakeIsNamedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"upgraded = ['x']", "\"x\""},
      {"events = [{ at = 1, do = 'link_cutt', link = ['a', 'b'] }]", "link_cut"},
      {"events = [{ at = 1, do = 'link_cut', link = ['a', 'c'] }]", "link"},
      {"events = [{ at = 1, do = 'crash', router = 'a', disk = 'old' }]", "disk"},
      {"events = [{ at = 1, do = 'drain' }]", "either a router or a link"},
      {"events = [{ at = 101, do = 'heal' }]", "after duration_s"},
      {"traffic = { pps = 5 }", "set flows"},
      {"traffic = { pairs = [['a', 'a']] }", "two different routers"},
      {"churn = [{ per_second = 10000, kinds = ['cost'] }]", "at most 200,000"},
      {"events = [{ at = 1, do = 'stall', router = 'a', ms = 201 }]", "200"},
      {"events = [{ at = 1, do = 'shrink' }]", "shrink"},
      {"churn = [{ per_second = 1, kinds = ['stall'], stall_ms = [30, 20] }]", "[shortest, longest]"},
      {"churn = [{ per_second = 1, kinds = ['cost'], hold_s = [3, 2] }]", "[shortest, longest]"},
      {"churn = [{ per_second = 1, kinds = ['cost'], hold_s = 3, isolated = true }]", "batch / per_second"},
      {"churn = [{ per_second = 1, kinds = ['cost'], hold_s = 3, to = 2 }]", "so long"},
      {"traffic = { weights = [1, 2] }", "2 weights for 4 routers"},
      {"traffic = { weights = [1, 0, 0, 0] }", "no pair any traffic"},
      {"traffic = { demands = [[0, 1, 5]], pairs = [['b', 'a']] }", "no pair any traffic"},
      {"traffic = { weights = [1, 1, 1, 1], demands = 'x' }", "not both"},
      {"capacity = { load = 0.5 }", "scaled to the traffic"},
      {"timers = { suspect_ms = 900 }", "at least suspect_ms"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT(refusal_of([&] { load_on_square(mistake.first); }),
                AllOf(HasSubstr("s.toml:3"), HasSubstr(mistake.second)));
  }
}

TEST(ScenarioFile, ChurnHoldsEachChangeForTheTimeGiven) {
  const Scenario scenario =
      load_on_square("churn = [{ per_second = 1, kinds = ['link_cut'], hold_s = [2.2, 3] }]");
  ASSERT_GT(scenario.events.size(), 40);
  std::map<LinkIndex, Duration> cut_at;
  for (const Event& event : scenario.events) {
    Duration& at = cut_at[event.link.value().link];
    if (event.kind == EventKind::kLinkCut) at = event.at;
    const Duration held = event.at - at;
    EXPECT_TRUE(event.kind == EventKind::kLinkCut || (held >= 2200ms && held <= 3s)) << held / 1ms;
  }
}

TEST(ScenarioFile, EveryScenarioInTheRepositoryLoads) {
  int count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(PLANTAIN_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(load_scenario(entry.path())) << entry.path();
    ++count;
  }
  EXPECT_GT(count, 3);
}

}  // namespace
}  // namespace plantain
