// What only an upgraded router does: hold a stamped packet to exactly its path.
#pragma once

#include "core/forward/default_routing.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

// With a port: send by it, addressed to `to`, the link into the path's next upgraded router; or to the
// egress, if `to` is empty because this port completes an open ID. Without: address the packet to the egress,
// marked unless this is the egress and the whole trail was right.
struct alignas(8) PathStep {
  Address to;
  PortNumber port{};
  Downgrade downgrade{};
  std::uint8_t hop = 0;  // The port's place in the ID.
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

// Whether the record is still to be held to its ID.
inline bool is_on_path(const Record& record) {
  return !record.path_id.empty() && record.header.mark == 0 &&
         (record.header.flags & RecordHeader::kCompleted) == 0;
}

// Whether it is this router that set the record's completed bit.
inline bool is_completed_here(const Record& record) {
  return (record.header.flags & RecordHeader::kCompleted) != 0 && !record.path_id.empty() &&
         record.header.stamp.hop + PathIdView(record.path_id).hops() == record.header.hops + 1U;
}

// For a record that is_on_path().
inline PathStep follow_path(const Record& record, RouterId self, const NextRouters& next_routers) {
  const PathIdView id(record.path_id);
  if (!id.is_readable() || record.header.stamp.hop > record.trail.hops())
    return {.downgrade = Downgrade::kMalformedId};
  const TrailView trail = record.trail.from(record.header.stamp.hop);
  const std::size_t hop = trail.hops();
  const bool is_egress = record.header.egress == self;
  if (is_egress ? hop != id.hops() || id.is_open() : hop >= id.hops())
    return {.downgrade = Downgrade::kOffPath};
  if (!detail::has_same_ports(id, trail)) return {.downgrade = Downgrade::kOffPath};
  const bool is_checker = hop == id.checking_hop();
  if (is_checker && path_hash(trail, self) != id.hash()) return {.downgrade = Downgrade::kWrongHash};
  if (is_egress) return {};

  const Decision exit = leave_by(id[hop].port, next_routers, record.trail);
  if (exit.drop == PacketDrop::kPortDown) return {.downgrade = Downgrade::kPortDown};
  if (exit.drop == PacketDrop::kTrail) return {.downgrade = Downgrade::kRevisit};
  if (is_checker) return {.port = exit.port, .hop = static_cast<std::uint8_t>(hop)};
  const Address to = detail::link_into_next_upgraded(id, hop, self);
  if (to.router == RouterId::kNone || to.port == PortNumber::kNone)
    return {.downgrade = Downgrade::kMalformedId};
  return {.to = to, .port = exit.port, .hop = static_cast<std::uint8_t>(hop)};
}

}  // namespace plantain
