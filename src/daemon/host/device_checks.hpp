// What the host's own set-up means for a router with a TUN device. No one notice tells of it, so it is asked.
#pragma once

#include <map>
#include <set>

#include "core/forward/edge_policy.hpp"
#include "runtime/netlink/reverse_path.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

struct IcmpSourceCheck {
  std::shared_ptr<const EdgePolicy> policy;
  std::vector<IpAddress> configured;

  // Tells the policy, and the log, whether the host takes errors from each of its sources.
  void run(const TunDevice& device, FirewallMonitor& firewall) const;
};

// The ports whose links are tunnels that the host would send into the device, and so through the network
// itself.
std::set<PortNumber> tunnelled_through(const TunDevice& device,
                                       const std::map<PortNumber, Destination>& links);

}  // namespace plantain
