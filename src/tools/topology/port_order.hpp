// A Topology numbers each router's ports in the order of its links, and routers break ties by port.
#pragma once

#include "tools/topology/topology.hpp"

namespace plantain {

struct PortOrder {
  std::vector<std::size_t> links;  // Every one of them.
  bool fits = true;                // Ports that were numbered by hand may fit no order.
};

// In which order to add `links`, so that each router's come as their `port_a` and `port_b` say.
PortOrder order_by_port(std::span<const TopologyLink> links, std::size_t routers);

}  // namespace plantain
