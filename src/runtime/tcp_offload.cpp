#include "runtime/tcp_offload.hpp"

#include <absl/container/inlined_vector.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <utility>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain {
namespace {

// Offsets in the IPv4 header, then in the TCP header.
constexpr std::size_t kIpId = 4;
constexpr std::size_t kSequence = 4;
constexpr std::size_t kDataOffset = 12;
constexpr std::size_t kFlags = 13;
constexpr std::size_t kTcpChecksum = 16;

constexpr std::size_t kTcpHeaderSize = 20;
constexpr std::size_t kMaxJoinedHeaders = kIpv6HeaderSize + 60;
constexpr std::uint8_t kFin = 0x01;
constexpr std::uint8_t kPush = 0x08;
constexpr std::uint8_t kAck = 0x10;
constexpr std::uint8_t kWindowReduced = 0x80;

// The IP and TCP headers' size; 0 if they do not lie within the packet.
std::size_t headers_size(ByteView packet, std::size_t tcp_start) {
  if (tcp_start < ip_header_size(packet) || tcp_start + kTcpHeaderSize > packet.size()) return 0;
  const std::size_t tcp_size = (packet[tcp_start + kDataOffset] >> 4) * 4;
  return tcp_size >= kTcpHeaderSize && tcp_start + tcp_size <= packet.size() ? tcp_start + tcp_size : 0;
}

std::uint64_t tcp_pseudo_sum(ByteView packet, std::size_t tcp_start) {
  return pseudo_header_sum(packet, IPPROTO_TCP, packet.size() - tcp_start);
}

// Makes the headers of a stream's first segment into those of a later one, but for lengths and checksums.
void advance_headers(MutableByteView packet, std::size_t tcp_start, std::size_t segments, std::size_t bytes) {
  if (is_ipv4(packet)) store_be16(&packet[kIpId], load_be16(&packet[kIpId]) + segments);
  std::uint8_t* sequence = &packet[tcp_start + kSequence];
  store<std::uint32_t>(sequence, htonl(ntohl(load<std::uint32_t>(sequence)) + bytes));
}

// The field already holds the pseudo-header's sum.
bool fill_checksum(const OffloadHeader& header, MutableByteView packet) {
  const std::size_t field = std::size_t{header.checksum_start} + header.checksum_offset;
  if (field + 2 > packet.size()) return false;
  const std::uint16_t checksum = internet_checksum(packet.subspan(header.checksum_start));
  store<std::uint16_t>(&packet[field], checksum == 0 ? 0xffff : checksum);  // To UDP, 0 means none.
  return true;
}

// 0 if the packet is not TCP.
std::size_t find_tcp_start(ByteView packet) {
  if (ip_packet_size(packet) == 0) return 0;
  const Transport transport = transport_of(packet);
  return transport.protocol == IPPROTO_TCP && !transport.is_fragment ? packet.size() - transport.bytes.size()
                                                                     : 0;
}

// Each segment's headers overwrite the end of the one before, so no payload is copied.
bool split_tcp(const OffloadHeader& header, MutableByteView packet,
               const std::function<void(MutableByteView)>& emit) {
  // A packet that a network card has joined and checked comes with no sum begun.
  const bool is_sum_begun = (header.flags & OffloadHeader::kNeedsChecksum) != 0;
  const std::size_t tcp_start = is_sum_begun ? header.checksum_start : find_tcp_start(packet);
  const std::size_t headers = packet.size() < kIpv6HeaderSize ? 0 : headers_size(packet, tcp_start);
  if (headers == 0 || header.segment_payload == 0) return false;
  const absl::InlinedVector<std::uint8_t, 128> original(packet.begin(), packet.begin() + headers);
  // The kernel's own sum names the last destination of a routing header, which the IPv6 header does not.
  const std::uint16_t minus_length = ~htons(packet.size() - tcp_start);
  const std::uint64_t sum_but_length =
      is_sum_begun ? load<std::uint16_t>(&packet[tcp_start + kTcpChecksum]) + minus_length
                   : pseudo_header_sum(packet, IPPROTO_TCP, 0);

  const std::size_t payload = packet.size() - headers;
  for (std::size_t index = 0, done = 0; done < payload; ++index, done += header.segment_payload) {
    const std::size_t size = std::min<std::size_t>(header.segment_payload, payload - done);
    const MutableByteView segment = packet.subspan(done, headers + size);
    std::copy_n(original.begin(), headers, segment.begin());
    advance_headers(segment, tcp_start, index, done);
    set_ip_length(segment);
    std::uint8_t* tcp = &segment[tcp_start];
    if (index > 0) tcp[kFlags] &= ~kWindowReduced;
    if (done + size < payload) tcp[kFlags] &= ~(kFin | kPush);
    store_be16(tcp + kTcpChecksum, 0);
    store(tcp + kTcpChecksum,
          internet_checksum(segment.subspan(tcp_start), sum_but_length + htons(segment.size() - tcp_start)));
    emit(segment);
  }
  return true;
}

// The headers' size if this is plain, intact TCP data; otherwise 0. The kernel will not check a joined
// packet's checksum, so each segment's is checked here.
std::size_t joinable_headers(ByteView packet) {
  const std::size_t tcp_start = ip_header_size(packet);
  const bool is_plain_tcp = is_ipv4(packet) ? tcp_start == kIpv4HeaderSize && packet[9] == IPPROTO_TCP &&
                                                  (load_be16(&packet[6]) & 0x3fff) == 0
                                            : packet[6] == IPPROTO_TCP;
  const std::size_t headers = is_plain_tcp ? headers_size(packet, tcp_start) : 0;
  if (headers == 0 || headers == packet.size() || (packet[tcp_start + kFlags] & ~kPush) != kAck) return 0;
  return internet_checksum(packet.subspan(tcp_start), tcp_pseudo_sum(packet, tcp_start)) == 0 ? headers : 0;
}

}  // namespace

bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(MutableByteView)>& emit) {
  using enum OffloadHeader::Segmentation;
  if (header.segmentation == kTcpV4 || header.segmentation == kTcpV6) return split_tcp(header, packet, emit);
  if (header.segmentation != kNone) return false;
  if ((header.flags & OffloadHeader::kNeedsChecksum) != 0 && !fill_checksum(header, packet)) return false;
  emit(packet);
  return true;
}

bool TcpRun::continues(ByteView packet) const {
  if (packet.size() <= header_size_) return false;
  const std::size_t held = size_ - header_size_;
  const bool is_closed = held != segments_ * segment_payload_ || (bytes_[tcp_start_ + kFlags] & kPush) != 0;
  const std::size_t payload = packet.size() - header_size_;
  if (is_closed || payload > segment_payload_ || size_ + payload > kMaxOffloadedPacket) return false;

  std::array<std::uint8_t, kMaxJoinedHeaders> expected;
  std::copy_n(bytes_.get(), header_size_, expected.begin());
  advance_headers(expected, tcp_start_, segments_, held);
  const auto may_differ = [&](std::size_t field) { std::copy_n(&packet[field], 2, &expected[field]); };
  may_differ(is_ipv4(expected) ? 2 : 4);
  if (is_ipv4(expected)) may_differ(kIpv4ChecksumOffset);
  may_differ(tcp_start_ + kTcpChecksum);
  expected[tcp_start_ + kFlags] |= packet[tcp_start_ + kFlags] & kPush;
  return std::equal(expected.begin(), expected.begin() + header_size_, packet.begin());
}

bool TcpRun::add(ByteView packet) {
  if (segments_ > 0 && !continues(packet)) return false;
  const std::size_t headers = joinable_headers(packet);
  if (headers == 0) return false;
  if (segments_++ == 0) {
    tcp_start_ = ip_header_size(packet);
    header_size_ = size_ = headers;
    segment_payload_ = packet.size() - headers;
    std::copy_n(packet.begin(), headers, bytes_.get());
  }
  bytes_[tcp_start_ + kFlags] = packet[tcp_start_ + kFlags];
  std::copy(packet.begin() + headers, packet.end(), &bytes_[size_]);
  size_ += packet.size() - headers;
  return true;
}

TcpRun::Joined TcpRun::take() {
  const MutableByteView packet(bytes_.get(), size_);
  if (std::exchange(segments_, 0) == 1) return {{}, packet};
  set_ip_length(packet);
  store(&packet[tcp_start_ + kTcpChecksum], fold(tcp_pseudo_sum(packet, tcp_start_)));
  using enum OffloadHeader::Segmentation;
  return {{OffloadHeader::kNeedsChecksum, is_ipv4(packet) ? kTcpV4 : kTcpV6, std::uint16_t(header_size_),
           std::uint16_t(segment_payload_), std::uint16_t(tcp_start_), kTcpChecksum},
          packet};
}

}  // namespace plantain
