// A router that knows nothing of trails, to show the loops that the trail rule prevents. For the lab's daemon
// and the simulator alike.
#pragma once

#include "core/forward/default_routing.hpp"

namespace plantain {

// A ForeignRouting.
inline Decision route_like_a_stock_router(RecordHeader header, const ForwardingTable& table,
                                          const NextRouters& next_routers) {
  constexpr std::size_t kStockTtl = 64;
  const Decision decision = header.to_router != table.self
                                ? route_to(header.to_router, {}, *table.routes, next_routers)
                            : header.to_port != PortNumber::kNone ? leave_by(header.to_port, next_routers, {})
                                                                  : Decision{};
  if (decision.port != PortNumber::kNone && header.hops >= kStockTtl) return {.drop = PacketDrop::kHopLimit};
  return decision;
}

}  // namespace plantain
