#include "core/forward/report_courier.hpp"

#include "core/forward/next_hop.hpp"

namespace plantain {

void ReportCourier::note_new_table() {
  ways_.forget_unless_of(table_.recent_costs ? table_.recent_costs->latest : nullptr);
}

void ReportCourier::send(const DetouredReport& report) {
  std::span<const ReportWay> ways;
  if (report.link != PortNumber::kNone && table_.recent_costs)
    ways = ways_.round({table_.self, report.link}, table_.recent_costs->latest);
  if (ways.empty()) {
    if (!report.needs_alternate_path) originate(report.neighbor, report.datagram, {report.neighbor}, 0);
    return;
  }
  const Detour::Errand errand =
      report.indirect_probe != 0 ? Detour::Errand::kIndirectProbe : Detour::Errand::kReport;
  for (const ReportWay& way : report.takes_several_ways ? ways : ways.first(1))
    send_by(way, report.neighbor, {errand, report.link, report.indirect_probe, {}, report.datagram});
}

void ReportCourier::send_by(const ReportWay& way, RouterId egress, Detour detour) {
  detour.ports = way.ports;
  if (!way.ports.empty()) originate(egress, encode_detour(detour), way.last_link, RecordHeader::kDetour);
}

void ReportCourier::originate(RouterId egress, ByteView payload, Address to, std::uint8_t flags) {
  const auto size = static_cast<std::uint16_t>(sizeof(RecordHeader) + payload.size());
  Record record{
      {.size = size, .kind = RecordKind::kLinkReport, .egress = egress, .flags = flags}, {}, payload};
  record.address_to(to);
  carry(record);
}

void ReportCourier::carry(Record record) {
  const bool has_arrived = record.header.egress == table_.self;
  if ((record.header.flags & RecordHeader::kDetour) == 0)
    return has_arrived ? links_.receive_report(record.payload, true)
                       : leave(record, next_hop_.decide(record).port);

  const std::optional<Detour> detour = decode_detour(record.payload);
  if (!detour) return;
  if (has_arrived) return deliver(*detour);
  PortNumber port = next_port(record, *detour);
  if (port == PortNumber::kNone) port = next_hop_.decide(record).port;
  leave(record, port);
  if (detour->errand == Detour::Errand::kIndirectProbe) turn_back_if_lost(record, *detour, port);
}

// kNone if the record has strayed from its ports, or they break the trail rule.
PortNumber ReportCourier::next_port(const Record& record, const Detour& detour) const {
  const std::size_t hops = record.trail.hops();
  if (hops >= detour.ports.size() || record.header.size + kTrailHopSize > kMaxRecordSize)
    return PortNumber::kNone;
  for (std::size_t hop = 0; hop < hops; ++hop) {
    if (raw(record.trail[hop].port) != detour.ports[hop]) return PortNumber::kNone;
  }
  return leave_by(PortNumber{detour.ports[hops]}, links_.next_routers(), record.trail).port;
}

void ReportCourier::deliver(const Detour& detour) {
  if (detour.errand != Detour::Errand::kTurnedBack) return links_.receive_report(detour.report, true);
  if (DataLink* link = links_.at(detour.link)) link->note_turned_back(detour.stamp);
}

// Rule L12. An earlier indirect probe has tried this link, even if no customer has.
void ReportCourier::turn_back_if_lost(const Record& indirect_probe, const Detour& detour, PortNumber port) {
  if (port == PortNumber::kNone || links_.next_routers()[raw(port)] != indirect_probe.header.egress ||
      indirect_probe.trail.hops() == 0 || !table_.recent_costs || !links_.at(port)->has_lost_neighbor())
    return;
  send_by(way_back(indirect_probe.trail, *table_.recent_costs->latest->shape), indirect_probe.trail[0].router,
          {Detour::Errand::kTurnedBack, detour.link, detour.stamp});
}

void ReportCourier::leave(Record& record, PortNumber port) {
  if (port == PortNumber::kNone || table_.failed_links->contains({table_.self, port})) return;
  DataLink& link = *links_.at(port);
  if (ClassQueue* queue = link.queue_for(record, kControlTos))
    link.send(*queue, record, {table_.self, port}, kControlTos);
}

}  // namespace plantain
