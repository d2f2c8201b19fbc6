// The body of a data datagram: a prefix, then a piece of the link's stream of records, one per packet.
// docs/reference/wire-data.md has the layout.
#pragma once

#include <utility>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "core/wire/ip_version.hpp"
#include "core/wire/link_report.hpp"
#include "core/wire/stream_place.hpp"
#include "core/wire/trail.hpp"

namespace plantain {

struct [[gnu::packed]] DataPrefix {
  // Of the same lane and class the other way: the low bits of the counter up to which nothing is missed.
  std::uint32_t acknowledged = 0;
  ArrivalTime arrival;
  PackedPlace place;
};
static_assert(sizeof(DataPrefix) == 14, "copied to and from the wire as it is");

// A data datagram's StreamPlace, and its part of the stream. The fields are whole words, since narrow ones
// are stored singly and loaded together, which stalls the processor.
struct StreamPiece {
  std::size_t continued;
  std::size_t offset;
  std::size_t back;
  ByteView bytes;
};

// `body` has a prefix.
inline StreamPiece piece_in(ByteView body) {
  auto [continued, offset, back] = load<PackedPlace>(&body[offsetof(DataPrefix, place)]).unpacked();
  ByteView bytes = body.subspan(sizeof(DataPrefix));
  if (offset == LongPlace::kMark && bytes.size() >= sizeof(LongPlace)) {
    const auto place = load<LongPlace>(bytes.data());
    back = std::exchange(continued, place.continued);
    offset = place.offset;
    bytes = bytes.subspan(sizeof place);
  }
  return {continued, offset, back, bytes};
}

// A router passes on a kind that it does not know, and the egress drops it.
enum class RecordKind : std::uint8_t { kIpPacket, kProbe, kProbeAnswer, kLinkReport, kPairNote };

struct StampPlace {
  static constexpr std::size_t kLongestId = 1023;
  static constexpr std::size_t kLastHop = 63;

  std::uint16_t id_size : 10 = 0;  // 0: unstamped.
  std::uint16_t hop : 6 = 0;       // How long the trail was when the ID was written.
};

// Followed by the path ID, the payload and the trail. With the trail last, forwarding copies all three
// at once and adds its own hop.
struct RecordHeader {
  static constexpr std::uint8_t kCongested = 1;  // The egress sets the packet's ECN field to CE.
  static constexpr std::uint8_t kRerouted = 2;   // It has left the default routes (rule P4).
  static constexpr std::uint8_t kCompleted = 4;  // It has been held to every port of its open ID (rule M5).
  static constexpr std::uint8_t kPatient = 8;    // It waits for a link in doubt on its path (rule M7).
  static constexpr std::uint8_t kMetEct1 = 16;   // The egress turns ECT(0) into ECT(1).
  static constexpr std::uint8_t kDetour = 32;    // It is a report whose payload is a Detour.
  static constexpr std::uint8_t kColour = 32;    // The same bit, in a customer's packet (rule P11).
  static constexpr std::uint8_t kDelayed = 64;   // It has waited somewhere on its way (rule P3).
  static constexpr std::uint8_t kFrame = 128;    // Its payload is a TcpFrame (rule P10).
  static constexpr Duration kWaitedUnit = 4ms;
  static constexpr std::uint8_t kWaitedTooLong = UINT8_MAX;

  std::uint16_t size = 0;  // Of the whole record.
  RecordKind kind{};
  std::uint8_t mark = 0;  // Why it was downgraded; 0 if it was not.
  RouterId egress{};
  RouterId to_router{};
  PortNumber to_port{};
  std::uint8_t hops = 0;
  StampPlace stamp;
  std::uint8_t flags = 0;   // Unknown ones are passed on.
  std::uint8_t waited = 0;  // On its whole way. With kDelayed, it may be up to twice as old.

  bool is_frame() const { return (flags & kFrame) != 0; }
  void add_wait(Duration wait) {
    waited = std::min<std::int64_t>(waited + wait / kWaitedUnit, kWaitedTooLong);
  }
  // Rule P3. Time in fibre and queues counts half, so that it leaves a packet time for its repairs.
  void add_delay(Duration delay) {
    flags |= kDelayed;
    add_wait(delay / 2);
  }
};
static_assert(sizeof(RecordHeader) == 14, "copied to and from the wire as it is");

// A record on its way through a router: its header may change, and the rest is only viewed.
struct Record {
  RecordHeader header;
  ByteView path_id;
  ByteView payload;
  TrailView trail;

  void address_to(Address to) {
    header.to_router = to.router;
    header.to_port = to.port;
  }

  bool is_stamped_here() const { return header.stamp.hop == header.hops && !path_id.empty(); }

  // All that follows the header is lead(), then rest(). Only an ID that is written here lies apart.
  ByteView lead() const { return is_stamped_here() ? path_id : ByteView{}; }
  ByteView rest() const {
    const std::size_t before_payload = is_stamped_here() ? 0 : path_id.size();
    return {payload.data() - before_payload, before_payload + payload.size() + trail.bytes().size()};
  }
};

// A field at a time: copied whole, its 14 bytes move in overlapping words, and reading those stalls.
inline void load_header(const std::uint8_t* from, RecordHeader& header) {
  const auto field = [&]<typename Field>(Field& to) {
    to = load<Field>(std::exchange(from, from + sizeof to));
  };
  const auto fields = [&](auto&... each) { (field(each), ...); };
  auto& [size, kind, mark, egress, to_router, to_port, hops, path_id_size, flags, waited] = header;
  fields(size, kind, mark, egress, to_router, to_port, hops, path_id_size, flags, waited);
}

// `bytes` is one record, of at least a header's size. False if its parts do not fit in it.
inline bool split_record(ByteView bytes, Record& record) {
  load_header(bytes.data(), record.header);
  const std::size_t payload_at = sizeof(RecordHeader) + record.header.stamp.id_size;
  const std::size_t trail_size = record.header.hops * kTrailHopSize;
  if (payload_at + trail_size > bytes.size()) return false;
  record.path_id = bytes.subspan(sizeof(RecordHeader), record.header.stamp.id_size);
  record.payload = bytes.subspan(payload_at, bytes.size() - payload_at - trail_size);
  record.trail = {bytes.last(trail_size).data(), record.header.hops};
  return true;
}

// The same for one that came by a link, and so has a trail.
inline bool parse_record(ByteView bytes, Record& record) {
  return split_record(bytes, record) && record.header.hops != 0;
}

// Where a frame says how many segments it has: in the place of TCP's checksum. It needs a first byte.
inline std::size_t segment_count_offset(ByteView frame) { return by_version(frame, 36, 56); }

// By the first bytes of a record, as far as they tell.
inline std::size_t packets_in_record(ByteView start) {
  if (start.size() < sizeof(RecordHeader)) return 1;
  const auto header = load<RecordHeader>(start.data());
  const ByteView frame = start.subspan(std::min(sizeof header + header.stamp.id_size, start.size()));
  const bool tells = header.is_frame() && !frame.empty() && segment_count_offset(frame) < frame.size();
  return tells ? std::max<std::size_t>(frame[segment_count_offset(frame)], 1) : 1;
}

// The payload of a probe, and the start of its answer's, which goes on with the probe's trail.
struct ProbeBody {
  std::uint32_t token = 0;
  std::uint8_t hop_limit = 0;
  std::uint8_t mark = 0;  // In the answer: the probe's.
  RouterId responder{};   // In the answer.
};
static_assert(sizeof(ProbeBody) == 8, "copied to and from the wire as it is");

}  // namespace plantain
