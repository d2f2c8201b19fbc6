// Finds the links whose tunnels enter the device, where Linux cannot say where a tunnel ends and the router
// cannot read it. It sends datagrams of drawn sizes down each such link, and looks for those sizes there.
#pragma once

#include <map>
#include <random>
#include <set>

#include "common/base/ids.hpp"
#include "core/forward/packet_sizes.hpp"

namespace plantain {

class TunnelProbes {
 public:
  // Judges the last call's probes, and sends more. Throws std::runtime_error.
  std::set<PortNumber> run(const std::map<PortNumber, Destination>& links, PacketSizes& passed);

 private:
  struct Link {
    std::vector<std::uint16_t> sent;
    int misses_left = 0;  // Before it counts as clear of the device again.
  };

  std::map<PortNumber, Link> links_;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace plantain
