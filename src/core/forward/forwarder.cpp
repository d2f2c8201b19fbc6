#include "core/forward/forwarder.hpp"

#include "core/forward/bundle_name.hpp"
#include "core/forward/bundle_table.hpp"
#include "core/forward/class_table.hpp"
#include "core/forward/customer_edge.hpp"
#include "core/forward/ecn.hpp"
#include "core/forward/egress.hpp"
#include "core/forward/flow_sampler.hpp"
#include "core/forward/fragment_admission.hpp"
#include "core/forward/fragment_order.hpp"
#include "core/forward/held_packets.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/forward/lane_choice.hpp"
#include "core/forward/next_hop.hpp"
#include "core/forward/no_egress.hpp"
#include "core/forward/pair_counter.hpp"
#include "core/forward/path_following.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/forward/probes.hpp"
#include "core/forward/report_courier.hpp"
#include "core/forward/sender_signals.hpp"
#include "core/forward/stamping.hpp"
#include "core/forward/strand_sorter.hpp"
#include "core/forward/waiting_room.hpp"
#include "core/link/links.hpp"

namespace plantain {
namespace {

// Nothing wakes a forwarder for a new table, so it looks for one while it holds packets.
constexpr Duration kLookInterval = 1ms;
// Shorter waits are allowed for by how coarsely deliveries age.
constexpr Duration kNotableWait = RecentDeliveries::kTick / 2;
constexpr std::size_t kFewDatagrams = 128;
constexpr std::size_t kMostHeldBytes = 256 << 10;
constexpr std::size_t kMostWaitingBytes = 1 << 20;
constexpr std::size_t kMostBytesForRouters = 8 << 20;
constexpr Duration kLongestWaitForFragment = 100ms;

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
      : settings_(settings),
        shell_(shell),
        table_(completed({})),
        links_(settings.links, shell, counters_.datagram_drops,
               counters_.packet_drops[PacketDrop::kIncomplete],
               counters_.packet_drops[PacketDrop::kMalformedRecord]) {}

  void install(const ForwardingTable& table) {
    sorter_.flush();
    const bool same_ports = table.ports == table_.ports;
    const bool same_routes = table.routes == table_.routes && table.failed_links == table_.failed_links;
    const bool same_reach = same_ports && same_routes && table.prefixes == table_.prefixes;
    const auto old_routes = table_.routes;
    table_ = completed(table);
    next_hop_.note_new_table();
    courier_.note_new_table();
    edge_.note_new_table(links_.now());
    if (!same_ports) links_.install(table_.self, *table_.ports);
    if (!same_routes) {
      links_.note_new_routes([&](PortNumber port) {
        return table_.failed_links->contains({table_.self, port}) && !is_only_way(port, *old_routes);
      });
    }
    if (!same_reach) review_waits_for_routers();
    review_waiting(links_.now());
    route_returned();
    held_.sift([this](Record& record, Arrival arrival, Instant deadline) {
      const Decision decision = next_hop_.decide(record);
      if (decision.drop == PacketDrop::kTrail) return true;
      note_hold(record, deadline);
      return conclude(record, arrival, decision), false;
    });
  }

  Instant advance() {
    const Instant now = links_.now();
    held_.sift([&](Record& record, Arrival arrival, Instant& deadline) {
      deadline = std::min(deadline, now + kLongestHold);
      if (now >= deadline) conclude(record, arrival, {.drop = PacketDrop::kTrail});
      return now < deadline;
    });
    if (now >= waiting_due_) review_waiting(now);
    if (now >= for_routers_.due()) review_waits_for_routers();
    review_waits_for_fragments();
    const Instant order_due = order_.age(now, take_ordered_);
    Instant due = advance_links();
    while (route_returned()) due = advance_links();
    const bool holds_none =
        held_.empty() && waiting_.empty() && for_routers_.empty() && for_fragments_.empty();
    return std::min(
        {due, holds_none ? kNever : now + kLookInterval, edge_.age(now), fragments_.age(now), order_due});
  }

  [[gnu::flatten]] void receive(ByteView datagrams, std::size_t segment_size, std::uint8_t tos,
                                Duration waited) {
    const auto handle = [this](ByteView bytes, const Crossing& crossing) {
      take_record(true, bytes, crossing);
    };
    input_wait_ = if_notable(waited);
    egress_.begin(datagrams);
    do {  // An empty one is counted too.
      const ByteView datagram = datagrams.first(std::min(segment_size, datagrams.size()));
      const StreamProgress progress = links_.receive(datagram, tos, handle, waited);
      if (!order_.empty()) order_.release(progress, links_.now(), take_ordered_);
      datagrams = datagrams.subspan(datagram.size());
    } while (!datagrams.empty());
    input_wait_ = 0ns;
    egress_.end();
  }

  [[gnu::flatten]] void inject(MutableByteView packets, Duration waited, RouterId named) {
    input_wait_ = if_notable(waited);
    edge_.admit(packets, named, [this](ByteView packet, RouterId egress, std::optional<Stamp>* kept) {
      originate_packet(packet, egress, kept);
    });
    input_wait_ = 0ns;
  }

  void inject_frame(MutableByteView bytes, Duration waited, RouterId named) {
    const std::optional<TcpFrame> frame = TcpFrame::parse(bytes);
    if (!frame) return counters_.count_drop(PacketDrop::kMalformedIp, bytes);
    const RouterId egress = edge_.admit_frame(*frame, bytes, named);
    if (egress == RouterId::kNone)
      return frame->for_each_segment([&](MutableByteView segment) { inject(segment, waited, named); });
    accounts_.count_in(PortNumber::kNone, frame->segment_size(), frame->segments());
    counters_.demands.add(egress, frame->segments() * frame->segment_size(), frame->segments());
    Record record{{.egress = egress, .flags = RecordHeader::kFrame}, {}, bytes};
    record.header.add_wait(if_notable(waited));
    begin(record);
    pass_frame(record, *frame, {}, 0);
  }

  void set_short_of_memory(bool is_short) { is_short_of_memory_ = is_short; }
  PacketAccounts& accounts() { return accounts_; }
  Probes& probes() { return probes_; }
  PairCounter& pairs() { return pairs_; }
  Links& links() { return links_; }
  SenderSignals& signals() { return signals_; }
  const ForwardCounters& counters() const { return counters_; }

 private:
  using Arrival = HeldPackets::Arrival;

  // Then what the link holds would only be copied back into it.
  bool is_only_way(PortNumber port, const RouteTable& old_routes) const {
    const RouteTable& routes = *table_.routes;
    const std::size_t neighbor = raw(links_.next_routers()[raw(port)]);
    if (neighbor >= routes.size() || routes[neighbor].port != port) return false;
    for (std::size_t router = 0; router < std::min(routes.size(), old_routes.size()); ++router) {
      const PortNumber present = routes[router].port;
      if (old_routes[router].port == port && present != port && present != PortNumber::kNone) return false;
    }
    // A route may also have left by an earlier table, before the link was known to have failed.
    return std::ranges::none_of(links_.lanes_of(port), [&](DataLink* lane) {
      return lane->has_queued_for(
          [&](RouterId egress) { return reaches(routes, egress) && routes[raw(egress)].port != port; });
    });
  }

  static Duration if_notable(Duration wait) { return wait >= kNotableWait ? wait : 0ns; }

  void take_record(bool may_hold, ByteView bytes, const Crossing& crossing) {
    Record record;
    if (!parse_record(bytes, record)) return counters_.packet_drops[PacketDrop::kMalformedRecord].add();
    if (record.header.is_frame()) return take_frame(record, crossing);
    if (may_hold && order_.must_hold(crossing) && is_ipv4_fragment(record))
      return keep_in_order(bytes, crossing, record.header.waited * RecordHeader::kWaitedUnit);
    if (crossing.has_signal)
      record.header.flags |= flags_for_signal(record.header.kind, record.payload, crossing);
    if (record.header.kind == RecordKind::kLinkReport) return courier_.carry(record);
    if (record.header.kind == RecordKind::kPairNote) return pairs_.carry(record);
    accounts_.count_in(crossing.port, record.payload.size());
    note_delays(record, crossing, may_hold ? input_wait_ : 0ns);
    signal_if_due(record);
    if (is_steerable(record)) steer(record, PacketTotal::kStampedInTransit);
    forward(record, {crossing.port, Downgrade{record.header.mark}});
  }

  void note_delays(Record& record, const Crossing& crossing, Duration input_wait) const {
    const Duration wait = crossing.repair_delay + input_wait;
    if (wait > 0ns) record.header.add_wait(wait);
    if (!crossing.is_repair && !is_long_in_fibre(record, crossing.port)) return;
    // The wait has counted whole, and so stands for as long again. A loss shows within a round trip.
    const Duration round_trip = round_trip_by(crossing.port);
    const Duration rest = round_trip / 2 + (crossing.is_repair ? round_trip + crossing.unseen_delay : 0ns);
    record.header.add_delay(std::max(rest - wait, Duration{}));
  }

  [[gnu::noinline]] void take_frame(Record record, Crossing crossing) {
    const std::optional<TcpFrame> frame = TcpFrame::parse(record.payload);
    if (!frame || record.header.kind != RecordKind::kIpPacket)
      return counters_.packet_drops[PacketDrop::kMalformedRecord].add();
    if (crossing.has_signal)
      record.header.flags |=
          flags_for_signal(record.header.kind, record.payload, crossing) & RecordHeader::kMetEct1;
    accounts_.count_in(crossing.port, frame->segment_size(), frame->segments());
    note_delays(record, crossing, input_wait_);
    pass_frame(record, *frame, {crossing.port, Downgrade{record.header.mark}},
               crossing.is_congested ? crossing.marks : 0);
  }

  // Rule P10. It is cut at the first step that would not treat all its segments alike and at once. Until it
  // is sent, its header has the size of a segment's. So many of them as `marks` have met congestion.
  void pass_frame(Record& record, const TcpFrame& frame, Arrival arrival, std::size_t marks) {
    record.header.size -= frame.bytes().size() - frame.segment_size();
    if (signals_.picks(frame)) {
      ++marks;
      counters_.packets[PacketTotal::kSignalled].add();
    }
    if (is_steerable(record)) steer_frame(record, frame);
    if (marks > 0 || must_wait(record, arrival)) {
      std::size_t index = 0;
      return frame.for_each_record(record, [&](Record& each) {
        if (index++ < marks) each.header.flags |= RecordHeader::kCongested;
        forward(each, arrival);
      });
    }
    const RecordHeader before = record.header;
    const Decision decision = next_hop_.decide(record);
    accounts_.count_decision_for_rest(before, record, frame);
    if (decision.drop != PacketDrop::kNone)
      return frame.for_each_record(record, [&](Record& each) { route(each, arrival); });
    if (record.header.waited == RecordHeader::kWaitedTooLong ||
        !(is_for_this_router(decision)
              ? !may_return_to_last_life(record) && egress_.deliver_whole(record, frame, arrival)
              : send_whole(record, frame, arrival, decision.port)))
      frame.for_each_record(record, [&](Record& each) { conclude(each, arrival, decision); });
  }

  void steer_frame(Record& record, const TcpFrame& frame) {
    if (table_.flow_sampler && class_for(record) == nullptr) {
      for (std::size_t i = 0; i < frame.segments(); ++i) {
        if (--packets_to_sample_ == 0) sample(record, frame.segment_size());
      }
    }
    stamp(record);
    const PacketTotal total =
        record.header.hops == 0 ? PacketTotal::kStamped : PacketTotal::kStampedInTransit;
    if (!record.path_id.empty()) counters_.packets[total].add(frame.segments());
  }

  bool send_whole(Record record, const TcpFrame& frame, Arrival arrival, PortNumber port) {
    PortNumber in_trail = port;
    if (is_bundled(port)) std::tie(port, in_trail) = take_bundle(record, port);
    const std::uint8_t tos = tos_of(record.payload);
    const std::size_t size = record.header.size + frame.bytes().size() - frame.segment_size();
    DataLink* const link = lane_for(record, port);
    ClassQueue* const queue = link->queue_for_frame(tos);
    if (queue == nullptr || is_short_of_memory_ || size + kTrailHopSize > kMaxFrameRecordSize) return false;
    if (record.header.hops == 0 && !pairs_.colour(record.header, tos, frame.segments())) return false;
    accounts_.settle_frame(record, frame, arrival, port);
    counters_.passed_on.add(arrival.port != PortNumber::kNone ? frame.segments() : 0);
    counters_.packets[PacketTotal::kSentInFrames].add(frame.segments());
    record.header.size = size;
    send(record, {link, queue, {table_.self, in_trail}, {}, tos});
    return true;
  }

  Duration round_trip_by(PortNumber port) const {
    return 1us * links_.stats(port)->gauges(LinkGauge::kRoundTripMicroseconds);
  }

  // Rule P3. Short links are not counted, so the n-th may take only an n-th of what the first may.
  bool is_long_in_fibre(const Record& record, PortNumber port) const {
    return record.header.hops * round_trip_by(port) >= kNotableWait;
  }

  static bool is_ipv4_fragment(const Record& record) {
    return record.header.kind == RecordKind::kIpPacket && may_be_fragment(record.payload) &&
           is_ipv4(record.payload);
  }

  [[gnu::noinline]] void keep_in_order(ByteView bytes, Crossing crossing, Duration waited) {
    crossing.repair_delay += input_wait_;
    order_.hold(bytes, crossing, !is_short_of_memory_, links_.now(), take_ordered_, waited,
                round_trip_by(crossing.port));
  }

  void originate_packet(ByteView packet, RouterId egress, std::optional<Stamp>* kept = nullptr) {
    counters_.demands.add(egress, packet.size());
    Record record{{.egress = egress}, {}, packet};
    if (input_wait_ > 0ns) record.header.add_wait(input_wait_);
    begin(record);
    signal_if_due(record);
    if (is_steerable(record)) steer(record, PacketTotal::kStamped, kept);
    forward(record, {});
  }

  void signal_if_due(Record& record) {
    if (!signals_.picks(record.payload) || record.header.kind != RecordKind::kIpPacket) return;
    record.header.flags |= RecordHeader::kCongested;
    counters_.packets[PacketTotal::kSignalled].add();
  }

  void originate(Record& record, ByteView path_id) {
    begin(record);
    if (table_.mode == Mode::kMultipath) set_stamp(record, {path_id});
    forward(record, {});
  }

  static void begin(Record& record) {
    record.header.size = sizeof(RecordHeader) + record.payload.size();
    record.address_to({record.header.egress});
  }

  bool is_steerable(const Record& record) const {
    return table_.paths && may_be_stamped(record, table_.self);
  }

  void steer(Record& record, PacketTotal total, std::optional<Stamp>* kept = nullptr) {
    // The flows of a class are not placed by their size.
    if (table_.flow_sampler && class_for(record) == nullptr && --packets_to_sample_ == 0)
      sample(record, record.payload.size());
    if (kept != nullptr && kept->has_value()) {
      set_stamp(record, **kept);
    } else {
      stamp(record);
      if (kept != nullptr) *kept = Stamp{record.path_id, (record.header.flags & RecordHeader::kPatient) != 0};
    }
    if (!record.path_id.empty()) counters_.packets[total].add();
  }

  [[gnu::noinline]] void sample(Record record, std::uint16_t size) {
    packets_to_sample_ = table_.flow_sampler->add(
        {flow_hash(record.payload), size, record.header.egress, RecentTrail(record.trail)});
  }

  const RoutedClass* class_for(const Record& record) const {
    return routed_class(*table_.paths, tos_of(record.payload) >> 2);
  }

  void stamp(Record& record) {
    const RouterId egress = record.header.egress;
    if (const RoutedClass* routed = class_for(record)) [[unlikely]] {
      set_stamp(record, stamp_for(*routed, record.payload, record.trail, table_.self, egress, *table_.paths));
    } else if (has_stamps_for(table_.paths->group(egress), record.trail)) {
      set_stamp(record, stamp_for(record.payload, record.trail, table_.self, egress, *table_.paths));
    }
  }

  // What the links have handed back (rule L8). False if there was nothing.
  bool route_returned() {
    const auto errors = std::exchange(errors_, {});
    for (const auto& [egress, packet] : errors) originate_packet(packet, egress);
    const std::vector<ReturnedRecord> returned = links_.take_returned();
    for (const ReturnedRecord& each : returned) take_back(each);
    const std::vector<DetouredReport> reports = links_.take_detoured();
    for (const DetouredReport& report : reports) courier_.send(report);
    return !errors.empty() || !returned.empty() || !reports.empty();
  }

  void take_back(const ReturnedRecord& returned) {
    const auto header = load<RecordHeader>(returned.bytes.data());
    if (header.kind == RecordKind::kLinkReport || header.kind == RecordKind::kPairNote) return;
    if (!returned.is_undelivered) {
      counters_.packet_drops[PacketDrop::kUnacknowledged].add(returned.packets - 1);
      return counters_.count_drop(PacketDrop::kUnacknowledged, {}, header.egress);
    }
    Record record;
    parse_record(returned.bytes, record);
    const auto frame = header.is_frame() ? TcpFrame::parse(record.payload) : std::nullopt;
    if (!frame) return take_back(record, returned);
    record.header.size -= frame->bytes().size() - frame->segment_size();
    frame->for_each_record(record, [&](Record& each) { take_back(each, returned); });
  }

  void take_back(Record& record, const ReturnedRecord& returned) {
    --record.header.hops;
    record.header.size -= kTrailHopSize;
    record.trail = {record.trail.bytes().data(), record.header.hops};
    record.header.add_wait(returned.kept);
    if (record.header.hops == 0 && record.header.kind == RecordKind::kIpPacket) pairs_.take_back(record);
    counters_.packets[PacketTotal::kTakenBack].add();
    if (table_.mode == Mode::kMultipath) undo_own_steering(record);
    const Arrival arrival{returned.port, Downgrade{record.header.mark}, true};
    if (!keeps_an_egress(record))
      return conclude(record, arrival, {.drop = why_no_egress(table_, destination_of(record.payload))});
    if (is_steerable(record)) stamp(record);
    forward(record, arrival);
  }

  // For a packet that is back at its ingress. Its egress may have restarted or stepped back meanwhile.
  bool keeps_an_egress(Record& record) {
    const RouterId egress = record.header.egress;
    if (record.header.hops != 0 || record.header.kind != RecordKind::kIpPacket ||
        table_.prefixes->owners().is_ordinary(egress))
      return true;
    return choose_egress_anew(record, table_.routes_to_owners()) || !reaches(*table_.routes, egress);
  }

  // No other router has accepted what this one wrote, so an ID that was written here may be chosen anew.
  static void undo_own_steering(Record& record) {
    if (is_completed_here(record)) record.header.flags &= ~RecordHeader::kCompleted;
    if (!record.is_stamped_here() || record.header.kind != RecordKind::kIpPacket) return;
    set_stamp(record, {});
    record.header.mark = 0;
    record.address_to({record.header.egress});
  }

  void forward(Record& record, Arrival arrival) {
    if (must_wait(record, arrival)) {
      if (wait(record, arrival)) return;
      record.header.flags &= ~RecordHeader::kPatient;
      if (has_never_left(record, arrival)) choose_egress_anew(record, *table_.routes);
    }
    route(record, arrival);
  }

  bool must_wait(const Record& record, Arrival arrival) {
    if (!table_.doubted_links || record.header.kind != RecordKind::kIpPacket) return false;
    const bool is_patient = table_.doubts_bind_pairs && (record.header.flags & RecordHeader::kPatient) != 0;
    if (is_patient && next_hop_.meets_doubt(record)) return true;
    return has_never_left(record, arrival) && has_owner_in_doubt(record);
  }

  static bool has_never_left(const Record& record, Arrival arrival) {
    return record.header.hops == 0 && !arrival.is_taken_back;
  }

  // Only suspect links lead to its egress, and another owner would take it if they have failed (rule T5).
  bool has_owner_in_doubt(const Record& record) const {
    const RouterId egress = record.header.egress;
    const RouteTable& routes = *table_.routes;
    return raw(egress) < routes.size() && routes[raw(egress)].distance >= kSuspectPenalty &&
           present_egress(record, routes) != egress;
  }

  // At a border, the one that it has may be the host's choice.
  RouterId present_egress(const Record& record, const RouteTable& routes) const {
    return table_.prefixes->egress_for(destination_of(record.payload), routes,
                                       edge_.is_border() ? record.header.egress : RouterId::kNone);
  }

  // False if there is none, and it keeps the one that it had.
  bool choose_egress_anew(Record& record, const RouteTable& routes) {
    const RouterId egress = present_egress(record, routes);
    if (egress == RouterId::kNone || egress == record.header.egress) return egress != RouterId::kNone;
    record.header.egress = egress;
    set_stamp(record, {});
    record.address_to({egress});
    return true;
  }

  // Rule M7. If there is no room, all that wait go on, so that this one passes none of them.
  [[gnu::noinline]] bool wait(Record record, Arrival arrival) {
    const Instant deadline = links_.now() + kLongestHold;
    if (!waiting_.add(record, arrival, deadline)) return review_waiting(kNever), false;
    counters_.packets[PacketTotal::kHeld].add();
    waiting_due_ = std::min(waiting_due_, deadline);
    return true;
  }

  void review_waiting(Instant now) {
    waiting_due_ = kNever;
    waiting_.sift([&](Record& record, Arrival arrival, Instant deadline) {
      const bool may_stay = now < deadline;
      if (has_never_left(record, arrival))
        choose_egress_anew(record, may_stay ? table_.routes_to_owners() : *table_.routes);
      // It waits on only if a new packet of its flow would wait too, and so not pass it.
      if (has_stale_stamp(record) || (may_stay && is_own_stamp(record) && must_wait(record, arrival)))
        undo_own_steering(record);
      if (is_steerable(record)) stamp(record);
      if (!may_stay) record.header.flags &= ~RecordHeader::kPatient;
      if (!may_stay || !must_wait(record, arrival))
        return note_hold(record, deadline), route(record, arrival), false;
      waiting_due_ = std::min(waiting_due_, std::max(deadline, now + kLookInterval));
      return true;
    });
  }

  void note_hold(Record& record, Instant deadline) const {
    record.header.add_delay(kLongestHold - std::min(deadline - links_.now(), kLongestHold));
  }

  bool may_return_to_last_life(const Record& record) const {
    return edge_.may_return_to_last_life(record,
                                         links_.now() - record.header.waited * RecordHeader::kWaitedUnit);
  }

  bool is_own_stamp(const Record& record) const { return table_.paths && record.is_stamped_here(); }

  // One that can go keeps a path that is still in use, though its flow may have moved: that share is owed it.
  bool has_stale_stamp(const Record& record) const {
    if (!is_own_stamp(record)) return false;
    const PathGroup* group = table_.paths->group(record.header.egress);
    return group == nullptr || !group->has_path(record.path_id);
  }

  void route(Record& record, Arrival arrival) {
    Decision decision = next_hop_.decide(record);
    if (record.header.kind != RecordKind::kIpPacket) {
      const std::optional<Decision> onward = probes_.handle(record, decision);
      if (!onward) return;
      decision = *onward;
    } else if ((decision.drop == PacketDrop::kTrail && hold(record, arrival)) ||
               (awaits_router(record, decision) && wait_in(for_routers_, record, arrival))) {
      return;
    }
    conclude(record, arrival, decision);
  }

  [[gnu::noinline]] bool hold(Record record, Arrival arrival) {
    const bool is_held = held_.add(record, arrival);
    counters_.packets[PacketTotal::kHeld].add(is_held);
    return is_held;
  }

  // Rule P8.
  [[gnu::noinline]] bool wait_in(WaitingRoom& room, Record record, Arrival arrival) {
    const bool is_held = !is_short_of_memory_ && room.add(record, arrival, links_.now());
    counters_.packets[PacketTotal::kHeld].add(is_held);
    return is_held;
  }

  // Its record has no address, by which it is known to be still outside.
  bool wait_to_enter(ByteView packet, CustomerEdge::Awaited awaited) {
    Record record{{.size = static_cast<std::uint16_t>(sizeof(RecordHeader) + packet.size())}, {}, packet};
    record.header.egress = edge_.named();
    record.header.add_wait(input_wait_);
    return packet.size() <= kLargestJumbo &&
           wait_in(awaited == CustomerEdge::Awaited::kRouter ? for_routers_ : for_fragments_, record, {});
  }

  static bool has_entered(const Record& record) {
    return record.header.hops != 0 || record.header.to_router != RouterId::kNone;
  }

  void enter_after_wait(const Record& record) {
    input_wait_ = record.header.waited * RecordHeader::kWaitedUnit;
    edge_.readmit(record.payload, record.header.egress,
                  [this](ByteView packet, RouterId egress) { originate_packet(packet, egress); });
    input_wait_ = 0ns;
  }

  bool awaits_router(const Record& record, Decision decision) const {
    return (decision.drop == PacketDrop::kNoRoute || decision.drop == PacketDrop::kPortDown) &&
           is_way_coming(table_, record.header.egress);
  }

  bool is_too_early(const Record& record) const {
    return ip_packet_size(record.payload) != 0 &&
           is_still_reading(table_, record.header.egress, destination_of(record.payload));
  }

  void review_waits_for_routers() {
    for_routers_.review(
        links_.now(),
        [this](
            Record record) {  // A copy, since what is stamped here must leave by the port of that decision.
          return has_entered(record) ? is_too_early(record) || awaits_router(record, next_hop_.decide(record))
                                     : edge_.awaits_router(record.payload, record.header.egress);
        },
        [this](Record& record, Arrival arrival) {
          if (!has_entered(record)) return enter_after_wait(record);
          is_too_early(record) ? conclude(record, arrival, {.drop = PacketDrop::kRestarting})
                               : route(record, arrival);
        });
  }

  bool awaits_first_fragment(const Record& record) const {
    return may_be_fragment(record.payload) &&
           edge_.awaits_first_fragment(record.payload, Egress::delay_of(record.header));
  }

  // Any worker may have read the first fragment. Nothing else lets one pass, since the packet that it seems
  // a copy of may be forgotten while it waits.
  void review_waits_for_fragments() {
    const auto is_fresh = [this](const Record& record) {
      return table_.edge->deliveries().is_vouched_for(record.payload, has_entered(record));
    };
    for_fragments_.review(links_.now(), std::not_fn(is_fresh), [&](Record& record, Arrival arrival) {
      if (!is_fresh(record)) return conclude(record, arrival, {.drop = PacketDrop::kHandedBack});
      has_entered(record) ? conclude(record, arrival, {}) : enter_after_wait(record);
    });
  }

  // Rule P6. Its ingress had not yet heard that this router takes less. Null if it has gone on in pieces.
  [[gnu::noinline]] std::optional<Decision> fit_jumbo(Record record, Arrival arrival, Decision decision) {
    const ByteView packet = record.payload;
    const std::size_t mtu =
        decision.port == PortNumber::kNone ? table_.largest_packet_to(table_.self) : kLargestJumbo;
    if (packet.size() <= mtu) return decision;
    if (ip_packet_size(packet) != packet.size() || !is_well_formed_ip(packet))
      return Decision{.drop = PacketDrop::kMalformedIp};
    if (may_fragment(packet)) {
      for_each_fragment(packet, mtu,
                        [&](ByteView piece) { conclude_piece(record, piece, arrival, decision); });
      return std::nullopt;
    }
    const RouterId ingress = record.header.hops == 0 ? table_.self : record.trail[0].router;
    edge_.tell_too_big(packet, ingress, mtu, [this](ByteView error, RouterId egress) {
      errors_.emplace_back(egress, Bytes(error.begin(), error.end()));
    });
    return Decision{.drop = PacketDrop::kTooBig};
  }

  void conclude_piece(const Record& whole, ByteView piece, Arrival arrival, Decision decision) {
    RecordHeader header = whole.header;
    header.size -= whole.payload.size() - piece.size();
    Bytes bytes;
    append(bytes, header);
    for (const ByteView part : {whole.path_id, piece, whole.trail.bytes()}) append_bytes(bytes, part);
    Record record;
    split_record(bytes, record);
    conclude(record, arrival, decision);
  }

  void conclude(Record& record, Arrival arrival, Decision decision) {
    const bool is_customers = record.header.kind == RecordKind::kIpPacket;
    if (record.payload.size() > kCustomerMtu && is_customers && decision.drop == PacketDrop::kNone) {
      const std::optional<Decision> fitted = fit_jumbo(record, arrival, decision);
      if (!fitted) return;
      decision = *fitted;
    }
    PortNumber in_trail = decision.port;
    if (is_bundled(decision.port)) [[unlikely]]
      std::tie(decision.port, in_trail) = take_bundle(record, decision.port);
    const std::uint8_t tos = is_customers ? tos_of(record.payload) : 0;
    DataLink* link = nullptr;
    ClassQueue* queue = nullptr;
    if (record.header.waited == RecordHeader::kWaitedTooLong) {
      decision = {.drop = PacketDrop::kTooLate};
    } else if (decision.port != PortNumber::kNone) {
      link = lane_for(record, decision.port);
      queue = is_customers && may_be_fragment(record.payload) ? queue_for_fragment(*link, record, tos)
                                                              : link->queue_for(record, tos);
      if (is_short_of_memory_ && is_customers && queue != nullptr &&
          queue->stream.datagrams_kept() > kFewDatagrams)
        queue = nullptr;
      if (queue == nullptr) decision.drop = PacketDrop::kQueueFull;
    } else if (is_for_this_router(decision)) {
      if (!is_customers || record.payload.empty() ||
          ip_packet_size(record.payload) != record.payload.size()) {
        decision.drop = is_customers ? PacketDrop::kMalformedIp : PacketDrop::kMalformedRecord;
      } else if (may_return_to_last_life(record)) {
        decision.drop = PacketDrop::kRestarting;
      } else {
        if (awaits_first_fragment(record) && wait_in(for_fragments_, record, arrival)) return;
        return egress_.add(record, arrival);
      }
    }
    if (record.header.hops == 0 && is_customers) pairs_.count_entry(record, tos, decision.drop);
    if (!accounts_.settle(record, arrival, decision)) return;
    counters_.passed_on.add(is_customers && arrival.port != PortNumber::kNone);
    send(record, {link, queue, {table_.self, in_trail}, {}, tos});
  }

  void send(const Record& record, StrandSorter::Order order) {
    if (order.queue->stream.has_strands()) return send_by_strand(record, order);
    order.link->send(*order.queue, record, order.hop, order.tos);
  }

  DataLink* lane_for(const Record& record, PortNumber port) const {
    const std::span<DataLink* const> lanes = links_.lanes_of(port);
    return lanes[lanes.size() == 1 ? 0 : choose_lane(record.payload, table_.self, lanes.size())];
  }

  [[gnu::noinline]] void send_by_strand(Record record, StrandSorter::Order order) {
    if (record.header.kind == RecordKind::kIpPacket && ip_packet_size(record.payload) != 0)
      order.strand = strand_of(flow_hash(record.payload));
    sorter_.add(record, order);
  }

  Instant advance_links() {
    sorter_.flush();
    return links_.advance();
  }

  bool is_bundled(PortNumber port) const { return table_.bundles && table_.bundles->has_twin(port); }

  // Rule T13. Returns the port that it leaves by, and the one for its trail.
  [[gnu::noinline]] std::pair<PortNumber, PortNumber> take_bundle(Record record, PortNumber routed) const {
    const RecordHeader& header = record.header;
    const PortNumber member = header.kind == RecordKind::kIpPacket ? member_for(record, routed) : routed;
    const bool is_in_stretch = header.to_port != PortNumber::kNone && header.to_router != table_.self;
    return {member, is_in_stretch ? bundle_name_for(record, routed, table_) : member};
  }

  [[gnu::noinline]] PortNumber member_for(Record record, PortNumber port) const {
    const RecordHeader& header = record.header;
    const RouteTable& routes = *table_.routes;
    // A link that only a former cost or `fast_reroute` has chosen stands for no other.
    const bool is_link_named = header.to_port != PortNumber::kNone
                                   ? table_.mode == Mode::kMultipath || header.to_router == table_.self
                                   : is_completed_here(record) || !reaches(routes, header.to_router) ||
                                         routes[raw(header.to_router)].port != port;
    if (is_link_named || ip_packet_size(record.payload) == 0) return port;
    const Members members =
        record.path_id.empty() || header.mark != 0 ? Members::kAll : Members::kWithSameLabels;
    return table_.bundles->member_for(flow_hash(record.payload), port, members, &links_.next_routers());
  }

  ClassQueue* queue_for_fragment(DataLink& link, Record& record, std::uint8_t tos) {
    const PortNumber port = link.session().port;
    const double capacity = (*table_.ports)[raw(port)].capacity;
    const double rate = links_.stats(port)->rate(capacity == kUnpaced ? 0 : capacity * 8 / 1e6);
    return fragments_.queue_for(link, rate, record, tos, links_.now());
  }

  // Rule L10. What holds a packet that is not ECN-capable left as Not-ECT, so its mark is the underlay's
  // fault.
  [[gnu::noinline]] std::uint8_t flags_for_signal(RecordKind kind, ByteView payload, Crossing crossing) {
    if (kind != RecordKind::kIpPacket || (tos_of(payload) & kEcnBits) == 0) {
      for (DataLink* lane : links_.lanes_of(crossing.port)) lane->note_forged_mark();
    }
    return (crossing.is_congested ? RecordHeader::kCongested : 0) |
           (crossing.is_ect1 ? RecordHeader::kMetEct1 : 0);
  }

  static bool is_for_this_router(Decision decision) {
    return decision.port == PortNumber::kNone && decision.drop == PacketDrop::kNone;
  }

  const ForwarderSettings settings_;
  ForwarderShell& shell_;
  ForwardingTable table_;
  ForwardCounters counters_;
  Links links_;
  NextHop next_hop_{table_, links_.next_routers(), counters_, settings_.legacy_routing};
  ReportCourier courier_{table_, links_, next_hop_};
  PairCounter pairs_{settings_.pairs, settings_.links.worker, table_, links_, next_hop_};
  HeldPackets held_{kMostHeldBytes};
  HeldPackets waiting_{kMostWaitingBytes};
  WaitingRoom for_routers_{kMostBytesForRouters, WaitingRoom::kLongestInAll};
  WaitingRoom for_fragments_{kMostWaitingBytes, kLongestWaitForFragment};
  unsigned packets_to_sample_ = 1;
  Instant waiting_due_ = kNever;
  bool is_short_of_memory_ = false;
  Duration input_wait_{};  // Of what is being read.
  FragmentAdmission fragments_;
  FragmentOrder order_;
  const std::function<void(ByteView, const Crossing&)> take_ordered_ =
      std::bind_front(&Engine::take_record, this, false);
  StrandSorter sorter_;
  SenderSignals signals_;
  // With their egresses. They leave later, since one may arise while the held packets are being sifted.
  std::vector<std::pair<RouterId, Bytes>> errors_;
  CustomerEdge edge_{
      table_, shell_, counters_, pairs_, settings_.observer, std::bind_front(&Engine::wait_to_enter, this)};
  PacketAccounts accounts_{table_, counters_, settings_.observer};
  Probes probes_{table_, shell_, std::bind_front(&Engine::originate, this)};
  Egress egress_{table_, shell_, counters_, accounts_, edge_, pairs_};
};

Forwarder::Forwarder(ForwarderSettings settings, ForwarderShell& shell)
    : engine_(std::make_unique<Engine>(settings, shell)) {}
Forwarder::~Forwarder() = default;

void Forwarder::set_time(Instant now) { engine_->links().set_time(now); }
void Forwarder::install(const std::shared_ptr<const ForwardingTable>& table) { engine_->install(*table); }
void Forwarder::receive_burst(ByteView datagrams, std::size_t segment_size, std::uint8_t tos,
                              Duration waited) {
  engine_->receive(datagrams, segment_size, tos, waited);
}
void Forwarder::receive_report(ByteView report, bool is_detoured) {
  engine_->links().receive_report(report, is_detoured);
}
void Forwarder::inject(MutableByteView ip_packets, Duration waited, RouterId named) {
  engine_->inject(ip_packets, waited, named);
}
void Forwarder::inject_frame(MutableByteView frame, Duration waited, RouterId named) {
  engine_->inject_frame(frame, waited, named);
}
void Forwarder::send_probe(const Probe& probe) { engine_->probes().send(probe); }
void Forwarder::send_pair_note(RouterId to, Bytes note) { engine_->pairs().send_note(to, std::move(note)); }
Instant Forwarder::advance() { return engine_->advance(); }

void Forwarder::note_overflow() { engine_->links().note_overflow(); }
void Forwarder::note_socket_drop() { engine_->links().note_socket_drop(); }
void Forwarder::note_behind() { engine_->links().note_behind(); }
void Forwarder::set_standing_wait(Duration wait) { engine_->signals().set_standing_wait(wait); }
void Forwarder::set_short_of_memory(bool is_short) { engine_->set_short_of_memory(is_short); }
void Forwarder::set_sampler(std::shared_ptr<PacketSampler> sampler) {
  engine_->accounts().set_sampler(std::move(sampler));
}
std::uint64_t Forwarder::packets_shed() const { return engine_->links().packets_shed(); }
Instant Forwarder::last_paced() const { return engine_->links().last_paced(); }

void Forwarder::check_link(PortNumber port) {
  for (DataLink* lane : engine_->links().lanes_of(port)) lane->check();
}

void Forwarder::limit_segment_size(PortNumber port, std::size_t size) {
  for (DataLink* lane : engine_->links().lanes_of(port)) lane->limit_datagram_size(size);
}

const ForwardCounters& Forwarder::counters() const { return engine_->counters(); }
const LinkStats* Forwarder::link_stats(PortNumber port) const { return engine_->links().stats(port); }
void Forwarder::add_link_stats_to(LinkStats& total, PortNumber port) const {
  engine_->links().add_stats_to(total, port);
}

}  // namespace plantain
