#include "core/forward/icmp.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <algorithm>

#include "core/forward/checksum.hpp"

namespace plantain {
namespace {

constexpr std::size_t kIcmpHeaderSize = 8;
constexpr std::size_t kLongestIpv4Error = 576;
constexpr std::uint8_t kTtl = 64;

// Type and code, by IcmpError.
using Kinds = std::array<std::array<std::uint8_t, 2>, std::size_t(IcmpError::kCount)>;
constexpr Kinds kIpv4Kinds{{{ICMP_DEST_UNREACH, ICMP_NET_UNREACH},
                            {ICMP_DEST_UNREACH, ICMP_HOST_UNREACH},
                            {ICMP_TIME_EXCEEDED, ICMP_EXC_TTL},
                            {ICMP_DEST_UNREACH, ICMP_FRAG_NEEDED}}};
constexpr Kinds kIpv6Kinds{{{ICMP6_DST_UNREACH, ICMP6_DST_UNREACH_NOROUTE},
                            {ICMP6_DST_UNREACH, ICMP6_DST_UNREACH_ADDR},
                            {ICMP6_TIME_EXCEEDED, ICMP6_TIME_EXCEED_TRANSIT},
                            {ICMP6_PACKET_TOO_BIG, 0}}};

std::uint8_t icmp_protocol(ByteView packet) {
  return is_ipv4(packet) ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6};
}

// Empty unless the packet is ICMP of its own IP version.
ByteView icmp_message(ByteView packet) {
  const Transport transport = transport_of(packet);
  return transport.protocol == icmp_protocol(packet) ? transport.bytes : ByteView{};
}

// But for the length and checksum.
void write_ip_header(MutableByteView packet, const IpAddress& source, const IpAddress& destination) {
  const bool v4 = source.family == IpFamily::kV4;
  packet[0] = v4 ? 0x45 : 0x60;
  if (v4) packet[1] = IPTOS_PREC_INTERNETCONTROL;
  if (v4) store_be16(&packet[kIpv4FragmentOffset], kDontFragment);  // So it needs no identification.
  packet[v4 ? 9 : 6] = icmp_protocol(packet);
  packet[ttl_offset(packet)] = kTtl;
  const std::size_t size = source.bits() / 8;
  std::uint8_t* const addresses = &packet[v4 ? kIpv4SourceOffset : kIpv6SourceOffset];
  std::copy_n(source.bytes.begin(), size, addresses);
  std::copy_n(destination.bytes.begin(), size, addresses + size);
}

}  // namespace

bool is_icmp_error(ByteView packet) {
  const ByteView message = icmp_message(packet);
  if (message.empty()) return false;
  const std::uint8_t type = message[0];
  if (!is_ipv4(packet)) return (type & ICMP6_INFOMSG_MASK) == 0;
  return type == ICMP_DEST_UNREACH || type == ICMP_TIME_EXCEEDED || type == ICMP_PARAMETERPROB;
}

bool may_draw_icmp_error(ByteView packet) {
  if (is_later_fragment(packet)) return false;
  const ByteView message = icmp_message(packet);
  if (message.empty()) return true;
  const bool is_advice = is_ipv4(packet) ? message[0] == ICMP_REDIRECT || message[0] == ICMP_SOURCE_QUENCH
                                         : message[0] == ND_REDIRECT;
  return !is_advice && !is_icmp_error(packet);
}

std::optional<IpAddress> quoted_destination(ByteView packet) {
  if (!is_icmp_error(packet)) return std::nullopt;
  const ByteView message = icmp_message(packet);
  if (message.size() < kIcmpHeaderSize + (is_ipv4(packet) ? kIpv4HeaderSize : kIpv6HeaderSize))
    return std::nullopt;
  const ByteView quoted = message.subspan(kIcmpHeaderSize);
  if (quoted[0] >> 4 != packet[0] >> 4 || source_of(quoted) != destination_of(packet)) return std::nullopt;
  return destination_of(quoted);
}

ByteView write_icmp_error(IcmpError error, ByteView about, const IpAddress& source, std::size_t mtu,
                          IcmpBuffer& buffer) {
  const bool v4 = is_ipv4(about);
  const std::size_t header_size = v4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  const std::size_t headers = header_size + kIcmpHeaderSize;
  const MutableByteView packet(buffer.data(),
                               std::min(headers + about.size(), v4 ? kLongestIpv4Error : buffer.size()));
  std::fill_n(packet.begin(), headers, 0);
  write_ip_header(packet, source, source_of(about));
  set_ip_length(packet);

  const MutableByteView message = packet.subspan(header_size);
  std::ranges::copy((v4 ? kIpv4Kinds : kIpv6Kinds)[std::size_t(error)], message.begin());
  if (error == IcmpError::kTooBig) store_be16(&message[6], mtu);
  std::copy_n(about.begin(), packet.size() - headers, &message[kIcmpHeaderSize]);
  store(&message[2],
        internet_checksum(message, v4 ? 0 : pseudo_header_sum(packet, IPPROTO_ICMPV6, message.size())));
  return packet;
}

bool IcmpAllowance::take(IcmpError error, ByteView about) {
  std::uint8_t& taken = taken_[std::size_t(error)][flow_hash(Flow{source_of(about)}) % kGroups];
  if (taken == kPerRefill) return false;
  ++taken;
  is_full_ = false;
  return true;
}

}  // namespace plantain
