// How long a silent failure disturbs traffic, and what stalls cost for that (rules L11 to L13).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

// From a to z by m, and dearer by n and m, and dearer still by x. The bystanders only make the network large.
std::string map_with(int bystanders) {
  std::string routers = R"({"name": "a"}, {"name": "m"}, {"name": "n"}, {"name": "z"}, {"name": "x0"})";
  std::string links = R"({"a": "a", "b": "m", "cost": 1, "delay_ms": 0.5})";
  const auto join = [&](std::string_view a, std::string_view b, int cost) {
    links += fmt::format(R"(, {{"a": "{}", "b": "{}", "cost": {}, "delay_ms": 0.5}})", a, b, cost);
  };
  join("m", "z", 1);
  join("a", "n", 1);
  join("n", "m", 1);
  join("a", "x0", 9);
  join("x0", "z", 9);
  for (int number = 1; number <= bystanders; ++number) {
    routers += fmt::format(R"(, {{"name": "x{}"}})", number);
    join(fmt::format("x{}", number), fmt::format("x{}", number / 8), 1);
  }
  return fmt::format(R"({{"routers": [{}], "links": [{}]}})", routers, links);
}

Report run(const std::string& map, std::string_view events, double seconds) {
  const ScratchFolder folder;
  folder.write("map.json", map);
  const std::string text = fmt::format(
      "topology = 'map.json'\nduration_s = {}\nupgraded = 0.0\nevents = [{}]\n[traffic]\nflows = 1\npps = 1\n"
      "sweep_pps = 0\nprobes = {{ pps = 1000, flows = 64, traced = 1, pairs = [['a', 'z']] }}",
      seconds, events);
  const Outcome outcome = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1});
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld) << events;
  return outcome.report;
}

TEST(Proofs, ACutDisturbsNextToNothingInANetworkOfAnySize) {
  for (const int bystanders : {0, 400}) {
    const Report report = run(map_with(bystanders), "{ at = 0.5, do = 'link_cut', link = ['a', 'm'] }", 3);
    EXPECT_LE(report.events.at(0).disruption.value(), 5ms) << bystanders;
    EXPECT_EQ(report.packets.delivered, report.packets.sent) << bystanders;
  }
}

TEST(Proofs, TheIndirectProbeKeepsOutOfTheLinksTrench) {
  const std::string map =
      R"({"routers": [{"name": "a"}, {"name": "m"}, {"name": "n"}, {"name": "x"}, {"name": "z"}],
    "links": [{"a": "a", "b": "z", "risk_groups": ["trench"]}, {"a": "a", "b": "m", "risk_groups": ["trench"]},
              {"a": "m", "b": "x"}, {"a": "a", "b": "n", "cost": 9}, {"a": "n", "b": "x"}, {"a": "x", "b": "z"}]})";
  const Report report = run(map, "{ at = 0.5, do = 'link_cut', risk_group = 'trench' }", 3);
  EXPECT_LE(report.events.at(0).disruption.value(), 12ms);
}

// The traffic's next choice leads into the dead router too, by a link that was idle.
TEST(Proofs, AllNeighboursOfADeadRouterLeaveItTogether) {
  for (const int bystanders : {0, 400}) {
    const Report report = run(map_with(bystanders), "{ at = 0.5, do = 'crash', router = 'm' }", 3);
    EXPECT_LE(report.events.at(0).disruption.value(), 30ms) << bystanders;
  }
}

TEST(Proofs, StallsTooShortForTheTimersRaiseOneAlarmInAll) {
  std::string of_links;
  std::string of_routers;
  for (int number = 1; number <= 8; ++number) {
    const std::string stall = fmt::format("{{ at = {}, do = 'stall', ms = 16, ", number * 0.5);
    of_links += stall + (number % 2 == 0 ? "link = ['m', 'z'] }," : "link = ['a', 'm'] },");
    of_routers += stall + "router = 'm' },";
  }
  EXPECT_LE(run(map_with(0), of_links, 5).false_cost_outs, 1);
  EXPECT_EQ(run(map_with(0), of_routers, 5).false_cost_outs, 0);
}

}  // namespace
}  // namespace plantain::sim
