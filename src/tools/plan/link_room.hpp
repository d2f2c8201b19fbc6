// What headers and pacing leave of a link for customers' packets.
#pragma once

#include "core/link/rate/stated_pace.hpp"
#include "core/paths/held_path.hpp"
#include "core/wire/data_record.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/link_session.hpp"

namespace plantain {

// Of a full link's bytes. Its datagrams are full too.
inline double share_for_records(std::uint16_t mtu) {
  return static_cast<double>(datagram_capacity(mtu, IpFamily::kV4) - kHeaderSize - sizeof(DataPrefix) -
                             kTagSize) /
         mtu;
}

// The bytes of records for each byte of packets, half way along a path. 1 if their size is not known.
inline double room_needed(double packet_bytes, std::size_t hops, std::size_t id_bytes) {
  const std::size_t beside = sizeof(RecordHeader) + id_bytes + (hops + 1) * kTrailHopSize / 2;
  return packet_bytes > 0 ? 1 + static_cast<double>(beside) / packet_bytes : 1;
}

// While no link has a price, only packets between two upgraded routers have an ID.
inline double room_needed(double packet_bytes, const Graph& graph, EdgeSpan path) {
  if (path.empty() || packet_bytes == 0) return 1;
  const NodeIndex egress = graph.shape->edges()[path.back()].to;
  const bool has_id = graph.modes[graph.shape->edges()[path.front()].from] == Mode::kMultipath &&
                      graph.modes[egress] == Mode::kMultipath;
  return room_needed(packet_bytes, path.size(),
                     has_id ? encode_path_id(hops_of(graph, path), graph.shape->id_of(egress)).size() : 0);
}

}  // namespace plantain
