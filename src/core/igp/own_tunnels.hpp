// One router's tunnels, given what only it, or only some routers, can know.
#pragma once

#include "core/igp/tunnel_ports.hpp"

namespace plantain {

// Those of rule I2, and then those across `absent` upgraded routers (rule I9), whose kernels may still
// forward. Between addresses that are both in level 1, that level decides.
std::vector<Tunnel> own_tunnels(const std::vector<const IgpMap*>& maps, const std::set<RouterId>& absent,
                                RouterId self);

// Gives tunnels on unnumbered links their true costs, and drops those whose link the IGP does not use.
// Tunnels that leave by one interface come to share a risk, whatever their subnets.
void fit_to_interfaces(std::vector<LocalTunnel>& tunnels, const IgpMap& map,
                       const std::function<std::uint32_t(const std::string&)>& index_of);

}  // namespace plantain
