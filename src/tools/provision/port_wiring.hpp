// Gives routers' configurations the ports that a topology's links need, with both ends' addresses.
#pragma once

#include "daemon/config/router_config.hpp"
#include "tools/provision/inventory.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {

// `configs` are by router. A port that is there already keeps what the topology and the inventory do not say.
// A router with addresses on its links comes to listen on all of its addresses. Throws InputError.
void wire_ports(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
                const std::vector<RouterConfig*>& configs);

void sort_ports(RouterConfig& config);

}  // namespace plantain
