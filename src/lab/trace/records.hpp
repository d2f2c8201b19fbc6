// What routers, traffic generators and the lab write down for the checker, exactly as it is stored.
// A change to any layout here needs a new kTraceVersion.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "daemon/config/lab_config.hpp"

namespace plantain {

inline constexpr std::uint16_t kTraceVersion = 1;

// A log holds records of one kind, from one thread.
enum class LogKind : std::uint16_t { kVisits = 1, kControl, kSent, kArrivals, kMissing, kPlayed, kLinkUse };

// A packet that routers should trace ends in its 8-byte id and this.
inline constexpr std::uint32_t kTracedMagic = 0x7ACE'D1D5;

inline std::optional<std::uint64_t> traced_packet_id(ByteView ip_packet) {
  if (ip_packet.size() < 12) return std::nullopt;
  const std::uint8_t* trailer = ip_packet.data() + ip_packet.size() - 12;
  if (load<std::uint32_t>(trailer + 8) != kTracedMagic) return std::nullopt;
  return load<std::uint64_t>(trailer);
}

// The low 32 bits of the host's monotonic clock in microseconds. The checker recovers the rest from
// the time when the packet was due.
enum class ShortTime : std::uint32_t {};

constexpr ShortTime short_time(Instant time) {
  return static_cast<ShortTime>(static_cast<std::uint32_t>(time.time_since_epoch() / 1us));
}

// One router received one packet and forwarded, dropped or (with neither set) delivered it.
struct Visit {
  std::uint64_t packet = 0;
  ShortTime time{};
  PortNumber in{};            // kNone: from a customer.
  PortNumber out{};           // kNone: not forwarded.
  std::uint8_t drop : 7 = 0;  // A DropReason.
  // No second visit: the router took the packet back from the link on port `in`, and decided anew.
  bool is_taken_back : 1 = false;
  // What the header said on arrival and on leaving or delivery. A legacy router leaves these clear.
  bool stamped_in : 1 = false;
  bool marked_in : 1 = false;
  bool stamped_out : 1 = false;
  bool marked_out : 1 = false;
  std::uint8_t downgrade : 4 = 0;  // A DowngradeReason, if this router set the mark.

  // Such a record is followed by a 16-bit length and the path ID.
  bool stamps() const { return stamped_out && !stamped_in; }
};
static_assert(sizeof(Visit) == 16);

enum class ControlKind : std::uint8_t {
  kStarted,
  kLinkChanged,
  kAdvertStored,
  kAdvertSent,
  kLinkListed,       // One link of the next kLinksAdvertised: `content_hash` is its cost, `to` its condition.
  kLinksAdvertised,  // The router made a part that holds links. `to` says whether it is drained.
  kTurnEnded,        // Its tables are up to date with all earlier records. Only some turns are noted.
  kAccusationListed,  // One of the next kLinksAdvertised, against `origin` at `sequence`.
};

struct ControlRecord {
  Instant time{};
  Sequence sequence{};
  std::uint32_t content_hash = 0;  // In a kLinkChanged record, its LinkChanged::session.
  RouterId origin{};
  std::uint16_t part = 0;
  ControlKind kind{};
  PortNumber port{};      // kAdvertStored: where it came from, or none if the router made it.
  std::uint8_t from = 0;  // LinkStatus, like `to`.
  std::uint8_t to = 0;
  std::uint8_t cause = 0;   // LinkCause.
  AdvertTracing tracing{};  // kStarted
  std::uint16_t unused = 0;
};
static_assert(sizeof(ControlRecord) == 32);

// Packets `first` to `first + count - 1` were sent.
struct SentSpan {
  std::uint64_t first = 0;
  std::uint32_t count = 0;
  std::uint32_t late_us = 0;  // After they were due. Only noted for packets that time an outage.
};

// A packet reached a customer with every byte right.
struct Arrival {
  std::uint64_t packet = 0;
  std::int32_t transit_us = 0;  // By the sender's and the receiver's clocks.
  RouterId router{};
  std::uint16_t unused = 0;
};

// Event number `index` of the scenario really began at `time`, counted from time 0.
struct PlayedEvent {
  std::uint64_t index = 0;
  Duration time{};
};

// What the queue of one direction of a link did between two times, counted from time 0 on its sender's host.
// There is none for a direction without a capacity, or for a time in which it was offered nothing.
struct LinkUse {
  Duration from{};
  Duration to{};
  std::uint32_t link : 31 = 0;  // With `side`, the LinkEnd that sends.
  std::uint32_t side : 1 = 0;
  std::uint32_t bytes = 0;    // Accepted, on the wire.
  std::uint32_t busy_us = 0;  // Spent sending. Over `to - from`, the share of its capacity that was used.
  std::uint32_t dropped = 0;  // Datagrams that found it full.
};
static_assert(sizeof(LinkUse) == 32);

// How long `to - from` is, unless the host is late.
inline constexpr Duration kLinkUseInterval = 100ms;

}  // namespace plantain
