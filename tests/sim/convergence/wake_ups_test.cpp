// Waking is most of what a change costs a router, so the count is held down here, where it is exact.
#include <gtest/gtest.h>

#include "lab/scenario/churn.hpp"
#include "lab/sim/convergence.hpp"

namespace plantain::sim {
namespace {

TEST(WakeUps, AChangeWakesEachRouterAboutTwice) {
  Scenario scenario{.topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json")};
  scenario.modes = draw_modes(scenario.topology.routers().size(), 0.2, scenario.seed);
  add_churn(scenario,
            {.to = 3s, .per_second = 4, .kinds = {EventKind::kLinkDown, EventKind::kCost}, .isolated = true});
  Network network(scenario, {}, nullptr);
  network.run_until(network.now() + 4s);
  const std::uint64_t at_rest = network.control_wake_ups();
  network.run_until(network.now() + 1s);
  const std::uint64_t before = network.control_wake_ups();

  const Instant zero = network.now();
  for (const Event& event : scenario.events) {
    network.run_until(zero + event.at);
    network.play(event);
  }
  network.run_until(zero + 6s);
  EXPECT_EQ(find_unrest(network), std::nullopt);
  const auto extra = static_cast<double>(network.control_wake_ups() - before - 6 * (before - at_rest));
  EXPECT_LT(extra / static_cast<double>(scenario.events.size() * scenario.modes.size()), 3);
}

}  // namespace
}  // namespace plantain::sim
