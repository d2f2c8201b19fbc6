#include "core/forward/counters.hpp"

namespace plantain {

std::string_view to_string(PacketDrop reason) {
  return name_of(reason, "malformed_record", "incomplete", "malformed_ip", "too_big", "ttl_expired",
                 "foreign_source", "no_prefix", "no_route", "port_down", "trail", "hop_limit",
                 "foreign_destination", "unroutable", "handed_back", "queue_full", "unacknowledged",
                 "too_late", "unreachable", "restarting");
}

std::string_view to_string(Downgrade reason) {
  return name_of(reason, "off_path", "port_down", "revisit", "wrong_hash", "malformed_id", "stretch_blocked");
}

std::string_view to_string(PacketTotal total) {
  return name_of(total, "admitted", "stamped", "delivered", "delivered_marked", "held", "icmp_sent",
                 "icmp_suppressed", "taken_back", "rerouted", "stamped_in_transit", "completed",
                 "fragments_withheld", "signalled", "sent_in_frames");
}

void ForwardCounters::sample(PacketDrop drop, Downgrade downgrade, ByteView packet, Address way) {
  static_assert(raw(PacketDrop::kCount) + raw(Downgrade::kCount) <= LossSamples::kReasons);
  const std::size_t reason = drop != PacketDrop::kNone ? raw(drop) : raw(PacketDrop::kCount) + raw(downgrade);
  samples.take(reason, {drop, downgrade, way.router, way.port}, packet);
}

void ForwardCounters::add(const ForwardCounters& other) {
  packets.add(other.packets);
  datagram_drops.add(other.datagram_drops);
  packet_drops.add(other.packet_drops);
  downgrades.add(other.downgrades);
  demands.add(other.demands);
  samples.add(other.samples);
  passed_on.add(other.passed_on.value());
  for (std::size_t port = 0; port < ports.size(); ++port) {
    for (const auto counter : {&PortTraffic::packets_in, &PortTraffic::bytes_in, &PortTraffic::packets_out,
                               &PortTraffic::bytes_out}) {
      (ports[port].*counter).add((other.ports[port].*counter).value());
    }
  }
}

}  // namespace plantain
