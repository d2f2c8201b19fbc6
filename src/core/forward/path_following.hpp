// What only an upgraded router does: stamp a path ID, and hold a stamped packet to exactly that path.
#pragma once

#include "core/forward/default_routing.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

// The ID that the ingress stamps on this packet; empty if it has no path to the egress.
ByteView path_for(ByteView ip_packet, RouterId egress, const PathTable& paths);

// With a port: send by it, addressed to `to`, the link into the path's next upgraded router. Without: address
// the packet to the egress, marked unless this is the egress and the whole trail was right.
struct alignas(8) PathStep {
  Address to;
  PortNumber port{};
  Downgrade downgrade{};
};

namespace detail {

// The trail must be no longer than the path.
inline bool has_same_ports(const PathIdView& id, TrailView trail) {
  unsigned differences = 0;
  for (std::size_t hop = 0; hop < trail.hops(); ++hop)
    differences |= raw(id[hop].port) ^ raw(trail[hop].port);
  return differences == 0;
}

// The legacy stretches that ended before `hop`.
inline std::size_t stretches_before(const PathIdView& id, std::size_t hop) {
  std::size_t stretches = 0;
  for (std::size_t earlier = 0; earlier < hop; ++earlier)
    stretches += id[earlier].is_legacy && !id[earlier + 1].is_legacy;
  return stretches;
}

// The link by which the path, leaving `self` at `hop`, next enters an upgraded router.
inline Address link_into_next_upgraded(const PathIdView& id, std::size_t hop, RouterId self) {
  if (!id.is_legacy(hop + 1)) return {self, id[hop].port};
  std::size_t last = hop + 1;
  while (id.is_legacy(last + 1)) ++last;
  // A router upgraded since the ID was made is inside the stretch that lies ahead.
  return {id.stretch_end(stretches_before(id, hop)), id[last].port};
}

}  // namespace detail

// For a stamped, unmarked packet.
inline PathStep follow_path(ByteView path_id, TrailView trail, RouterId self, bool is_egress,
                            const NextRouters& next_routers) {
  const PathIdView id(path_id);
  if (!id.is_readable()) return {.downgrade = Downgrade::kMalformedId};
  const std::size_t hop = trail.hops();
  if (is_egress ? hop != id.hops() : hop >= id.hops()) return {.downgrade = Downgrade::kOffPath};
  if (!detail::has_same_ports(id, trail)) return {.downgrade = Downgrade::kOffPath};
  if (is_egress)
    return {.downgrade = path_hash(trail, self) == id.hash() ? Downgrade::kNone : Downgrade::kWrongHash};

  const Decision exit = leave_by(id[hop].port, next_routers, trail);
  if (exit.drop == PacketDrop::kPortDown) return {.downgrade = Downgrade::kPortDown};
  if (exit.drop == PacketDrop::kTrail) return {.downgrade = Downgrade::kRevisit};
  const Address to = detail::link_into_next_upgraded(id, hop, self);
  if (to.router == RouterId::kNone || to.port == PortNumber::kNone)
    return {.downgrade = Downgrade::kMalformedId};
  return {to, exit.port};
}

}  // namespace plantain
