// The answer to `show exits`: the routers that flood a default route, and so stand in for an exit that fails.
#include <nlohmann/json.hpp>

#include "core/forward/prefix_table.hpp"
#include "daemon/api/topology_views.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {

nlohmann::json TopologyViews::exits() const {
  const PrefixTable& prefixes = *snapshot_.table->prefixes;
  const RouteTable& routes = snapshot_.table->routes_to_owners();
  nlohmann::json rows = nlohmann::json::array();
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const std::vector<RouterId> owners = prefixes.owners_of({{family}});
    for (auto owner = owners.rbegin(); owner != owners.rend(); ++owner) {
      const GroupStates& groups = prefixes.owners().standing_of(*owner).groups;
      nlohmann::json row = {{"next_hop", to_string(gateway_naming(*owner, family))},
                            {"router", directory_.label(*owner)},
                            {"state", *owner == self() ? "own" : "unreachable"},
                            {"cost", nullptr}};
      if (reaches(routes, *owner) && !groups.withholding) {
        const Cost cost = routes[raw(*owner)].distance;
        const bool is_last_resort = groups.last_resort || groups.starting;
        row["state"] = cost >= kSuspectPenalty ? "suspect" : is_last_resort ? "last_resort" : "up";
        row["cost"] = without_penalty(cost);
      }
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

}  // namespace plantain
