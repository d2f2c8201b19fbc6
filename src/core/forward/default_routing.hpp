// All that a legacy router does with a packet: the default route to its `to`, under the trail rule.
// Nothing here knows of path IDs.
#pragma once

#include <array>

#include "core/forward/counters.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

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

// The default route's port, if the packet can go that way to the end.
inline PortNumber clear_way_to(RouterId router, TrailView visited, const RouteTable& routes,
                               const NextRouters& next_routers) {
  if (raw(router) >= routes.size() || runs_into(visited, router, routes)) return PortNumber::kNone;
  return leave_by(routes[raw(router)].port, next_routers, visited).port;
}

// `link` names a port.
inline Decision route_to_link(Address link, TrailView visited, const ForwardingTable& table,
                              const NextRouters& next_routers) {
  if (link.router == table.self) return leave_by(link.port, next_routers, visited);
  if (visited.contains(link.router)) return {.drop = PacketDrop::kTrail};
  return route_to(link.router, visited, *table.routes, next_routers);
}

inline Decision route_by_default(const RecordHeader& header, TrailView visited, const ForwardingTable& table,
                                 const NextRouters& next_routers) {
  const Address to{header.to_router, header.to_port};
  if (to.port == PortNumber::kNone) {
    return to.router == table.self ? Decision{} : route_to(to.router, visited, *table.routes, next_routers);
  }
  const Decision onward = route_to_link(to, visited, table, next_routers);
  if (onward.drop != PacketDrop::kTrail && !table.failed_links->contains(to)) return onward;
  // Rule T4. A packet that has set out round a failed link must go on, even if the link is back by now.
  const PortNumber detour = clear_way_to(header.egress, visited, *table.routes, next_routers);
  return detour != PortNumber::kNone ? Decision{detour} : onward;
}

}  // namespace plantain
