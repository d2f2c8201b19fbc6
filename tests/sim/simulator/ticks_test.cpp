// The way in which large networks are simulated, tried on small ones.
#include <gtest/gtest.h>

#include "lab/sim/random_scenario.hpp"
#include "lab/sim/simulate.hpp"

namespace plantain::sim {
namespace {

TEST(Ticks, TheNumberOfThreadsChangesNothing) {
  const Scenario scenario = draw_scenario(1, 24);
  // Routers that boot together stay in step, so that many share a tick.
  const auto run_on = [&](unsigned threads) {
    return simulate(scenario, {.boot = 100us, .least_routers_for_ticks = 0, .threads = threads}, {});
  };
  const Outcome alone = run_on(1);
  EXPECT_EQ(alone.defects, std::vector<std::string>{});
  EXPECT_GT(alone.report.packets.delivered, 0U);
  EXPECT_EQ(run_on(4).fingerprint, alone.fingerprint);
}

}  // namespace
}  // namespace plantain::sim
