// Shares that follow load, with packets. Each network has room, but not on its default routes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

// From s to t there are three ways, by p, q and r, in order of cost. Each end has a customer's router, a and
// z.
constexpr std::string_view kThreeWays = R"({
  "routers": [{"name": "a"}, {"name": "s"}, {"name": "p"}, {"name": "q"}, {"name": "r"}, {"name": "t"}, {"name": "z"}],
  "links": [{"a": "a", "b": "s", "cost": 9, "capacity_mbps": 1000}, {"a": "t", "b": "z", "cost": 9, "capacity_mbps": 1000},
            {"a": "s", "b": "p", "cost": 5, "capacity_mbps": 100}, {"a": "p", "b": "t", "cost": 5, "capacity_mbps": 100},
            {"a": "s", "b": "q", "cost": 7, "capacity_mbps": 40, "delay_ms": 3}, {"a": "q", "b": "t", "cost": 7, "capacity_mbps": 40},
            {"a": "s", "b": "r", "cost": 9, "capacity_mbps": 100, "delay_ms": 6}, {"a": "r", "b": "t", "cost": 9, "capacity_mbps": 100}]})";
constexpr std::string_view kUnequalLinks = R"({
  "routers": [{"name": "a"}, {"name": "z"}],
  "links": [{"a": "a", "b": "z", "capacity_mbps": 100}, {"a": "a", "b": "z", "capacity_mbps": 1000}]})";
constexpr std::string_view kLargeSmallLarge = R"({
  "routers": [{"name": "a"}, {"name": "p"}, {"name": "z"}],
  "links": [{"a": "a", "b": "p"}, {"a": "p", "b": "z"}, {"a": "a", "b": "z", "cost": 3, "capacity_mbps": 100},
            {"a": "a", "b": "z", "cost": 5, "capacity_mbps": 1000}]})";

Report run(std::string_view topology, int seconds, std::string_view settings,
           std::string_view traffic = "zipf = 0") {
  const ScratchFolder folder;
  folder.write("map.json", topology);
  const Scenario scenario = load_scenario(folder.write(
      "s.toml",
      fmt::format("topology = 'map.json'\nduration_s = {}\n{}\n[traffic]\nflows = 5000\npps = 6000\n"
                  "pairs = [['a', 'z']]\nsweep_pps = 0\n{}",
                  seconds, settings, traffic)));
  const Outcome outcome = simulate(scenario, {}, {});
  EXPECT_THAT(outcome.defects, ::testing::IsEmpty());
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld);
  return outcome.report;
}

TEST(Balancing, OneUpgradedRouterInTransitDoublesWhatLegacyEndsExchange) {
  constexpr std::string_view kSettings = "upgraded = ['s']\ncapacity = { load = 2 }";
  const Report settled = run(kThreeWays, 12, kSettings);
  const Report later = run(kThreeWays, 24, kSettings);
  EXPECT_LT(later.capacity.fullest_link, 0.97);
  // The longer run begins as the shorter does, so this is the share in its second half.
  EXPECT_LT(2 * later.reordered_share - settled.reordered_share, 1e-4);
}

TEST(Balancing, CapacitiesNeedNotBeConfigured) {
  run(kThreeWays, 16, "upgraded = ['s']\ncapacity = { load = 1.8, known = false }");
}

TEST(Balancing, DeliveryIsBackWithinTwoSecondsWhenTheNextBestWayIsTooSmall) {
  run(kThreeWays, 10,
      "upgraded = ['s']\ncapacity = { load = 0.7 }\nevents = [{ at = 2, do = 'crash', router = 'p' }]");
}

TEST(Balancing, AFewLargeFlowsFindAPlaceAndStay) {
  const Report report = run(kThreeWays, 25, "upgraded = ['s']\ncapacity = { load = 1.5 }", "zipf = 1.3");
  EXPECT_LT(report.reordered_share, 1e-3);
}

TEST(Balancing, APairsFloorGivesWayWithinTwoSecondsOfAFailure) {
  run(kLargeSmallLarge, 9, "capacity = { load = 0.7 }\nevents = [{ at = 2, do = 'crash', router = 'p' }]");
}

TEST(Balancing, ASmallLinkOfAPairKeepsOnlyWhatItCanCarry) {
  const Report report = run(kUnequalLinks, 18, "capacity = { load = 7 }");
  EXPECT_GT(report[Promise::kSpreading].checked, 0);
}

}  // namespace
}  // namespace plantain::sim
