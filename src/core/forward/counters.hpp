// What forwarding counts. Every dropped datagram, dropped packet and downgrade has a reason.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "core/forward/traffic_notes.hpp"
#include "core/link/base/link_stats.hpp"

namespace plantain {

enum class PacketDrop : std::uint8_t {
  kNone,
  kMalformedRecord,
  kIncomplete,  // It spanned segments, and one of them never came.
  kMalformedIp,
  kTooBig,
  kTtlExpired,
  kForeignSource,
  kNoPrefix,  // No router advertises the destination.
  kNoRoute,
  kPortDown,
  kTrail,  // The next router is in the trail.
  kHopLimit,
  kForeignDestination,  // It reached its egress, which no longer owns the destination.
  kUnroutable,          // See is_routable().
  kHandedBack,          // This router has just delivered it.
  kQueueFull,
  kUnacknowledged,  // Its link gave up on it. It may have arrived all the same.
  kTooLate,         // It had waited a second for repairs.
  kUnreachable,     // Its owner is cut off, or has crashed.
  kRestarting,      // Its owner has stopped or is starting, or this router is starting.
  kCount
};

// The values are those of a record's mark.
enum class Downgrade : std::uint8_t {
  kNone,
  kOffPath,    // The trail's ports are not the ID's.
  kPortDown,   // The ID's next port cannot send.
  kRevisit,    // The ID's next port leads into the trail.
  kWrongHash,  // The ports were right, but the routers were not.
  kMalformedId,
  kStretchBlocked,  // The way to the link that it was addressed to has failed, or leads into the trail.
  kCount
};

enum class PacketTotal : std::uint8_t {
  kNone,
  kAdmitted,
  kStamped,  // Of those admitted.
  kDelivered,
  kDeliveredMarked,
  kHeld,
  kIcmpSent,
  kIcmpSuppressed,
  kTakenBack,  // From a link that had failed, to be routed anew.
  kRerouted,
  kStampedInTransit,
  kCompleted,
  kFragmentsWithheld,  // Always 0. Operators' scripts may read it.
  kSignalled,          // For a queue that stood in this router (rule P7).
  kSentInFrames,       // On links (rule P10).
  kCount
};

// In snake case, for tables, JSON and metrics.
std::string_view to_string(PacketDrop reason);
std::string_view to_string(Downgrade reason);
std::string_view to_string(PacketTotal total);

// Bytes are those of the customers' packets.
struct PortTraffic {
  Counter packets_in;
  Counter bytes_in;
  Counter packets_out;
  Counter bytes_out;
};

struct ForwardCounters {
  CounterSet<PacketTotal> packets;
  CounterSet<DatagramDrop> datagram_drops;
  CounterSet<PacketDrop> packet_drops;
  CounterSet<Downgrade> downgrades;
  std::array<PortTraffic, kPortSlots> ports;  // By port number; 0 is the customers' side.
  Counter passed_on;                          // Customers' packets, from one link to another.
  DemandCounters demands;
  LossSamples samples;

  // `port` is the one by which the packet was to leave.
  void count_drop(PacketDrop reason, ByteView packet, RouterId egress = {}, PortNumber port = {}) {
    packet_drops[reason].add();
    if (samples.wants(raw(reason))) sample(reason, {}, packet, {egress, port});
  }
  void count_downgrade(Downgrade reason, ByteView packet, RouterId egress) {
    downgrades[reason].add();
    if (samples.wants(raw(PacketDrop::kCount) + raw(reason))) sample({}, reason, packet, {egress});
  }
  void add(const ForwardCounters& other);

 private:
  void sample(PacketDrop drop, Downgrade downgrade, ByteView packet, Address way);
};

}  // namespace plantain
