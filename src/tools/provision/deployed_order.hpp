// Routers break ties between equal routes by port number. A topology numbers ports in file order, but
// generated configurations number them in the order in which the links were added.
#pragma once

#include <optional>

#include "tools/topology/topology.hpp"

namespace plantain {

// The numbering beside the topology's file, or else in the default folder of configurations there.
std::optional<std::filesystem::path> find_numbering(const Topology& topology);

// The same network, with each router's links in the order of the ports that the numbering gives them.
Topology in_deployed_order(const Topology& topology, const std::filesystem::path& numbering);

}  // namespace plantain
