#pragma once

#include <limits>

#include "tools/topology/topology.hpp"

namespace plantain {

inline constexpr std::uint32_t kUnreached = std::numeric_limits<std::uint32_t>::max();

// Breadth-first trees, one for each call of grow().
struct Forest {
  explicit Forest(std::size_t routers) : depth(routers, kUnreached), uplink(routers) {}

  static Forest spanning(const Topology& topology) {
    Forest forest(topology.routers().size());
    for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
      if (forest.depth[router] == kUnreached) forest.grow(topology, router);
    }
    return forest;
  }

  void grow(const Topology& topology, RouterIndex root) {
    depth[root] = 0;
    order.push_back(root);
    for (std::size_t next = order.size() - 1; next < order.size(); ++next) {
      const RouterIndex router = order[next];
      for (const LinkIndex link : topology.links_of(router)) {
        const RouterIndex neighbour = topology.links()[link].other(router);
        if (depth[neighbour] != kUnreached) continue;
        depth[neighbour] = depth[router] + 1;
        uplink[neighbour] = link;
        order.push_back(neighbour);
      }
    }
  }

  std::vector<std::uint32_t> depth;
  std::vector<std::optional<LinkIndex>> uplink;
  std::vector<RouterIndex> order;
};

}  // namespace plantain
