// Networks with room for their load keep delivering it through faults, and over slow links.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

// From a by s to z, over three ways of 10 Mbit/s.
constexpr std::string_view kThreeWays = R"({
  "routers": [{"name": "a"}, {"name": "s"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "z"}],
  "links": [{"a": "a", "b": "s", "cost": 10, "capacity_mbps": 1000, "delay_ms": 5},
            {"a": "s", "b": "p", "cost": 10}, {"a": "p", "b": "z", "cost": 10, "capacity_mbps": 10},
            {"a": "s", "b": "q", "cost": 10}, {"a": "q", "b": "z", "cost": 18, "capacity_mbps": 10},
            {"a": "s", "b": "r", "cost": 10}, {"a": "r", "b": "z", "cost": 26, "capacity_mbps": 10}]})";
constexpr std::string_view kLargeAndSmall = R"({
  "routers": [{"name": "a"}, {"name": "z"}],
  "links": [{"a": "a", "b": "z", "capacity_mbps": 24}, {"a": "a", "b": "z", "cost": 5, "capacity_mbps": 2}]})";
constexpr std::string_view kRing = R"({
  "routers": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d"}, {"name": "e"}, {"name": "f"}, {"name": "z"}],
  "links": [{"a": "a", "b": "z", "cost": 5, "capacity_mbps": 10}, {"a": "a", "b": "b"}, {"a": "b", "b": "c"},
            {"a": "c", "b": "d"}, {"a": "d", "b": "e"}, {"a": "e", "b": "f"}, {"a": "f", "b": "z"}]})";

struct Play {
  std::string_view map;
  double mbps = 0;
  double load = 0;  // Of the default route.
  std::string_view events;
  int from_s = 0;  // Traffic begins at 9 s, when the lab's links have their capacities.
  int to_s = 0;
};

// The share of the packets sent between those times that was lost.
double loss_in(const Play& play) {
  const ScratchFolder folder;
  folder.write("map.json", play.map);
  const std::string text = fmt::format(
      "topology = 'map.json'\nduration_s = {}\nupgraded = 1.0\ncapacity = {{ load = {} }}\nevents = [{}]\n"
      "[traffic]\nflows = 4096\npps = {}\nsizes = 1028\nzipf = 0\ntraced = 0\npairs = [['a', 'z']]\n"
      "sweep_pps = 0\nprobes = {{ pairs = 0 }}\nrests = [{{ from = 0.1, to = 9 }}]",
      play.to_s, play.load, play.events, static_cast<int>(play.mbps * 1e6 / 8 / 1080));
  const Report report = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1}).report;
  DeliveryBin total;
  for (const DeliveryBin& bin : std::span(report.delivery).subspan(1s * play.from_s / report.bin_width)) {
    total.sent += bin.sent;
    total.delivered += bin.delivered;
  }
  return 1 - static_cast<double>(total.delivered) / static_cast<double>(total.sent);
}

TEST(Repricing, DetoursOutlastAStall) {
  EXPECT_LT(loss_in({kThreeWays, 20, 2, "{ at = 15, do = 'stall', router = 's', ms = 40 }", 15, 19}), 0.005);
}

TEST(Repricing, DetoursOutlastARestart) {
  EXPECT_LT(loss_in({kThreeWays, 20, 2, "{ at = 13, do = 'restart', router = 's' }", 15, 18}), 0.001);
}

TEST(Repricing, ASlowLinkThatDropsShedsAPairsFloor) {
  EXPECT_LT(loss_in({kLargeAndSmall, 8.8, 8.8 / 24, "", 13, 24}), 0.001);
}

TEST(Repricing, PricesInSeriesEndWhenTheFailureDoes) {
  constexpr std::string_view kFailure =
      "{ at = 10, do = 'link_cut', link = ['a', 'z'] }, { at = 16, do = 'link_up', link = ['a', 'z'] }";
  EXPECT_LT(loss_in({kRing, 14, 1.4, kFailure, 18, 21}), 0.001);
}

}  // namespace
}  // namespace plantain::sim
