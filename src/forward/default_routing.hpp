// All that a legacy router does with a packet: the default route to its `to`, under the trail rule.
// Nothing here knows of path IDs.
#pragma once

#include <array>

#include "forward/counters.hpp"
#include "forward/forwarding_table.hpp"
#include "wire/data_record.hpp"

namespace plantain {

// By port: the router that it can send to, or kNone.
using NextRouters = std::array<RouterId, kPortSlots>;

// A port, or a reason to drop. Neither: the packet is for this router.
struct Decision {
  PortNumber port{};
  PacketDrop drop{};
};

// The trail rule: never send to a router that the packet has visited.
inline Decision leave_by(PortNumber port, const NextRouters& next_routers, TrailView visited) {
  const RouterId next = next_routers[raw(port)];
  if (next == RouterId::kNone) return {.drop = PacketDrop::kPortDown};
  if (visited.contains(next)) return {.drop = PacketDrop::kTrail};
  return {port};
}

// Whether any router along the default route, and not only the next, is in the trail.
[[gnu::noinline]] inline bool runs_into(TrailView visited, RouterId router, const RouteTable& routes) {
  for (; router != RouterId::kNone; router = routes[raw(router)].via) {
    if (visited.contains(router)) return true;
  }
  return false;
}

// `router` is another router.
inline Decision route_to(RouterId router, TrailView visited, const RouteTable& routes,
                         const NextRouters& next_routers) {
  if (raw(router) >= routes.size()) return {.drop = PacketDrop::kNoRoute};
  const DefaultRoute& route = routes[raw(router)];
  if (route.port == PortNumber::kNone) return {.drop = PacketDrop::kNoRoute};

  const Decision present = leave_by(route.port, next_routers, visited);
  if (present.drop == PacketDrop::kNone && !(route.has_just_moved && runs_into(visited, router, routes)))
    return present;
  const Decision previous = leave_by(route.previous_port, next_routers, visited);
  return previous.drop == PacketDrop::kNone ? previous : present;
}

// For a packet that is bound for `link`: the default route's port to its egress, if the link has failed and
// the packet can go that way to the end. A link that is only suspect may still work, so no lesser way will
// do.
inline PortNumber way_round(Address link, RouterId egress, TrailView visited, const ForwardingTable& table,
                            const NextRouters& next_routers) {
  const RouteTable& routes = *table.routes;
  if (!table.failed_links->contains(link) || raw(egress) >= routes.size() ||
      runs_into(visited, egress, routes))
    return PortNumber::kNone;
  return leave_by(routes[raw(egress)].port, next_routers, visited).port;
}

inline Decision route_by_default(const RecordHeader& header, TrailView visited, const ForwardingTable& table,
                                 const NextRouters& next_routers) {
  // Or packets for a failed link would die until their source heard.
  const PortNumber detour =
      way_round({header.to_router, header.to_port}, header.egress, visited, table, next_routers);
  if (detour != PortNumber::kNone) return {detour};
  if (header.to_router != table.self) return route_to(header.to_router, visited, *table.routes, next_routers);
  return header.to_port == PortNumber::kNone ? Decision{} : leave_by(header.to_port, next_routers, visited);
}

}  // namespace plantain
