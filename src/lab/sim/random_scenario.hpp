#pragma once

#include <optional>

#include "lab/scenario/scenario.hpp"

namespace plantain::sim {

// A drawn network, light traffic, and bursts of faults. The quiet after each burst is long enough to
// judge recovery, and the last one to judge spreading too.
Scenario draw_scenario(std::uint64_t seed, std::optional<std::size_t> routers = {},
                       bool with_restarts = false);

// Gives every link a capacity with room for the scenario's own traffic, and transfers that fill some of them.
void add_transfers(Scenario& scenario);

}  // namespace plantain::sim
