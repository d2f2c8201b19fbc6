// A small connected network, some of whose routers are upgraded.
#pragma once

#include <random>

#include "core/igp/tunnel_set.hpp"
#include "tools/plan/stock_plan.hpp"

namespace plantain {

// Odd seeds have costs that differ by direction. Costs are small, so that many routes tie.
struct DrawnRollout {
  DrawnRollout(unsigned seed, std::size_t routers)
      : subnets(seed % 4 < 2 ? LinkSubnets::kSuppressed : LinkSubnets::kAdvertised) {
    std::mt19937 random(seed);
    const auto join = [&](RouterIndex a, RouterIndex b) {
      const std::uint32_t cost = 1 + random() % 6;
      const std::uint32_t back = seed % 2 == 0 ? cost : 1 + random() % 6;
      if (a != b && topology.links_between(a, b).empty()) topology.add_link({a, b, cost, back});
    };
    for (RouterIndex router = 0; router < routers; ++router) {
      topology.add_router({"r" + std::to_string(router)});
      modes.push_back(random() % 3 == 0 ? Mode::kMultipath : Mode::kLegacy);
      if (router > 0) join(router, random() % router);
    }
    for (RouterIndex router = 0; router < routers * 2 / 3; ++router)
      join(routers - 1 - router, random() % routers);
    area = area_of(topology, modes, subnets);
  }

  IgpMap map() const { return {area, kPlannedMarkers}; }
  Graph graph() const { return graph_of(map(), choose_tunnels(map())); }

  LinkSubnets subnets;
  Topology topology;
  std::vector<Mode> modes;
  IgpArea area;
};

}  // namespace plantain
