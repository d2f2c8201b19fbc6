#include "core/forward/forwarder.hpp"

#include "core/forward/customer_edge.hpp"
#include "core/forward/held_packets.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/forward/links.hpp"
#include "core/forward/next_hop.hpp"
#include "core/forward/path_following.hpp"
#include "core/forward/prefix_table.hpp"

namespace plantain {
namespace {

// Nothing wakes a forwarder for a new table, so it looks for one while it holds packets.
constexpr Duration kLookInterval = 1ms;

// Until the first table, and for any part that a table lacks, nothing is known.
ForwardingTable completed(ForwardingTable table) {
  if (!table.ports) table.ports = std::make_shared<PortTable>();
  if (!table.routes) table.routes = std::make_shared<RouteTable>();
  if (!table.prefixes) table.prefixes = std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, table.self);
  if (!table.failed_links) table.failed_links = std::make_shared<FailedLinks>();
  return table;
}

}  // namespace

class Forwarder::Engine {
 public:
  Engine(const ForwarderSettings& settings, ForwarderShell& shell)
      : settings_(settings), shell_(shell), table_(completed({})), links_(settings, shell, counters_) {}

  void install(const ForwardingTable& table) {
    links_.flush();
    const bool same_ports = table.ports == table_.ports;
    table_ = completed(table);
    if (!same_ports) links_.install(table_.self, *table_.ports);
    held_.sift([this](Record& record, Arrival arrival, Instant /*deadline*/) {
      const Decision decision = next_hop_.decide(record);
      if (decision.drop != PacketDrop::kTrail) conclude(record, arrival, decision);
      return decision.drop == PacketDrop::kTrail;
    });
  }

  bool is_holding() const { return !held_.empty(); }

  Instant age_held(Instant now) {
    held_.sift([&](Record& record, Arrival arrival, Instant& deadline) {
      deadline = std::min(deadline, now + kLongestHold);
      if (now >= deadline) conclude(record, arrival, {.drop = PacketDrop::kTrail});
      return now < deadline;
    });
    return std::min(is_holding() ? now + kLookInterval : kNever, edge_.age(now));
  }

  [[gnu::flatten]] void receive(ByteView datagram) {
    links_.receive(datagram, [this](PortNumber port, ByteView bytes) {
      Record record;
      if (!parse_record(bytes, record)) return counters_.packet_drops[PacketDrop::kMalformedRecord].add();
      count_in(port, record.payload);
      forward(record, port);
    });
  }

  [[gnu::flatten]] void inject(MutableByteView packets) {
    edge_.admit(packets, [this](ByteView packet, RouterId egress) { originate_packet(packet, egress); });
  }

  void send_probe(const Probe& probe) {
    const ProbeBody body{probe.token, probe.hop_limit};
    Record record{{.kind = RecordKind::kProbe, .egress = probe.egress}, {}, bytes_of(body)};
    if (table_.mode == Mode::kMultipath) record.path_id = probe.path_id;
    if (record.path_id.size() < kCustomerMtu) originate(record);
  }

  Links& links() { return links_; }
  const ForwardCounters& counters() const { return counters_; }

 private:
  using Arrival = HeldPackets::Arrival;

  void count_in(PortNumber port, ByteView packet) {
    counters_.ports[raw(port)].packets_in.add();
    counters_.ports[raw(port)].bytes_in.add(packet.size());
  }

  void originate_packet(ByteView packet, RouterId egress) {
    Record record{{.egress = egress}, {}, packet};
    if (table_.paths) record.path_id = path_for(packet, egress, *table_.paths);
    counters_.packets[PacketTotal::kStamped].add(!record.path_id.empty());
    originate(record);
  }

  void originate(Record& record) {
    record.header.size = sizeof(RecordHeader) + record.path_id.size() + record.payload.size();
    record.header.path_id_size = record.path_id.size();
    record.address_to({record.header.egress});
    forward(record, PortNumber::kNone);
  }

  void forward(Record& record, PortNumber in_port) {
    const Arrival arrival{in_port, Downgrade{record.header.mark}};
    Decision decision = next_hop_.decide(record);
    if (record.header.kind != RecordKind::kIpPacket) {
      const std::optional<Decision> onward = handle_probe(record, decision);
      if (!onward) return;
      decision = *onward;
    } else if (decision.drop == PacketDrop::kTrail && hold(record, arrival)) {
      return;
    }
    conclude(record, arrival, decision);
  }

  [[gnu::noinline]] bool hold(Record record, Arrival arrival) {
    const bool is_held = held_.add(record, arrival);
    counters_.packets[PacketTotal::kHeld].add(is_held);
    return is_held;
  }

  void conclude(const Record& record, Arrival arrival, Decision decision) {
    if (record.header.kind == RecordKind::kIpPacket) {
      if (is_for_this_router(decision)) decision.drop = edge_.check_delivery(record.payload);
      if (settings_.observer != nullptr) observe(record, arrival, decision);
    }
    carry_out(record, decision);
  }

  static bool is_for_this_router(Decision decision) {
    return decision.port == PortNumber::kNone && decision.drop == PacketDrop::kNone;
  }

  void observe(const Record& record, Arrival arrival, Decision decision) {
    PacketEvent event{record.payload, record.header.egress, arrival.port, decision.port, decision.drop};
    event.to = {record.header.to_router, record.header.to_port};
    if (table_.mode == Mode::kMultipath) {
      event.path_id = record.path_id;
      event.mark_in = arrival.mark;
      event.mark_out = Downgrade{record.header.mark};
    }
    settings_.observer->observe(event);
  }

  void carry_out(const Record& record, Decision decision) {
    if (decision.drop != PacketDrop::kNone) return counters_.packet_drops[decision.drop].add();
    counters_.ports[raw(decision.port)].packets_out.add();
    counters_.ports[raw(decision.port)].bytes_out.add(record.payload.size());
    if (decision.port != PortNumber::kNone) return links_.send(record, {table_.self, decision.port});
    counters_.packets[PacketTotal::kDelivered].add();
    counters_.packets[PacketTotal::kDeliveredMarked].add(record.header.mark != 0);
    edge_.deliver(record);
  }

  // Null if the way of this probe or answer ends here. By value, so that the caller's can stay in registers.
  [[gnu::noinline]] std::optional<Decision> handle_probe(Record record, Decision decision) {
    if (record.header.kind > RecordKind::kProbeAnswer || record.payload.size() < sizeof(ProbeBody)) {
      return Decision{.drop = PacketDrop::kMalformedRecord};
    }
    const auto body = load<ProbeBody>(record.payload.data());
    if (record.header.kind == RecordKind::kProbe) {
      if (!is_for_this_router(decision) && record.header.hops < body.hop_limit) return decision;
      answer_probe(record, body);
    } else {
      if (!is_for_this_router(decision)) return decision;
      report_answer(body, record.payload.subspan(sizeof body));
    }
    return std::nullopt;
  }

  void answer_probe(const Record& probe, ProbeBody body) {
    body.mark = probe.header.mark;
    body.responder = table_.self;
    const ByteView trail = probe.trail.bytes();
    std::array<std::uint8_t, sizeof body + kMaxHops * kTrailHopSize> payload;
    store(payload.data(), body);
    std::copy(trail.begin(), trail.end(), &payload[sizeof body]);
    const RouterId asker = trail.empty() ? table_.self : probe.trail[0].router;
    Record answer{{.kind = RecordKind::kProbeAnswer, .egress = asker}};
    answer.payload = ByteView(payload).first(sizeof body + trail.size());
    originate(answer);
  }

  void report_answer(const ProbeBody& body, ByteView trail_bytes) {
    const TrailView trail(trail_bytes.data(), trail_bytes.size() / kTrailHopSize);
    ProbeAnswer answer{body.token, body.responder, Downgrade{body.mark}};
    for (std::size_t hop = 0; hop < trail.hops(); ++hop) answer.trail.push_back(trail[hop]);
    shell_.probe_answered(answer);
  }

  const ForwarderSettings settings_;
  ForwarderShell& shell_;
  ForwardingTable table_;
  ForwardCounters counters_;
  Links links_;
  NextHop next_hop_{table_, links_.next_routers(), counters_, settings_.legacy_routing};
  HeldPackets held_;
  CustomerEdge edge_{table_, shell_, counters_, settings_.observer};
};

Forwarder::Forwarder(ForwarderSettings settings, ForwarderShell& shell)
    : engine_(std::make_unique<Engine>(settings, shell)) {}
Forwarder::~Forwarder() = default;

void Forwarder::install(const std::shared_ptr<const ForwardingTable>& table) { engine_->install(*table); }
void Forwarder::receive(ByteView datagram) { engine_->receive(datagram); }
void Forwarder::inject(MutableByteView ip_packets) { engine_->inject(ip_packets); }
void Forwarder::send_probe(const Probe& probe) { engine_->send_probe(probe); }
void Forwarder::flush() { engine_->links().flush(); }
bool Forwarder::is_holding() const { return engine_->is_holding(); }
Instant Forwarder::age_held(Instant now) { return engine_->age_held(now); }
Instant Forwarder::age_pieces(Instant now) { return engine_->links().age_pieces(now); }

void Forwarder::limit_segment_size(PortNumber port, std::size_t size) {
  engine_->links().limit_segment_size(port, size);
}

const ForwardCounters& Forwarder::counters() const { return engine_->counters(); }
DataArrivals Forwarder::arrivals(PortNumber port) const { return engine_->links().arrivals(port); }

}  // namespace plantain
