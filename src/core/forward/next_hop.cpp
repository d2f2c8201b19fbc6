#include "core/forward/next_hop.hpp"

namespace plantain {

// Without one a packet keeps to its plan: a suspect link still delivers, if it has only stalled.
bool NextHop::has_way_round(RouterId egress, TrailView visited) {
  const RouteTable& routes = *table_.routes;
  return route_to(egress, visited, routes, next_routers_).port != PortNumber::kNone &&
         routes[raw(egress)].distance < static_cast<float>(kSuspectPenalty);
}

Decision NextHop::fall_back(RouterId egress, TrailView visited, Decision present) {
  if (present.drop == PacketDrop::kNoRoute) return present;
  for (const WaySearch::Links links : {WaySearch::Links::kWorking, WaySearch::Links::kAny}) {
    const PortNumber port = search_.recent_default(egress, visited, links);
    if (port != PortNumber::kNone) return {port};
  }
  return present;
}

}  // namespace plantain
