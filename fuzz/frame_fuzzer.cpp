// A customer's long TCP packet is made a frame and cut, and a neighbour sends the same bytes as a frame's
// record. The input is the size of a segment's payload, how many bytes are to follow, and the packet's start.
#include <netinet/in.h>

#include "core/forward/tcp_frame.hpp"
#include "forwarder_rig.hpp"

namespace plantain {
namespace {

struct Sizes {
  std::uint16_t segment_payload = 0;
  std::uint16_t padding = 0;
};

void send_as_record(ForwarderRig& rig, RouterId egress, ByteView payload) {
  constexpr std::size_t kPiece = 9000;
  const std::size_t size = sizeof(RecordHeader) + payload.size() + kTrailHopSize;
  Bytes record;
  append(record, RecordHeader{.size = static_cast<std::uint16_t>(size),
                              .egress = egress,
                              .to_router = egress,
                              .hops = 1,
                              .flags = RecordHeader::kFrame});
  append_bytes(record, payload);
  append(record, RouterId{2}, PortNumber{1});
  for (std::size_t offset = 0; offset < size; offset += kPiece) {
    const ByteView piece = ByteView(record).subspan(offset, std::min(kPiece, size - offset));
    const auto back = static_cast<std::uint16_t>(offset / kPiece);
    Bytes body;
    append(body, DataPrefix{.place = back == 0 ? PackedPlace() : PackedPlace({back, LongPlace::kMark})});
    if (back > 0) append(body, LongPlace{std::uint16_t(piece.size()), std::uint16_t(offset)});
    append_bytes(body, piece);
    rig.receive_from_neighbor(1 + back, body);
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    for (const auto& [from, to, padding] : {std::tuple(1, 4, 2000), std::tuple(2, 1, 65'000)}) {
      append(all.emplace_back(), Sizes{1000, static_cast<std::uint16_t>(padding)});
      append_bytes(all.back(), sample_tcp_packet(family, from, to));
    }
  }
  return all;
}

bool decode(ByteView input) {
  if (input.size() < sizeof(Sizes) + kIpv6HeaderSize) return false;
  const auto sizes = load<Sizes>(input.data());
  Bytes packet(input.begin() + sizeof sizes, input.end());
  packet.resize(std::min<std::size_t>(packet.size() + sizes.padding, UINT16_MAX));
  if (ip_header_size(packet) <= packet.size()) set_ip_length(packet);
  const std::optional<TcpFrame> frame = TcpFrame::make(packet, sizes.segment_payload);
  Bytes bytes = frame ? Bytes(frame->bytes().begin(), frame->bytes().end()) : packet;
  if (frame) {
    Bytes payload;
    frame->for_each_segment([&](ByteView segment) {
      const ByteView tcp = segment.subspan(frame->transport_start());
      require(is_well_formed_ip(segment) &&
                  internet_checksum(tcp, pseudo_header_sum(segment, IPPROTO_TCP, tcp.size())) == 0,
              "a segment is a sound packet");
      append_bytes(payload, segment.subspan(frame->headers().size()));
    });
    require(std::ranges::equal(payload, frame->bytes().subspan(frame->headers().size())), "no byte is lost");
  }
  for (const RouterId egress : {RouterId{1}, RouterId{4}}) {
    ForwarderRig rig(Mode::kMultipath);
    send_as_record(rig, egress, bytes);
    rig.forwarder.inject_frame(bytes);
    rig.passed_something_on();
  }
  return frame.has_value();
}

}  // namespace plantain
