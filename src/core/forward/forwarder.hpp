// Moves packets: datagrams and customers' packets go in, datagrams and deliveries come out. It has no
// socket, thread or clock. One thread calls it; only its counters and figures may be read by others.
#pragma once

#include <memory>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"
#include "core/forward/counters.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/forward/next_hop.hpp"
#include "core/link/queue/link_context.hpp"

namespace plantain {

class PacketSampler;
class PairBook;
class TcpFrame;

// What one router did with one customer packet. The views last only for the call.
struct PacketEvent {
  ByteView packet;        // The IP packet.
  RouterId egress{};      // kNone if the ingress refused it.
  PortNumber in_port{};   // kNone: from a customer.
  PortNumber out_port{};  // kNone: delivered, or dropped other than by a link's queue.
  PacketDrop drop{};
  Address to{};      // Where default routes take it next.
  ByteView path_id;  // A legacy router leaves it empty.
  Downgrade mark_in{};
  Downgrade mark_out{};
  // The router had sent it by `in_port`, which is proved not to have delivered it. This is no second visit.
  bool is_taken_back = false;
  bool is_rerouted = false;
  bool is_stamped_here = false;
  bool is_completed_here = false;  // `out_port` is the last of its open ID.
};

class PacketObserver {
 public:
  virtual ~PacketObserver() = default;

  // For each customer packet, before it is sent or delivered. It may not call the forwarder.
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

// None of these may call back into the forwarder, except for limit_segment_size().
class ForwarderShell : public LinkShell {
 public:
  virtual void deliver(ByteView ip_packet) = 0;
  // Unless it is overridden, each segment goes to deliver().
  virtual void deliver_frame(const TcpFrame& frame);
  // Whether deliver() would leave it to the host's own IP routing.
  virtual bool is_routed_by_host(ByteView /*ip_packet*/) const { return false; }
  // An error about a packet that is being injected, which goes back the way that it came.
  virtual void answer(ByteView ip_packet) { deliver(ip_packet); }
  // Every packet that reached the router before this has been read, by whichever of its forwarders.
  virtual Instant all_read_until() const { return kNever; }
  virtual void probe_answered(const ProbeAnswer& /*answer*/) {}
};

struct ForwarderSettings {
  LinkSettings links;
  PacketObserver* observer = nullptr;
  ForeignRouting legacy_routing = nullptr;  // An upgraded router ignores it.
  PairBook* pairs = nullptr;                // Without it, no pair is counted.
};

class Forwarder {
 public:
  Forwarder(ForwarderSettings settings, ForwarderShell& shell);
  ~Forwarder();

  // All other calls take place at the time that was last set.
  void set_time(Instant now);
  void install(const std::shared_ptr<const ForwardingTable>& table);

  // Datagrams from the data channel, as send() takes them, with their outer TOS byte and how long they lay in
  // the socket.
  void receive_burst(ByteView datagrams, std::size_t segment_size, std::uint8_t tos, Duration waited);
  void receive(ByteView datagram, std::uint8_t tos = 0, Duration waited = {}) {
    receive_burst(datagram, datagram.size(), tos, waited);
  }
  // One that another worker has passed on.
  void receive_report(ByteView report, bool is_detoured);
  // A customer's IP packet, or several back to back. Their TTLs are lowered in place. A border's host
  // may have named their egress.
  void inject(MutableByteView ip_packets, Duration waited = {}, RouterId named = RouterId::kNone);
  // The same for the bytes of one TcpFrame.
  void inject_frame(MutableByteView frame, Duration waited = {}, RouterId named = RouterId::kNone);
  void send_probe(const Probe& probe);
  void set_sampler(std::shared_ptr<PacketSampler> sampler);
  void send_pair_note(RouterId to, Bytes note);
  // Polls the neighbour at once, to find out whether it still answers.
  void check_link(PortNumber port);

  // Sends what waits and runs the timers. Call it when nothing more is waiting to be read, with the newest
  // table installed, and again by the time that it returns.
  Instant advance();

  // The underlay to this neighbour takes smaller datagrams than the session agreed. Lasts for the session.
  void limit_segment_size(PortNumber port, std::size_t size);
  // The socket that the links share has dropped datagrams.
  void note_overflow();
  void note_socket_drop();
  void note_behind();
  // That of the input whose packets are received or injected from now on (rule P7).
  void set_standing_wait(Duration wait);
  // While it is, a link that holds more than a few datagrams takes no customer's packet.
  void set_short_of_memory(bool is_short);
  // So far, for neighbours that were behind (rule L9).
  std::uint64_t packets_shed() const;
  // When a queue last waited for its link's pace.
  Instant last_paced() const;

  const ForwardCounters& counters() const;
  // Of the port's first lane. Null if it never had a session.
  const LinkStats* link_stats(PortNumber port) const;
  // Of all its lanes.
  void add_link_stats_to(LinkStats& total, PortNumber port) const;

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace plantain
