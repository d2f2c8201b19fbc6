// Settings of the host's interfaces on which a capture depends. All here throw std::runtime_error.
#pragma once

#include <map>
#include <string>

#include "runtime/netlink.hpp"

namespace plantain {

// Each interface's own name, by its alternative ones.
std::map<std::string, std::string> names_by_altname();

std::vector<IpPrefix> hosts_ipv4_addresses();
// Whether the host takes IPv4 packets from those on this interface (accept_local).
void set_accepts_own_sources(int interface, bool accepts);

// Has the host pass over routes by the interface while that has no carrier, as a TUN device has none once its
// router has died. IPv6 can be told only through /proc/sys, and is left as it is where that is read-only.
void pass_over_without_carrier(const KernelInterface& interface);

}  // namespace plantain
