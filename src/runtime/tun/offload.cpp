#include "runtime/tun/offload.hpp"

#include <absl/container/inlined_vector.h>
#include <netinet/in.h>

#include <algorithm>

#include "core/forward/checksum.hpp"
#include "core/forward/tunnels.hpp"

namespace plantain {
namespace {

// To UDP, 0 means that there is none.
std::uint16_t never_zero(std::uint16_t checksum) { return checksum == 0 ? 0xffff : checksum; }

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

// What the headers of all a long packet's segments share, with its sums. Summing each segment's own would
// read what was just stored, which stalls the processor.
class SharedHeaders {
 public:
  SharedHeaders(ByteView headers, std::size_t start, bool is_tcp, std::uint64_t pseudo_sum_but_length)
      : bytes_(headers.begin(), headers.end()), start_(start), is_tcp_(is_tcp) {
    if (is_ipv4(headers)) {
      id_ = ntohs(take<std::uint16_t>(kIpv4IdOffset));
      take<std::uint16_t>(2);
      take<std::uint16_t>(kIpv4ChecksumOffset);
      ip_sum_ = add_few_words({bytes_.data(), ip_header_size(headers)});
    }
    if (is_tcp) {
      sequence_ = ntohl(take<std::uint32_t>(start + tcp::kSequence));
      flags_ = take<std::uint8_t>(start + tcp::kFlags);
    } else {
      take<std::uint16_t>(start + udp::kLength);
    }
    take<std::uint16_t>(start + checksum_offset(is_tcp));
    transport_sum_ = add_few_words({&bytes_[start], headers.size() - start}, pseudo_sum_but_length);
  }

  // Before the payload of a segment that follows `index` others, which held `done` bytes.
  void write(MutableByteView segment, std::size_t index, std::size_t done, bool is_last) const {
    const std::uint16_t length = htons(segment.size() - start_);
    std::uint64_t sum = add_words(segment.subspan(bytes_.size()), transport_sum_ + length);
    std::copy(bytes_.begin(), bytes_.end(), segment.begin());
    const auto put = [&](std::size_t at, auto value) -> std::uint64_t {
      return store(&segment[at], value), value;
    };
    if (is_ipv4({bytes_.data(), bytes_.size()})) {
      const std::uint64_t own = put(2, htons(segment.size())) + put(kIpv4IdOffset, htons(id_ + index));
      store<std::uint16_t>(&segment[kIpv4ChecksumOffset], ~fold(ip_sum_ + own));
    } else {
      store_be16(&segment[4], segment.size() - kIpv6HeaderSize);
    }
    if (!is_tcp_)
      return store(&segment[start_ + udp::kChecksum],
                   never_zero(~fold(sum + put(start_ + udp::kLength, length))));
    const std::uint8_t flags =
        flags_ & ~(index > 0 ? tcp::kWindowReduced : 0) & ~(is_last ? 0 : tcp::kFin | tcp::kPush);
    sum += put(start_ + tcp::kSequence, htonl(sequence_ + done)) + (put(start_ + tcp::kFlags, flags) << 8);
    store<std::uint16_t>(&segment[start_ + tcp::kChecksum], ~fold(sum));
  }

 private:
  template <typename Field>
  Field take(std::size_t at) {
    const auto value = load<Field>(&bytes_[at]);
    store(&bytes_[at], Field{});
    return value;
  }

  absl::InlinedVector<std::uint8_t, 128> bytes_;  // With 0 in each field that differs.
  std::size_t start_;
  bool is_tcp_;
  std::uint8_t flags_ = 0;
  std::uint16_t id_ = 0;
  std::uint32_t sequence_ = 0;
  std::uint64_t ip_sum_ = 0;
  std::uint64_t transport_sum_ = 0;
};

// Each segment's headers overwrite the end of the one before, so no payload is copied.
bool split(const OffloadHeader& header, MutableByteView packet, bool is_tcp,
           const std::function<void(MutableByteView)>& emit) {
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
  for (std::size_t index = 0, done = 0; done < payload; ++index, done += header.segment_payload) {
    const std::size_t size = std::min<std::size_t>(header.segment_payload, payload - done);
    const MutableByteView segment = packet.subspan(done, headers + size);
    shared.write(segment, index, done, done + size == payload);
    emit(segment);
  }
  return true;
}

}  // namespace

std::size_t size_of_headers(ByteView packet, std::size_t transport_start, bool is_tcp) {
  const std::size_t least = transport_start + (is_tcp ? tcp::kLeastHeader : kUdpHeaderSize);
  if (transport_start < std::max(ip_header_size(packet), kIpv4HeaderSize) || least > packet.size()) return 0;
  const std::size_t size =
      is_tcp ? transport_start + (packet[transport_start + tcp::kDataOffset] >> 4) * 4 : least;
  return size >= least && size <= packet.size() ? size : 0;
}

bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(MutableByteView)>& emit) {
  using enum OffloadHeader::Segmentation;
  const bool is_tcp = header.segmentation == kTcpV4 || header.segmentation == kTcpV6;
  if (is_tcp || header.segmentation == kUdp) return split(header, packet, is_tcp, emit);
  if (header.segmentation != kNone) return false;
  if ((header.flags & OffloadHeader::kNeedsChecksum) != 0 && !fill_checksum(header, packet)) return false;
  emit(packet);
  return true;
}

}  // namespace plantain
