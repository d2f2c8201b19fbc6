// Looks inside the routers, which the checker never does, for what no packet has shown yet.
#pragma once

#include <optional>
#include <string>

#include "lab/sim/network.hpp"

namespace plantain::sim {

// The first way in which the running routers have not come to rest on the truth: a healthy link that is
// not up, neighbours whose databases differ, work left to do, or routes on costs that are not the real ones.
// Impaired links may go on changing, so they are not judged.
std::optional<std::string> find_unrest(const Network& network);

}  // namespace plantain::sim
