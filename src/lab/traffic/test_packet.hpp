// The lab's packets: real UDP over IPv4 or IPv6, half each, with valid checksums. Every byte follows
// from the packet's id and the time when it was sent, so a sink can verify all of them.
#pragma once

#include <optional>

#include "common/base/bytes.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {

// `out` holds plan.size bytes. `sent` counts from time 0.
void write_test_packet(const PacketPlan& plan, Duration sent, MutableByteView out);

struct ReceivedPacket {
  PacketPlan plan;
  Duration sent{};
};

// Null unless `packet` is, but for its hop limit, exactly one that `model` describes. `now` counts from
// time 0 and is within half an hour of the sending.
std::optional<ReceivedPacket> read_test_packet(const TrafficModel& model, ByteView packet, Duration now);

}  // namespace plantain
