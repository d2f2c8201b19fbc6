// A wrong verdict strands no packet, even where alarms overlap and routers sleep through them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

constexpr std::string_view kStalls = R"(
duration_s = 6
traffic = { flows = 2000, pps = 4000 }
churn = [{ from = 0.5, to = 5, per_second = 20, kinds = ["stall"], stall_ms = [20, 200], stall_loss = 0.3 }]
)";

TEST(FalseAlarms, TheTrailRuleDropsNothing) {
  const ScratchFolder folder;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const std::string text =
        fmt::format("topology = '{}/topologies/compass.json'\nupgraded = {}\nfast_reroute = {}{}",
                    PLANTAIN_SOURCE_DIR, std::array{0.2, 0.5, 0.8}.at(seed % 3), seed % 4 == 0, kStalls);
    const Report report =
        simulate(load_scenario(folder.write("s.toml", text), seed), {}, {.threads = 1}).report;
    EXPECT_GT(report.false_cost_outs, 20) << seed;
    EXPECT_FALSE(report.drops.contains("trail")) << seed;
    EXPECT_EQ(report[Promise::kNoRevisit].violations + report[Promise::kExactPath].violations, 0) << seed;
  }
}

}  // namespace
}  // namespace plantain::sim
