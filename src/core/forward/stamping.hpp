// Rule M1: which path an upgraded router stamps on a packet that has none, at the ingress or in transit.
#pragma once

#include "core/forward/path_table.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

// A flow whose path is barred draws again, so the clear paths keep their proportions.
inline constexpr unsigned kMostDraws = 8;

inline bool may_be_stamped(const Record& record, RouterId self) {
  const RecordHeader& header = record.header;
  return record.path_id.empty() && header.kind == RecordKind::kIpPacket && header.mark == 0 &&
         (header.flags & RecordHeader::kRerouted) == 0 && header.hops <= StampPlace::kLastHop &&
         header.egress != self;
}

// False for nearly every packet in transit, which is then spared the flow hash.
inline bool has_stamps_for(const PathGroup* group, TrailView trail) {
  return group != nullptr && (trail.hops() == 0 || group->moves_transit() || group->pins_transit());
}

inline bool is_clear(std::span<const PathHop> path, TrailView trail) {
  return std::ranges::none_of(path, [&](const PathHop& hop) { return trail.contains(hop.router); });
}

// What a flow is known by in this router's buckets and pins.
std::uint64_t own_draw(std::uint64_t flow_hash, RouterId self);

// An index into the paths to `egress`, for a flow that reaches `self` with this trail. Null for the default
// route.
std::optional<std::size_t> path_for(std::uint64_t flow_hash, TrailView trail, RouterId self, RouterId egress,
                                    const PathTable& paths);

struct Stamp {
  ByteView path_id;  // Empty for the default route.
  bool is_patient = false;
};

// For that path. A pair's own flows must spread, so they wait out a false alarm (rule M7).
Stamp stamp_for(ByteView ip_packet, TrailView trail, RouterId self, RouterId egress, const PathTable& paths);

// An empty ID takes a stamp off again.
inline void set_stamp(Record& record, Stamp stamp) {
  const ByteView path_id = stamp.path_id;
  record.header.flags &= ~RecordHeader::kPatient;
  if (stamp.is_patient) record.header.flags |= RecordHeader::kPatient;
  record.header.size += path_id.size() - record.path_id.size();
  record.header.stamp = {std::uint16_t(path_id.size()),
                         std::uint16_t(path_id.empty() ? 0 : record.header.hops)};
  record.path_id = path_id;
}

}  // namespace plantain
