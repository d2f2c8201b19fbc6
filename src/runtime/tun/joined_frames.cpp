#include "runtime/tun/joined_frames.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "common/base/invariant.hpp"
#include "core/forward/checksum.hpp"
#include "core/forward/last_flow.hpp"
#include "core/forward/tunnels.hpp"

namespace plantain {
namespace {

// Of the addresses and the ports, which follow them. The high bits are the good ones.
std::uint64_t quick_flow_hash(ByteView packet) {
  const ByteView addresses = addresses_of(packet);
  return add_few_words({addresses.data(), addresses.size() + 4}) * 0x9E37'79B9'7F4A'7C15;
}

// Returns whether its checksum is right. The kernel will not check that of a joined packet.
bool copy_payload(ByteView packet, std::size_t transport_start, std::size_t header_size, std::uint8_t* to) {
  const std::uint8_t* const addresses = addresses_of(packet).data();
  const std::uint64_t sum =
      add_few_words({addresses, packet.data() + header_size},
                    htons(first_protocol(packet)) + htons(packet.size() - transport_start));
  return fold(sum + copy_and_add_words(packet.subspan(header_size), to)) == 0xffff;
}

template <typename Word>
Word difference(const std::uint8_t* a, const std::uint8_t* b, std::size_t at) {
  return load<Word>(a + at) ^ load<Word>(b + at);
}

// But for lengths and checksums. The ports are compared too.
bool is_later_ip_header(const std::uint8_t* first, ByteView packet, std::uint16_t later_by) {
  const std::uint8_t* const later = packet.data();
  if (!is_ipv4(packet))
    return difference<std::uint32_t>(first, later, 0) == 0 && std::equal(later + 6, later + 44, first + 6);
  return difference<std::uint16_t>(first, later, 0) == 0 &&
         (difference<std::uint32_t>(first, later, 6) | difference<std::uint64_t>(first, later, 12) |
          difference<std::uint32_t>(first, later, 20)) == 0 &&
         std::uint16_t(load_be16(first + kIpv4IdOffset) + later_by) == load_be16(later + kIpv4IdOffset);
}

// But for the checksum and the push flag.
bool is_later_tcp_header(const std::uint8_t* first, ByteView later, std::uint32_t later_by) {
  constexpr std::uint64_t kPush = std::uint64_t{tcp::kPush} << 8 * (tcp::kFlags - tcp::kAcknowledgement);
  constexpr std::size_t kRest = tcp::kChecksum + 2;
  return ntohl(load<std::uint32_t>(first + tcp::kSequence)) + later_by ==
             ntohl(load<std::uint32_t>(&later[tcp::kSequence])) &&
         (difference<std::uint64_t>(first, later.data(), tcp::kAcknowledgement) & ~kPush) == 0 &&
         std::equal(later.begin() + kRest, later.end(), first + kRest);
}

// The kernel gives each piece of a frame a checksum, and all the bytes that follow the header.
bool is_joinable_udp(ByteView datagram) {
  return load<std::uint16_t>(&datagram[udp::kChecksum]) != 0 &&
         load_be16(&datagram[udp::kLength]) == datagram.size();
}

// A sum of zero can be written in two ways, and whatever cuts the frame may choose the other.
bool has_plain_checksum(ByteView tcp_header) {
  const auto checksum = load<std::uint16_t>(&tcp_header[tcp::kChecksum]);
  return checksum != 0 && checksum != 0xffff;
}

bool may_begin_tcp_frame(ByteView header, std::size_t payload) {
  constexpr std::size_t kLeastPayload = 8;  // Linux cuts no smaller segments: TCP_MIN_GSO_SIZE.
  return header[tcp::kFlags] == tcp::kAck && payload >= kLeastPayload && has_plain_checksum(header);
}

}  // namespace

bool JoinedFrames::continues(const Frame& frame, ByteView packet) {
  // Linux drops a whole frame whose longest piece is over the MTU, so a shorter one would be lost with it.
  if (!frame.is_open || packet.size() != frame.header_size + frame.segment_payload) return false;
  if (frame.size + frame.segment_payload > kMaxOffloadedPacket ||
      !is_later_ip_header(frame.first, packet, frame.segments))
    return false;
  const ByteView header = packet.first(frame.header_size).subspan(frame.transport_start);
  return frame.is_tcp ? is_later_tcp_header(frame.first + frame.transport_start, header,
                                            frame.size - frame.header_size) &&
                            has_plain_checksum(header)
                      : is_joinable_udp(packet.subspan(frame.transport_start));
}

bool JoinedFrames::join(std::size_t index, ByteView packet) {
  if (index < first_open_ || index >= frames_.size()) return false;
  Frame& frame = frames_[index];
  if (!continues(frame, packet) ||
      !copy_payload(packet, frame.transport_start, frame.header_size, bytes_.data() + used_))
    return false;
  if (parts_[frame.last_part].end != used_) {
    parts_[frame.last_part].next = parts_.size();
    frame.last_part = parts_.size();
    parts_.push_back({used_});
  }
  const std::uint32_t payload = packet.size() - frame.header_size;
  parts_[frame.last_part].end = used_ += payload;
  frame.size += payload;
  const bool is_pushed = frame.is_tcp && (packet[frame.transport_start + tcp::kFlags] & tcp::kPush) != 0;
  if (is_pushed) frame.first[frame.transport_start + tcp::kFlags] |= tcp::kPush;
  frame.is_open = ++frame.segments < kMostSegments && !is_pushed;
  latest_ = index;
  return true;
}

void JoinedFrames::begin_frame(ByteView packet, std::size_t transport_start, bool may_join_udp) {
  latest_ = frames_.size();
  Frame& frame = frames_.emplace_back();
  frame.first = bytes_.data() + used_;
  frame.first_part = frame.last_part = parts_.size();
  frame.size = packet.size();
  parts_.push_back({used_, used_ + frame.size});
  used_ += frame.size;
  frame.is_tcp = first_protocol(packet) == IPPROTO_TCP;
  frame.transport_start = transport_start;
  frame.header_size = size_of_headers(packet, transport_start, frame.is_tcp);
  frame.segment_payload = frame.size - frame.header_size;
  const ByteView header = packet.subspan(transport_start);
  const bool may_grow = frame.header_size > 0 && frame.segment_payload > 0 &&
                        (frame.is_tcp ? may_begin_tcp_frame(header, frame.segment_payload)
                                      : may_join_udp && is_joinable_udp(header));
  std::copy_n(packet.begin(), may_grow ? frame.header_size : frame.size, frame.first);
  frame.is_open =
      may_grow && copy_payload(packet, transport_start, frame.header_size, frame.first + frame.header_size);
}

bool JoinedFrames::add(ByteView packet, bool may_join_udp) {
  if (used_ + packet.size() > bytes_.size()) return false;
  if (join(latest_, packet)) return true;
  const std::size_t transport_start = plain_transport_start(packet);
  std::uint8_t* const newest = transport_start != 0 ? &newest_[quick_flow_hash(packet) >> 54] : nullptr;
  if (newest != nullptr && *newest != latest_ && join(*newest, packet)) return true;
  if (frames_.size() == kMostFrames || used_ >= kEnoughBytes) return false;
  begin_frame(packet, transport_start, may_join_udp);
  if (newest != nullptr) {
    *newest = latest_;
  } else {
    first_open_ = frames_.size();
  }
  return true;
}

void JoinedFrames::take_all(Take take) {
  std::array<ByteView, kMostSegments> parts;
  for (const Frame& frame : frames_) {
    std::size_t count = 0;
    for (std::uint32_t index = frame.first_part; count == 0 || index != 0; index = parts_[index].next)
      parts[count++] = {bytes_.data() + parts_[index].begin, bytes_.data() + parts_[index].end};
    PLANTAIN_INVARIANT(count <= frame.segments);
    take(frame.segments == 1 ? OffloadHeader{} : finish(frame), {parts.data(), count});
  }
  frames_.clear();
  parts_.clear();
  used_ = first_open_ = 0;
}

// Makes the first packet's headers stand for all.
OffloadHeader JoinedFrames::finish(const Frame& frame) {
  const MutableByteView packet(frame.first, frame.size);  // Only its headers and its size are used.
  set_ip_length(packet);
  const MutableByteView transport = packet.subspan(frame.transport_start);
  if (!frame.is_tcp) store_be16(&transport[udp::kLength], transport.size());
  store(&transport[checksum_offset(frame.is_tcp)],
        fold(pseudo_header_sum(packet, first_protocol(packet), transport.size())));
  using enum OffloadHeader::Segmentation;
  const auto tcp_kind = is_ipv4(packet) ? kTcpV4 : kTcpV6;
  return {OffloadHeader::kNeedsChecksum,        frame.is_tcp ? tcp_kind : kUdp,
          std::uint16_t(frame.header_size),     std::uint16_t(frame.segment_payload),
          std::uint16_t(frame.transport_start), checksum_offset(frame.is_tcp)};
}

}  // namespace plantain
