#include "core/forward/probes.hpp"

namespace plantain {

void Probes::send(const Probe& probe) {
  const ProbeBody body{probe.token, probe.hop_limit};
  Record record{{.kind = RecordKind::kProbe, .egress = probe.egress}, {}, bytes_of(body)};
  if (probe.path_id.size() <= kMaxPathIdSize) originate_(record, probe.path_id);
}

std::optional<Decision> Probes::handle(Record record, Decision decision) {
  if (record.header.kind > RecordKind::kLinkReport) return decision;
  if (record.payload.size() < sizeof(ProbeBody)) return Decision{.drop = PacketDrop::kMalformedRecord};
  const auto body = load<ProbeBody>(record.payload.data());
  const bool goes_on = decision.port != PortNumber::kNone || decision.drop != PacketDrop::kNone;
  if (record.header.kind == RecordKind::kProbe) {
    if (goes_on && record.header.hops < body.hop_limit) return decision;
    answer(record, body);
  } else {
    if (goes_on) return decision;
    report_answer(body, record.payload.subspan(sizeof body));
  }
  return std::nullopt;
}

void Probes::answer(const Record& probe, ProbeBody body) {
  body.mark = probe.header.mark;
  body.responder = table_.self;
  const ByteView trail = probe.trail.bytes();
  std::array<std::uint8_t, sizeof body + kMaxHops * kTrailHopSize> payload;
  store(payload.data(), body);
  std::copy(trail.begin(), trail.end(), &payload[sizeof body]);
  const RouterId asker = trail.empty() ? table_.self : probe.trail[0].router;
  Record answer{{.kind = RecordKind::kProbeAnswer, .egress = asker}};
  answer.payload = ByteView(payload).first(sizeof body + trail.size());
  originate_(answer, {});
}

void Probes::report_answer(const ProbeBody& body, ByteView trail_bytes) {
  const TrailView trail(trail_bytes.data(), trail_bytes.size() / kTrailHopSize);
  ProbeAnswer answer{body.token, body.responder, Downgrade{body.mark}};
  for (std::size_t hop = 0; hop < trail.hops(); ++hop) answer.trail.push_back(trail[hop]);
  shell_.probe_answered(answer);
}

}  // namespace plantain
