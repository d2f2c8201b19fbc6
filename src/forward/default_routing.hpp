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

// `router` is another router.
inline Decision route_to(RouterId router, TrailView visited, const RouteTable& routes,
                         const NextRouters& next_routers) {
  if (raw(router) >= routes.size()) return {.drop = PacketDrop::kNoRoute};
  const DefaultRoute& route = routes[raw(router)];
  if (route.port == PortNumber::kNone) return {.drop = PacketDrop::kNoRoute};

  const Decision present = leave_by(route.port, next_routers, visited);
  if (present.drop == PacketDrop::kNone) return present;
  const Decision previous = leave_by(route.previous_port, next_routers, visited);
  return previous.drop == PacketDrop::kNone ? previous : present;
}

inline Decision route_by_default(const RecordHeader& header, TrailView visited, const ForwardingTable& table,
                                 const NextRouters& next_routers) {
  // The route to a failed link leads to its far end, or these packets would die until their source heard.
  const RouterId far_end = table.failed_links->far_end_of({header.to_router, header.to_port});
  if (far_end != RouterId::kNone) {
    const Decision detour = route_to(far_end, visited, *table.routes, next_routers);
    if (detour.drop == PacketDrop::kNone) return detour;
  }
  if (header.to_router != table.self) return route_to(header.to_router, visited, *table.routes, next_routers);
  return header.to_port == PortNumber::kNone ? Decision{} : leave_by(header.to_port, next_routers, visited);
}

}  // namespace plantain
