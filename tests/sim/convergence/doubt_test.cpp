// A pair goes on spreading through a false alarm, and a real failure costs it no packet for that (rule M7).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

// Two ways from a to z, and no way back from a failure but through the trail.
constexpr std::string_view kRing = R"({
  "routers": [{"name": "a"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "s"}, {"name": "z"}],
  "links": [{"a": "a", "b": "p"}, {"a": "p", "b": "z"},
            {"a": "a", "b": "q"}, {"a": "q", "b": "r"}, {"a": "r", "b": "s"}, {"a": "s", "b": "z"}]})";

Report run(std::string_view upgraded, std::string_view event, double seconds) {
  const ScratchFolder folder;
  folder.write("map.json", kRing);
  const std::string text = fmt::format(
      "topology = 'map.json'\nduration_s = {}\nupgraded = {}\nevents = [{{ {} }}]\n[traffic]\nflows = 1\npps "
      "= 1\n"
      "sweep_pps = 0\nprobes = {{ pps = 1000, flows = 64, traced = 1, pairs = [['a', 'z']] }}",
      seconds, upgraded, event);
  const Outcome outcome = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1});
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld) << upgraded << ", " << event;
  return outcome.report;
}

constexpr std::array kModes{"1.0", "['a', 'z']"};

TEST(Doubt, APairSpreadsThroughAStallAnywhereOnItsPaths) {
  for (const std::string_view upgraded : kModes) {
    for (const std::string_view victim :
         {"router = 'p'", "router = 'r'", "link = ['a', 'q']", "link = ['s', 'z']"}) {
      const Report report = run(upgraded, fmt::format("at = 4.99, do = 'stall', ms = 180, {}", victim), 5.6);
      EXPECT_GT(report.false_cost_outs, 0) << victim;
      EXPECT_EQ(report[Promise::kSpreading].checked, 1) << victim;
      EXPECT_EQ(report.packets.delivered, report.packets.sent) << victim;
      EXPECT_EQ(report.packets.downgraded, 0) << victim;
    }
  }
}

// A quarter of the flows take the cut link, and the source hears of it within about 40 ms.
TEST(Doubt, ACutLosesOnlyThePacketsThatHadLeftTheSource) {
  for (const std::string_view upgraded : kModes) {
    const Report report = run(upgraded, "at = 1, do = 'link_cut', link = ['s', 'z']", 4);
    EXPECT_LE(report.packets.sent - report.packets.delivered, 15);
  }
}

constexpr std::string_view kChange = "at = 0.5, do = 'cost', link = ['a', 'p'], cost = 2 }, { ";

TEST(Doubt, NoFlowWaitsJustAfterAChangeWhenNoSpreadingIsOwed) {
  for (const std::string_view upgraded : kModes) {
    const Report report =
        run(upgraded, fmt::format("{}at = 2, do = 'link_cut', link = ['a', 'q']", kChange), 5);
    EXPECT_LE(report.events.at(1).disruption.value(), 30ms);
  }
}

TEST(Doubt, APairSpreadsThroughAStallFiveSecondsAfterAChange) {
  for (const std::string_view upgraded : kModes) {
    const Report report =
        run(upgraded, fmt::format("{}at = 5.49, do = 'stall', ms = 180, link = ['a', 'q']", kChange), 6.1);
    EXPECT_EQ(report[Promise::kSpreading].checked, 1);
    EXPECT_EQ(report.packets.downgraded, 0);
  }
}

}  // namespace
}  // namespace plantain::sim
