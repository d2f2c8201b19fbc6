#include "core/forward/tcp_frame.hpp"

#include "core/forward/checksum.hpp"
#include "core/forward/last_flow.hpp"

namespace plantain {
namespace {

// 0 unless every segment could have the same, but for its numbers and the push flag.
std::size_t size_of_frames_headers(ByteView packet) {
  if (!is_well_formed_ip(packet) || first_protocol(packet) != IPPROTO_TCP) return 0;
  if (is_ipv4(packet) && load_be16(&packet[kIpv4FragmentOffset]) != kDontFragment) return 0;
  const std::size_t start = plain_transport_start(packet);
  const std::size_t size = size_of_headers(packet, start, true);
  return size != 0 && (packet[start + tcp::kFlags] & ~tcp::kPush) == tcp::kAck ? size : 0;
}

}  // namespace

std::optional<TcpFrame> TcpFrame::parse(ByteView bytes) {
  const std::size_t headers = size_of_frames_headers(bytes);
  if (headers == 0 || bytes.size() > kLargest) return std::nullopt;
  const std::size_t segments = load<std::uint16_t>(&bytes[segment_count_offset(bytes)]);
  if (segments < 2 || (bytes.size() - headers) % segments != 0) return std::nullopt;
  const TcpFrame frame(bytes, headers, segments);
  if (frame.segment_payload() < kLeastSegmentPayload || frame.segment_size() > kLargestJumbo)
    return std::nullopt;
  return frame;
}

std::optional<TcpFrame> TcpFrame::make(MutableByteView packet, std::size_t segment_payload) {
  const std::size_t headers = size_of_frames_headers(packet);
  if (headers == 0 || segment_payload == 0) return std::nullopt;
  const std::size_t segments = (std::min(packet.size(), kLargest) - headers) / segment_payload;
  const MutableByteView bytes = packet.first(headers + segments * segment_payload);
  if (bytes.size() < packet.size()) {
    bytes[ip_header_size(bytes) + tcp::kFlags] = tcp::kAck;
    set_ip_length(bytes);
  }
  store<std::uint16_t>(&bytes[segment_count_offset(bytes)], segments);
  return parse(bytes);
}

void TcpFrame::write_each_to(MutableByteView segment, absl::FunctionRef<void()> written) const {
  const SharedHeaders shared(headers(), transport_start(), true, pseudo_header_sum(bytes_, IPPROTO_TCP, 0));
  for (std::size_t index = 0, done = 0; index < segments_; ++index, done += segment_payload_) {
    const std::uint64_t sum =
        copy_and_add_words(bytes_.subspan(header_size_ + done, segment_payload_), &segment[header_size_]);
    shared.write(segment, sum, index, done, index + 1 == segments_);
    written();
  }
}

void TcpFrame::for_each_segment(absl::FunctionRef<void(MutableByteView)> visit) const {
  std::array<std::uint8_t, kLargestJumbo> room;
  const MutableByteView segment(room.data(), segment_size());
  write_each_to(segment, [&] { visit(segment); });
}

void TcpFrame::for_each_record(const Record& whole, absl::FunctionRef<void(Record&)> visit) const {
  std::array<std::uint8_t, StampPlace::kLongestId + kLargestJumbo + kMaxHops * kTrailHopSize> room;
  const MutableByteView segment(std::ranges::copy(whole.path_id, room.data()).out, segment_size());
  std::uint8_t* const trail = segment.data() + segment.size();
  std::ranges::copy(whole.trail.bytes(), trail);
  write_each_to(segment, [&] {
    Record record{whole.header, {room.data(), whole.path_id.size()}, segment, {trail, whole.trail.hops()}};
    record.header.flags &= ~RecordHeader::kFrame;
    visit(record);
  });
}

}  // namespace plantain
