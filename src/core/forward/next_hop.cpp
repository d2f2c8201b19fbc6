#include "core/forward/next_hop.hpp"

namespace plantain {

// Without one a packet keeps to its plan: a suspect link still delivers, if it has only stalled.
bool NextHop::has_way_round(RouterId egress, TrailView visited) {
  const RouteTable& routes = *table_.routes;
  if (route_to(egress, visited, routes, next_routers_).port != PortNumber::kNone)
    return routes[raw(egress)].distance < static_cast<float>(kSuspectPenalty);
  return table_.fast_reroute &&
         search_.cheapest_clear(egress, visited, WaySearch::Links::kWorking) != PortNumber::kNone;
}

Decision NextHop::fall_back(RecordHeader& header, TrailView visited, Decision present) {
  if (present.drop == PacketDrop::kNoRoute) return present;
  for (const WaySearch::Links links : {WaySearch::Links::kWorking, WaySearch::Links::kAny}) {
    PortNumber port = search_.recent_default(header.to_router, visited, links);
    if (port != PortNumber::kNone) return {port};
    if (table_.fast_reroute) port = search_.cheapest_clear(header.to_router, visited, links);
    if (port == PortNumber::kNone) continue;
    counters_.packets[PacketTotal::kRerouted].add((header.flags & RecordHeader::kRerouted) == 0);
    header.flags |= RecordHeader::kRerouted;
    return {port};
  }
  return present;
}

}  // namespace plantain
