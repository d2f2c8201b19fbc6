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
constexpr std::string_view kFourEqualWays = R"({
  "routers": [{"name": "a"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "s"}, {"name": "z"}],
  "links": [{"a": "a", "b": "p", "capacity_mbps": 1000}, {"a": "p", "b": "z", "capacity_mbps": 10},
            {"a": "a", "b": "q"}, {"a": "q", "b": "z", "capacity_mbps": 10},
            {"a": "a", "b": "r"}, {"a": "r", "b": "z", "capacity_mbps": 10},
            {"a": "a", "b": "s"}, {"a": "s", "b": "z", "capacity_mbps": 10}]})";
constexpr std::string_view kSmallestFirst = R"({
  "routers": [{"name": "a"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "s"}, {"name": "z"}],
  "links": [{"a": "a", "b": "p", "capacity_mbps": 1000}, {"a": "p", "b": "z", "capacity_mbps": 6},
            {"a": "a", "b": "q"}, {"a": "q", "b": "z", "capacity_mbps": 12},
            {"a": "a", "b": "r"}, {"a": "r", "b": "z", "capacity_mbps": 8},
            {"a": "a", "b": "s", "cost": 2}, {"a": "s", "b": "z", "capacity_mbps": 12}]})";
constexpr std::string_view kRing = R"({
  "routers": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d"}, {"name": "e"}, {"name": "f"}, {"name": "z"}],
  "links": [{"a": "a", "b": "z", "cost": 5, "capacity_mbps": 10}, {"a": "a", "b": "b"}, {"a": "b", "b": "c"},
            {"a": "c", "b": "d"}, {"a": "d", "b": "e"}, {"a": "e", "b": "f"}, {"a": "f", "b": "z"}]})";
constexpr std::string_view kRingWithSmallShortCut = R"({
  "routers": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d"}, {"name": "e"}, {"name": "z"}],
  "links": [{"a": "a", "b": "z", "cost": 4, "capacity_mbps": 4}, {"a": "a", "b": "b", "capacity_mbps": 10},
            {"a": "b", "b": "c", "capacity_mbps": 10}, {"a": "c", "b": "d", "capacity_mbps": 10},
            {"a": "d", "b": "e", "capacity_mbps": 10}, {"a": "e", "b": "z", "capacity_mbps": 10}]})";
constexpr std::string_view kThreeLongWays = R"({
  "routers": [{"name": "a"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "z"}],
  "links": [{"a": "a", "b": "p", "capacity_mbps": 1000, "delay_ms": 150}, {"a": "p", "b": "z", "capacity_mbps": 10},
            {"a": "a", "b": "q", "delay_ms": 150}, {"a": "q", "b": "z", "capacity_mbps": 10},
            {"a": "a", "b": "r", "delay_ms": 150}, {"a": "r", "b": "z", "capacity_mbps": 10}]})";
constexpr std::string_view kFailure =
    "{ at = 10, do = 'link_cut', link = ['a', 'z'] }, { at = 16, do = 'link_up', link = ['a', 'z'] }";

struct Play {
  std::string_view map;
  double mbps = 0;
  double load = 0;  // Of the default route.
  std::string_view events;
  int from_s = 0;  // Traffic begins at 9 s, when the lab's links have their capacities.
  int to_s = 0;
  std::string_view upgraded = "1.0";
};

// The share of the packets sent between those times that was lost.
double loss_in(const Play& play, int seed = 1) {
  const ScratchFolder folder;
  folder.write("map.json", play.map);
  const std::string text = fmt::format(
      "topology = 'map.json'\nduration_s = {}\nseed = {}\nupgraded = {}\n"
      "capacity = {{ load = {} }}\nevents = [{}]\n"
      "[traffic]\nflows = 4096\npps = {}\nsizes = 1028\nzipf = 0\ntraced = 0\npairs = [['a', 'z']]\n"
      "sweep_pps = 0\nprobes = {{ pairs = 0 }}\nrests = [{{ from = 0.1, to = 9 }}]",
      play.to_s, seed, play.upgraded, play.load, play.events, static_cast<int>(play.mbps * 1e6 / 8 / 1080));
  const Report report = simulate(load_scenario(folder.write("s.toml", text)), {}, {.threads = 1}).report;
  DeliveryBin total;
  for (const DeliveryBin& bin : std::span(report.delivery).subspan(1s * play.from_s / report.bin_width)) {
    total.sent += bin.sent;
    total.delivered += bin.delivered;
  }
  return 1 - static_cast<double>(total.delivered) / static_cast<double>(total.sent);
}

double mean_loss_in(const Play& play) {
  constexpr int kSeeds = 10;
  double sum = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) sum += loss_in(play, seed);
  return sum / kSeeds;
}

TEST(Repricing, DetoursOutlastAStall) {
  EXPECT_LT(loss_in({kThreeWays, 20, 2, "{ at = 15, do = 'stall', router = 's', ms = 40 }", 15, 19}), 0.005);
}

TEST(Repricing, APriceOutlastsTheLullOfAStall) {
  constexpr std::string_view kStall = "{ at = 17, do = 'stall', router = 'p', ms = 150 }";
  constexpr std::string_view kThinSecondWay = R"({
    "routers": [{"name": "a"}, {"name": "p"}, {"name": "z"}],
    "links": [{"a": "a", "b": "z", "capacity_mbps": 60}, {"a": "a", "b": "p"},
              {"a": "p", "b": "z", "capacity_mbps": 5}]})";
  EXPECT_LT(mean_loss_in({kThinSecondWay, 30, 0.5, kStall, 18, 20}), 0.003);
}

TEST(Repricing, PricesWaitForDistantSourcesToAnswer) {
  EXPECT_LT(mean_loss_in({kThreeLongWays, 25.5, 2.55, "", 13, 20}), 0.001);
}

TEST(Repricing, DetoursOutlastARestart) {
  EXPECT_LT(loss_in({kThreeWays, 20, 2, "{ at = 13, do = 'restart', router = 's' }", 15, 18}), 0.001);
}

TEST(Repricing, ASlowLinkThatDropsShedsAPairsFloor) {
  EXPECT_LT(loss_in({kLargeAndSmall, 8.8, 8.8 / 24, "", 13, 24}), 0.001);
}

TEST(Repricing, PricesInSeriesEndWhenTheFailureDoes) {
  EXPECT_LT(loss_in({kRing, 14, 1.4, kFailure, 18, 21}), 0.001);
}

TEST(Repricing, LowPricesInSeriesOverfillAMendedLinkOnlyBriefly) {
  EXPECT_LT(mean_loss_in({kRingWithSmallShortCut, 8.8, 2.2, kFailure, 16, 18}), 0.02);
}

TEST(Repricing, ADrainedRouterStillBalancesItsOwnTraffic) {
  EXPECT_LT(
      loss_in({kThreeWays, 20, 2, "{ at = 13, do = 'drain', router = 'a' }", 15, 18, "['a', 'p', 'q', 'r']"}),
      0.001);
}

TEST(Repricing, ALinkOrRouterThatAllWaysMustCrossEndsNoBalancing) {
  for (const std::string_view event :
       {"{ at = 13, do = 'impair', link = ['a', 's'], loss = 0.03 }",
        "{ at = 13, do = 'drain', link = ['a', 's'] }", "{ at = 13, do = 'drain', router = 's' }"})
    EXPECT_LT(loss_in({kThreeWays, 16, 1.6, event, 15, 18, "['a', 'p', 'q', 'r']"}), 0.001) << event;
}

TEST(Repricing, ALossyLinkReturnsWithItsPrice) {
  constexpr std::string_view kLoss =
      "{ at = 12, do = 'impair', link = ['p', 'z'], loss = 0.2 }, { at = 19, do = 'link_up', link = ['p', "
      "'z'] }";
  EXPECT_LT(mean_loss_in({kThreeWays, 16, 1.6, kLoss, 21, 24, "['s']"}), 0.001);
}

TEST(Repricing, APriceThatIsStillNeededOutlastsGoodNews) {
  constexpr std::string_view kDrain =
      "{ at = 11, do = 'drain', router = 'q' }, { at = 16, do = 'undrain', router = 'q' }";
  EXPECT_LT(mean_loss_in({kSmallestFirst, 18, 3, kDrain, 16, 19, "['a']"}), 0.001);
}

TEST(Repricing, NearlyFullWaysDoNotPushTheirLoadBackAndForth) {
  EXPECT_LT(mean_loss_in({kFourEqualWays, 37.2, 3.72, "", 11, 14}), 0.001);
}

}  // namespace
}  // namespace plantain::sim
