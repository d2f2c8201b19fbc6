// Default routes to routers and to links, under the trail rule. Nothing here knows of path IDs.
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

// Whether any router of the route beyond its first is in the trail.
[[gnu::noinline]] inline bool runs_into(TrailView visited, RouterId router, const RouteTable& routes) {
  for (RouterId via; (via = routes[raw(router)].via) != RouterId::kNone; router = via) {
    if (visited.contains(router)) return true;
  }
  return false;
}

// `router` is another router. The whole route must be clear, so that the next router has a way on too.
inline Decision route_to(RouterId router, TrailView visited, const RouteTable& routes,
                         const NextRouters& next_routers) {
  if (raw(router) >= routes.size()) return {.drop = PacketDrop::kNoRoute};
  const PortNumber port = routes[raw(router)].port;
  if (port == PortNumber::kNone) return {.drop = PacketDrop::kNoRoute};
  // A route's routers all lie out of its port. The trail's hardly ever do, so few routes need be walked.
  bool is_trail_ahead = false;
  for (std::size_t hop = 0; hop < visited.hops(); ++hop)
    is_trail_ahead |= routes[std::min<std::size_t>(raw(visited[hop].router), routes.size() - 1)].port == port;
  if (is_trail_ahead && runs_into(visited, router, routes)) return {.drop = PacketDrop::kTrail};
  return leave_by(port, next_routers, visited);
}

// Rule T4. `link` names a port.
inline Decision route_to_link(Address link, TrailView visited, const ForwardingTable& table,
                              const NextRouters& next_routers) {
  if (link.router == table.self) return leave_by(link.port, next_routers, visited);
  return route_to(link.router, visited, table.steady_routes ? *table.steady_routes : *table.routes,
                  next_routers);
}

// Whether `link` is among `failed`, or any on the way to it. There is such a way.
inline bool meets_failure(Address link, const FailedLinks& failed, const ForwardingTable& table) {
  if (failed.contains(link)) return true;
  if (!table.steady_routes || table.steady_routes == table.routes) return false;
  while (link.router != table.self) {
    const DefaultRoute& route = (*table.steady_routes)[raw(link.router)];
    link = {route.via != RouterId::kNone ? route.via : table.self, route.via_port};
    if (failed.contains(link)) return true;
  }
  return false;
}

}  // namespace plantain
