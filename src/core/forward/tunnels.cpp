#include "core/forward/tunnels.hpp"

#include <linux/if_ether.h>
#include <netinet/in.h>

#include <algorithm>
#include <bit>

namespace plantain {
namespace {

constexpr std::size_t kWord = 4;
constexpr std::size_t kEtherTypeOffset = 12;
constexpr unsigned kGreOptionalWords = 0xb0;   // The flags of the checksum, key and sequence number.
constexpr std::size_t kOverlayHeaderSize = 8;  // VXLAN's, and Geneve's without options.
constexpr std::uint8_t kVxlanHasNetwork = 0x08;

ByteView after(ByteView bytes, std::size_t size) { return bytes.subspan(std::min(size, bytes.size())); }

ByteView as_packet(ByteView bytes) {
  if (bytes.size() < kIpv4HeaderSize) return {};
  return is_ipv4(bytes) || (bytes[0] >> 4 == 6 && bytes.size() >= kIpv6HeaderSize) ? bytes : ByteView{};
}

ByteView packet_of_type(std::uint16_t type, ByteView bytes) {
  if (type == ETH_P_TEB && bytes.size() >= ETH_HLEN) {
    type = load_be16(&bytes[kEtherTypeOffset]);
    bytes = bytes.subspan(ETH_HLEN);
  }
  while ((type == ETH_P_8021Q || type == ETH_P_8021AD) && bytes.size() >= kWord) {
    type = load_be16(&bytes[2]);
    bytes = bytes.subspan(kWord);
  }
  return type == ETH_P_IP || type == ETH_P_IPV6 ? as_packet(bytes) : ByteView{};
}

// RFC 2890.
ByteView inside_gre(ByteView bytes) {
  if (bytes.size() < kWord) return {};
  const std::size_t words = 1 + std::popcount(bytes[0] & kGreOptionalWords);
  return packet_of_type(load_be16(&bytes[2]), after(bytes, kWord * words));
}

// Geneve (RFC 8926) begins with the length of its options, and has a type where VXLAN (RFC 7348) has none.
ByteView inside_udp(ByteView payload) {
  if (payload.size() < kOverlayHeaderSize) return {};
  if (const ByteView bare = as_packet(payload); !bare.empty()) return bare;
  const ByteView rest = payload.subspan(kOverlayHeaderSize);
  const ByteView in_geneve = packet_of_type(load_be16(&payload[2]), after(rest, kWord * payload[0]));
  if (!in_geneve.empty()) return in_geneve;
  return (payload[0] & kVxlanHasNetwork) != 0 ? packet_of_type(ETH_P_TEB, rest) : ByteView{};
}

}  // namespace

ByteView packet_inside(const Transport& outer) {
  switch (outer.protocol) {
    case IPPROTO_IPIP:
    case IPPROTO_IPV6:
      return as_packet(outer.bytes);
    case IPPROTO_GRE:
      return inside_gre(outer.bytes);
    case IPPROTO_UDP:
      return inside_udp(after(outer.bytes, kUdpHeaderSize));
    default:
      return {};
  }
}

}  // namespace plantain
