// Reads a map, or a scenario and its map, and says on standard error what was skipped or guessed.
#pragma once

#include <string>

#include "lab/scenario/scenario.hpp"

namespace plantain {

void print_notice(const std::string& file, const std::string& notice);

Topology load_topology_with_notices(const std::string& file, const LoadOptions& options = {});
Scenario load_scenario_with_notices(const std::string& file, std::optional<std::uint64_t> seed = {});
// For a lab or a scenario, which play none of it.
void drop_live_state(Topology& topology);

}  // namespace plantain
