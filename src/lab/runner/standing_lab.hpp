// A network that stays up to be explored. A keeper process owns its routers and hosts, and listens on a
// socket in the lab's folder. If the keeper dies, so do the routers.
#pragma once

#include <filesystem>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// Starts the keeper, and returns once the network has converged. False if the keeper failed and said why.
// The scenario's traffic and events are not used. Each of `hosts` gets a namespace.
bool bring_lab_up(const Scenario& scenario, const std::vector<RouterIndex>& hosts,
                  const std::filesystem::path& folder);

// `event` is the inside of an entry of a scenario's `events`, without `at`.
void play_in_lab(const std::filesystem::path& folder, const std::string& event);

// Returns when no router is left.
void take_lab_down(const std::filesystem::path& folder);

}  // namespace plantain
