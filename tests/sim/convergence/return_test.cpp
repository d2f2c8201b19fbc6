// A router that returns has every change installed, while the others may still be taking their turns.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

constexpr std::string_view kSquare = R"({
  "routers": [{"name": "s"}, {"name": "x"}, {"name": "y"}, {"name": "d"}],
  "links": [{"a": "s", "b": "x", "cost": 1}, {"a": "x", "b": "y", "cost": 1}, {"a": "y", "b": "d", "cost": 1},
            {"a": "s", "b": "d", "cost": 10}]})";

TEST(Return, JustAfterACostChangeItLosesNothingBetweenOtherRouters) {
  const ScratchFolder folder;
  folder.write("map.json", kSquare);
  for (const double back_at : {3.0, 3.05, 3.1, 3.2}) {
    const std::string text = fmt::format(
        "topology = 'map.json'\nduration_s = 6\nupgraded = []\n"
        "events = [{{ at = 0.5, do = 'stop', router = 'x' }}, "
        "{{ at = 3, do = 'cost', link = ['y', 'd'], cost = 100 }}, {{ at = {}, do = 'restart', router = 'x' "
        "}}]\n"
        "[traffic]\nflows = 10\npps = 1000\npairs = [['s', 'd']]\nsweep_pps = 0\nprobes = {{ pairs = 0 }}",
        back_at);
    const Report report = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1}).report;
    EXPECT_GT(report.packets.sent, 5000);
    EXPECT_EQ(report.packets.delivered, report.packets.sent) << back_at;
  }
}

}  // namespace
}  // namespace plantain::sim
