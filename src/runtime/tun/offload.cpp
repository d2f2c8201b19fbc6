#include "runtime/tun/offload.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "core/forward/checksum.hpp"
#include "core/forward/tcp_frame.hpp"

namespace plantain {
namespace {

// The field already holds the pseudo-header's sum.
bool fill_checksum(const OffloadHeader& header, MutableByteView packet) {
  const std::size_t field = std::size_t{header.checksum_start} + header.checksum_offset;
  if (field + 2 > packet.size()) return false;
  store(&packet[field], never_zero(internet_checksum(packet.subspan(header.checksum_start))));
  return true;
}

// 0 if the packet is not of that protocol.
std::size_t find_transport(ByteView packet, std::uint8_t protocol) {
  if (ip_packet_size(packet) == 0) return 0;
  const Transport transport = transport_of(packet);
  return transport.protocol == protocol && !transport.is_fragment ? packet.size() - transport.bytes.size()
                                                                  : 0;
}

// Each segment's headers overwrite the end of the one before, so no payload is copied.
bool split(const OffloadHeader& header, MutableByteView packet, bool is_tcp, const EmitPacket& emit,
           const EmitPacket& emit_frame) {
  const std::uint8_t protocol = is_tcp ? IPPROTO_TCP : IPPROTO_UDP;
  // A packet that a network card has joined and checked comes with no sum begun.
  const bool is_sum_begun = (header.flags & OffloadHeader::kNeedsChecksum) != 0;
  const std::size_t start = is_sum_begun ? header.checksum_start : find_transport(packet, protocol);
  const std::size_t headers = packet.empty() ? 0 : size_of_headers(packet, start, is_tcp);
  if (headers == 0 || header.segment_payload == 0) return false;
  // The kernel's own sum names the last destination of a routing header, which the IPv6 header does not.
  const std::uint16_t minus_length = ~htons(packet.size() - start);
  const SharedHeaders shared(
      packet.first(headers), start, is_tcp,
      is_sum_begun ? load<std::uint16_t>(&packet[start + checksum_offset(is_tcp)]) + minus_length
                   : pseudo_header_sum(packet, protocol, 0));
  const std::size_t payload = packet.size() - headers;
  std::size_t index = 0;
  // Whoever cuts a frame sums it anew, so any sum that was begun must be the usual one.
  if (emit_frame && is_tcp && start == ip_header_size(packet) &&
      (!is_sum_begun || load<std::uint16_t>(&packet[start + tcp::kChecksum]) ==
                            fold(pseudo_header_sum(packet, protocol, packet.size() - start)))) {
    if (const std::optional<TcpFrame> frame = TcpFrame::make(packet, header.segment_payload)) {
      index = frame->segments();
      emit_frame(packet.first(frame->bytes().size()));
    }
  }
  for (std::size_t done = index * header.segment_payload; done < payload;
       ++index, done += header.segment_payload) {
    const std::size_t size = std::min<std::size_t>(header.segment_payload, payload - done);
    const MutableByteView segment = packet.subspan(done, headers + size);
    shared.write(segment, add_words(segment.subspan(headers)), index, done, done + size == payload);
    emit(segment);
  }
  return true;
}

}  // namespace

bool finish_offloads(const OffloadHeader& header, MutableByteView packet, const EmitPacket& emit,
                     const EmitPacket& emit_frame) {
  using enum OffloadHeader::Segmentation;
  const bool is_tcp = header.segmentation == kTcpV4 || header.segmentation == kTcpV6;
  if (is_tcp || header.segmentation == kUdp) return split(header, packet, is_tcp, emit, emit_frame);
  if (header.segmentation != kNone) return false;
  if ((header.flags & OffloadHeader::kNeedsChecksum) != 0 && !fill_checksum(header, packet)) return false;
  emit(packet);
  return true;
}

}  // namespace plantain
