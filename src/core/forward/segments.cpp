#include "core/forward/segments.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "core/forward/checksum.hpp"
#include "core/forward/tunnels.hpp"

namespace plantain {

std::size_t size_of_headers(ByteView packet, std::size_t transport_start, bool is_tcp) {
  const std::size_t least = transport_start + (is_tcp ? tcp::kLeastHeader : kUdpHeaderSize);
  if (transport_start < std::max(ip_header_size(packet), kIpv4HeaderSize) || least > packet.size()) return 0;
  const std::size_t size =
      is_tcp ? transport_start + (packet[transport_start + tcp::kDataOffset] >> 4) * 4 : least;
  return size >= least && size <= packet.size() ? size : 0;
}

SharedHeaders::SharedHeaders(ByteView headers, std::size_t start, bool is_tcp,
                             std::uint64_t pseudo_sum_but_length)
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

void SharedHeaders::write(MutableByteView segment, std::uint64_t payload_sum, std::size_t index,
                          std::size_t done, bool is_last) const {
  const std::uint16_t length = htons(segment.size() - start_);
  std::uint64_t sum = payload_sum + transport_sum_ + length;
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

}  // namespace plantain
