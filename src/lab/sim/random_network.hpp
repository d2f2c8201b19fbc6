// Draws networks of the shapes that break routing protocols.
#pragma once

#include <optional>
#include <vector>

#include "lab/emulation/random.hpp"
#include "tools/topology/topology.hpp"

namespace plantain::sim {

inline constexpr std::size_t kFewestRouters = 2;

// Its name is its shape. Without `routers`, most have 4 to 16 and a few up to 130.
Topology draw_topology(Random& random, std::optional<std::size_t> routers);

// The same, with some links made into bundles of 2 to 8.
Topology draw_bundles(Random& random, const Topology& topology);

// None to all upgraded, scattered or in one cluster.
std::vector<Mode> draw_rollout(Random& random, const Topology& topology);

// The `count` routers nearest to a drawn one, or its whole component if that is smaller.
std::vector<RouterIndex> draw_cluster(Random& random, const Topology& topology, std::size_t count);

}  // namespace plantain::sim
