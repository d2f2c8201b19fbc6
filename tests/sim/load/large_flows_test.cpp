// TCP gets no less from upgraded routers than from shortest paths, and more where there is room.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

struct Play {
  double second_way_mbps = 0;  // The default route has 20.
  std::string_view transfers;  // From s or t to z, by a.
  std::string_view upgraded;
  bool are_rates_stated = true;
};

// Of the last transfer, from 6 s on.
std::vector<double> mbps_by_second(const Play& play) {
  const ScratchFolder folder;
  folder.write("map.json", fmt::format(R"({{
    "routers": [{{"name": "s"}}, {{"name": "t"}}, {{"name": "a"}}, {{"name": "b"}}, {{"name": "z"}}],
    "links": [{{"a": "s", "b": "a", "capacity_mbps": 1000}}, {{"a": "t", "b": "a", "capacity_mbps": 1000}},
              {{"a": "a", "b": "z", "cost": 10, "capacity_mbps": 20, "delay_ms": 5}},
              {{"a": "a", "b": "b", "cost": 10, "capacity_mbps": {}, "delay_ms": 5}},
              {{"a": "b", "b": "z", "capacity_mbps": 1000}}]}})",
                                       play.second_way_mbps));
  const std::string text = fmt::format(
      "topology = 'map.json'\nduration_s = 20\nupgraded = {}\ncapacity = {{ room = false, known = {} }}\n"
      "traffic = {{ transfers = [{}] }}",
      play.upgraded, play.are_rates_stated, play.transfers);
  const Report report = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1}).report;
  const std::vector<double>& seconds = report.transfers.back().mbps_by_second;
  return {seconds.begin() + 6, seconds.end()};
}

double least_mbps(const Play& play) { return std::ranges::min(mbps_by_second(play)); }

TEST(LargeFlows, ALoneTransferIsNeverMovedToAThinWay) {
  for (const std::string_view upgraded : {"['a']", "1.0"}) {
    for (const bool are_rates_stated : {true, false})
      EXPECT_GT(least_mbps({2, "{ pair = ['s', 'z'] }", upgraded, are_rates_stated}), 14)
          << upgraded << are_rates_stated;
  }
}

TEST(LargeFlows, TwoTransfersGetAWayEach) {
  for (const std::string_view upgraded : {"['a']", "1.0"})
    EXPECT_GT(least_mbps({20, "{ pair = ['s', 'z'], flows = 2 }", upgraded}), 30) << upgraded;
}

// The first has given the default route a price that sends nearly every new flow the other way.
TEST(LargeFlows, ALaterTransferGetsItsShareOfTheDefaultRoute) {
  for (const std::string_view upgraded : {"['a']", "1.0"}) {
    const std::vector<double> seconds =
        mbps_by_second({2, "{ pair = ['s', 'z'] }, { pair = ['t', 'z'], from = 5 }", upgraded});
    EXPECT_GT(std::ranges::min(std::span(seconds).subspan(4)), 4) << upgraded;
  }
}

}  // namespace
}  // namespace plantain::sim
