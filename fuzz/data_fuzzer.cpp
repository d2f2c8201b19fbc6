// A neighbour that holds the key sends any data segments, in any order. Each starts with its counter.
#include "core/wire/data_record.hpp"
#include "core/wire/detour.hpp"
#include "forwarder_rig.hpp"

namespace plantain {
namespace {

Bytes record_of(RecordKind kind, RouterId egress, ByteView path_id, ByteView payload,
                std::uint8_t flags = 0) {
  const auto size =
      static_cast<std::uint16_t>(sizeof(RecordHeader) + path_id.size() + payload.size() + kTrailHopSize);
  RecordHeader header{.size = size,
                      .kind = kind,
                      .egress = egress,
                      .to_router = egress,
                      .to_port = PortNumber::kNone,
                      .hops = 1,
                      .stamp = {.id_size = static_cast<std::uint16_t>(path_id.size())},
                      .flags = flags};
  Bytes record;
  append(record, header);
  append_bytes(record, path_id);
  append_bytes(record, payload);
  append(record, RouterId{2}, PortNumber{1});
  return record;
}

Bytes segment_of(std::uint8_t counter, StreamPlace place, ByteView piece) {
  Bytes segment;
  append(segment, counter, DataPrefix{.place = PackedPlace(place)});
  append_bytes(segment, piece);
  return segment;
}

Bytes detour_of(Detour::Errand errand, RouterId egress) {
  const Bytes payload = encode_detour({errand, PortNumber{2}, 1, Bytes{1, 2}, Bytes(kHeaderSize + kTagSize)});
  return record_of(RecordKind::kLinkReport, egress, {}, payload, RecordHeader::kDetour);
}

}  // namespace

std::vector<Bytes> seeds() {
  Bytes probe;
  append(probe, ProbeBody{.token = 1, .hop_limit = 1});
  const Bytes stamped =
      record_of(RecordKind::kIpPacket, RouterId{4}, sample_path_id(), sample_tcp_packet(IpFamily::kV4, 2, 4));
  const Bytes local =
      record_of(RecordKind::kIpPacket, RouterId{1}, {}, sample_tcp_packet(IpFamily::kV6, 2, 1));
  const auto rest = static_cast<std::uint16_t>(local.size() - 30);
  return {series_of({segment_of(1, {}, stamped)}),
          series_of({segment_of(1, {}, detour_of(Detour::Errand::kIndirectProbe, RouterId{3})),
                     segment_of(2, {}, detour_of(Detour::Errand::kReport, RouterId{1})),
                     segment_of(3, {}, detour_of(Detour::Errand::kTurnedBack, RouterId{1}))}),
          series_of({segment_of(1, {}, record_of(RecordKind::kProbe, RouterId{4}, {}, probe))}),
          series_of({segment_of(1, {}, ByteView(local).first(30)),
                     segment_of(2, {rest, 30, 1}, ByteView(local).last(rest))})};
}

bool decode(ByteView input) {
  bool passed_on = true;
  for (const Mode mode : {Mode::kLegacy, Mode::kMultipath}) {
    ForwarderRig rig(mode);
    for (const Bytes& message : messages_in(input)) {
      rig.forwarder.receive(message);  // As from someone without the key.
      if (!message.empty()) rig.receive_from_neighbor(message[0], ByteView(message).subspan(1));
    }
    passed_on &= rig.passed_something_on();
  }
  return passed_on;
}

}  // namespace plantain
