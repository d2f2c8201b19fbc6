// Settings of the host's interfaces on which a capture depends. All here throw std::runtime_error.
#pragma once

#include <map>
#include <string>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

struct NamedInterface {
  std::string own_name;
  bool has_master = false;
};
// By their own names and their alternative ones.
std::map<std::string, NamedInterface> interfaces_by_name();

// Those of the table `local`, and so none of a VRF's.
std::vector<IpPrefix> hosts_addresses();
// Has the host take IPv4 packets from those on this interface (accept_local), or ends that. An operator's own
// setting stays. Returns whether it takes them only for the router's sake.
bool accept_own_sources(const KernelInterface& interface, bool is_wanted);

// Has the host pass over routes by the interface while that has no carrier, as a TUN device has none once its
// router has died. IPv6 can be told only through /proc/sys, and is left as it is where that is read-only.
void pass_over_without_carrier(const KernelInterface& interface);

}  // namespace plantain
