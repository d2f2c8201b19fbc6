#include "core/forward/egress.hpp"

#include "core/forward/ecn.hpp"
#include "core/forward/pair_counter.hpp"

namespace plantain {
namespace {

bool is_congested(const Record& record) { return (record.header.flags & RecordHeader::kCongested) != 0; }

// RFC 6040, figure 4.
bool changes_ecn(const Record& record) {
  return is_congested(record) || ((record.header.flags & RecordHeader::kMetEct1) != 0 &&
                                  (tos_of(record.payload) & kEcnBits) == kEct0);
}

}  // namespace

void ForwarderShell::deliver_frame(const TcpFrame& frame) {
  frame.for_each_segment([this](ByteView segment) { deliver(segment); });
}

[[gnu::flatten]] void Egress::deliver_departures() {
  if (departures_.packets().empty()) return;
  edge_.look_up_leaving(
      departures_.packets(), [this](std::size_t index, const CustomerEdge::Leaving& leaving) {
        deliver(departures_.record(index), departures_.ingress(index), departures_.arrival(index), leaving);
      });
  departures_.clear();
}

bool Egress::poses_as_host(const Record& record) const {
  return table_.edge && record.header.hops != 0 && table_.edge->poses_as_host(record.payload);
}

void Egress::deliver(const Record& record, RouterId ingress, Arrival arrival,
                     const CustomerEdge::Leaving& leaving) {
  // A mark that the packet cannot carry stands for a drop (RFC 6040).
  const bool is_dropped = is_congested(record) && (tos_of(record.payload) & kEcnBits) == 0;
  const PacketDrop drop = is_dropped              ? PacketDrop::kQueueFull
                          : poses_as_host(record) ? PacketDrop::kForeignSource
                                                  : edge_.register_delivery(leaving, delay_of(record.header));
  if (!accounts_.settle(record, arrival, {.drop = drop})) return;
  count_delivered(record, ingress, 1);
  changes_ecn(record) ? deliver_with_signal(record) : shell_.deliver(record.payload);
}

void Egress::deliver_with_signal(const Record& record) {
  Bytes packet(record.payload.begin(), record.payload.end());
  set_ecn(packet, is_congested(record) ? kCongestionExperienced : kEct1);
  shell_.deliver(packet);
}

bool Egress::deliver_whole(const Record& record, const TcpFrame& frame, Arrival arrival) {
  deliver_departures();
  if (changes_ecn(record) || poses_as_host(record) || !edge_.register_frame(frame, delay_of(record.header)))
    return false;
  accounts_.settle_frame(record, frame, arrival, PortNumber::kNone);
  count_delivered(record, ingress_of(record), frame.segments());
  shell_.deliver_frame(frame);
  return true;
}

void Egress::count_delivered(const Record& record, RouterId ingress, std::size_t packets) {
  pairs_.count_delivered(ingress, record, packets);
  counters_.packets[PacketTotal::kDelivered].add(packets);
  counters_.packets[PacketTotal::kDeliveredMarked].add(record.header.mark != 0 ? packets : 0);
}

}  // namespace plantain
