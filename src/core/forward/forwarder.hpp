// Moves packets: datagrams and customers' packets go in, datagrams and deliveries come out. It has no
// socket, thread or clock. One thread calls it; only counters() and arrivals() may be read by others.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"
#include "core/forward/counters.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/forward/next_hop.hpp"

namespace plantain {

// What one router did with one customer packet. The views last only for the call.
struct PacketEvent {
  ByteView packet;        // The IP packet.
  RouterId egress{};      // kNone if the ingress refused it.
  PortNumber in_port{};   // kNone: from a customer.
  PortNumber out_port{};  // kNone: delivered, or dropped.
  PacketDrop drop{};
  Address to{};  // Where default routes take it next.
  // A legacy router leaves these empty.
  ByteView path_id;
  Downgrade mark_in{};
  Downgrade mark_out{};
};

class PacketObserver {
 public:
  virtual ~PacketObserver() = default;

  // Once for each customer packet, before it is sent or delivered. It may not call the forwarder.
  virtual void observe(const PacketEvent& event) = 0;
};

// A router's own packet, for ping and traceroute.
struct Probe {
  std::uint32_t token = 0;  // Comes back in the answer.
  RouterId egress{};
  Bytes path_id;                      // Empty: the default route.
  std::uint8_t hop_limit = kMaxHops;  // The router this many hops away answers, if the egress is farther.
};

struct ProbeAnswer {
  std::uint32_t token = 0;
  RouterId responder{};
  Downgrade mark{};
  std::vector<Address> trail;  // As the responder saw it, from this router on.
};

// Calls visit(datagram) for each datagram of a burst.
template <typename View, typename Visit>
void for_each_segment(View datagrams, std::size_t segment_size, Visit visit) {
  for (std::size_t at = 0; at < datagrams.size(); at += segment_size) {
    visit(datagrams.subspan(at, std::min(segment_size, datagrams.size() - at)));
  }
}

// None of these may call back into the forwarder, except for limit_segment_size().
class ForwarderShell {
 public:
  virtual ~ForwarderShell() = default;

  // Datagrams for the neighbour's data channel, back to back: `segment_size` bytes each, but the last
  // may be shorter.
  virtual void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size) = 0;
  virtual void deliver(ByteView ip_packet) = 0;
  virtual void probe_answered(const ProbeAnswer& /*answer*/) {}
};

// Each forwarder of a router sends on a lane of its own, which has its own counter and replay window.
inline constexpr unsigned kLanes = 16;

struct ForwarderSettings {
  unsigned worker = 0;               // This one takes the lanes that equal `worker`, modulo `workers`.
  unsigned workers = 1;              // At most kLanes.
  std::size_t burst_bytes = 65'507;  // The most that one send() carries, unless a single datagram is longer.
  std::size_t reassembly_slots = 256;  // Packets that may wait for the rest of their segments; 3 KB each.
  PacketObserver* observer = nullptr;
  ForeignRouting legacy_routing = nullptr;  // An upgraded router ignores it.
};

class Forwarder {
 public:
  Forwarder(ForwarderSettings settings, ForwarderShell& shell);
  ~Forwarder();

  // Flushes first. This is where memory is allocated, when a session is new.
  void install(const std::shared_ptr<const ForwardingTable>& table);

  // One datagram from the data channel.
  void receive(ByteView datagram);
  // A customer's IP packet, or several back to back. Their TTLs are lowered in place.
  void inject(MutableByteView ip_packets);
  void send_probe(const Probe& probe);
  // Packets wait in their port's bundle until it is full or this is called.
  void flush();

  // A packet that the trail rule stops is held, and tried again on each new table (rule P4).
  bool is_holding() const;
  // Drops those that have been held too long. Returns when to look for a table and call again, if ever.
  Instant age_held(Instant now);
  // The same for packets of which only a part has come.
  Instant age_pieces(Instant now);

  // The underlay to this neighbour takes smaller datagrams than the session agreed. Lasts for the session.
  void limit_segment_size(PortNumber port, std::size_t size);

  const ForwardCounters& counters() const;
  // For the port's session as of the last install().
  DataArrivals arrivals(PortNumber port) const;

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace plantain
