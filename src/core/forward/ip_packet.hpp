// The little that a router reads of a customer's IPv4 or IPv6 packet.
#pragma once

#include <cstdint>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "core/forward/packet_limits.hpp"
#include "core/wire/ip_version.hpp"

namespace plantain {

inline constexpr std::size_t kIpv6HeaderSize = 40;
inline constexpr std::size_t kIpv4FragmentOffset = 6;
inline constexpr std::size_t kIpv4ChecksumOffset = 10;
inline constexpr std::size_t kIpv4SourceOffset = 12;
inline constexpr std::size_t kIpv6SourceOffset = 8;

// The parts of the word at kIpv4FragmentOffset.
inline constexpr std::uint16_t kDontFragment = 0x4000;
inline constexpr std::uint16_t kMoreFragments = 0x2000;
inline constexpr std::uint16_t kFragmentPosition = 0x1fff;

inline std::uint16_t load_be16(const std::uint8_t* from) { return from[0] << 8 | from[1]; }
inline void store_be16(std::uint8_t* to, std::uint16_t value) { store(to, __builtin_bswap16(value)); }

// Needs only the first kIpv4HeaderSize bytes.
inline std::size_t claimed_ip_size(ByteView start) {
  return by_version(start, load_be16(&start[2]), kIpv6HeaderSize + load_be16(&start[4]));
}

// The length of the IP packet at the front of `bytes`, by its own header; 0 if there is no whole one.
inline std::size_t ip_packet_size(ByteView bytes) {
  if (bytes.size() < kIpv4HeaderSize) return 0;
  const unsigned version = bytes[0] >> 4;
  const std::size_t size = claimed_ip_size(bytes);
  return (version | 2) == 6 && size >= kIpv4HeaderSize && size <= bytes.size() ? size : 0;
}

// Calls visit(packet) for each of the packets that lie back to back in `bytes`. Whatever follows the last
// whole one is passed as it is, for the visitor to refuse.
template <typename View, typename Visit>
void for_each_ip_packet(View bytes, Visit visit) {
  while (!bytes.empty()) {
    const std::size_t claimed = ip_packet_size(bytes);
    const std::size_t size = claimed != 0 ? claimed : bytes.size();
    visit(bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

// Exactly one packet, with a sound header and, for IPv4, a right header checksum.
bool is_well_formed_ip(ByteView packet);

// The rest need a packet for which ip_packet_size() is not 0.
inline std::size_t ip_header_size(ByteView packet) {
  return is_ipv4(packet) ? (packet[0] & 15) * 4 : kIpv6HeaderSize;
}
inline std::size_t ttl_offset(ByteView packet) { return by_version(packet, 8, 7); }
// The source, then the destination.
inline ByteView addresses_of(ByteView packet) {
  return is_ipv4(packet) ? packet.subspan(kIpv4SourceOffset, 8) : packet.subspan(kIpv6SourceOffset, 32);
}
IpAddress source_of(ByteView packet);
IpAddress destination_of(ByteView packet);
// False, with nothing changed, if the TTL or hop limit would reach 0.
bool lower_ttl(MutableByteView packet);
// Makes the header's length, and IPv4's checksum, fit the view.
void set_ip_length(MutableByteView packet);
std::uint64_t pseudo_header_sum(ByteView packet, std::uint8_t protocol, std::size_t transport_size);

// What follows the IP header and its extensions.
struct Transport {
  std::uint8_t protocol = 0;
  ByteView bytes;  // Empty in any fragment but the first.
  bool is_fragment = false;
  std::uint32_t fragment_id = 0;
  std::uint16_t fragment_offset = 0;  // In bytes, as is the size of its part of the datagram.
  std::uint16_t fragment_size = 0;
  bool has_more_fragments = false;
};

Transport transport_of(ByteView packet);
inline bool is_later_fragment(ByteView packet) {
  const Transport transport = transport_of(packet);
  return transport.is_fragment && transport.bytes.empty();
}

// What picks a packet's path. Ports are 0 for fragments, so that all of a datagram's take one path,
// and for protocols other than TCP, UDP, DCCP, SCTP and UDP-Lite.
struct Flow {
  IpAddress source;
  IpAddress destination;
  std::uint8_t protocol = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  // In place of ports: the IPv6 flow label, with ESP's SPI or GRE's key. Not beside them, since hosts label
  // their own flows at random, and an operator could then not ask which path one takes.
  std::uint64_t tunnel = 0;
};

bool has_ports(std::uint8_t protocol);
Flow flow_of(ByteView packet);
std::uint64_t flow_hash(const Flow& flow);
// The same as flow_hash(flow_of(packet)).
std::uint64_t flow_hash(ByteView packet);

}  // namespace plantain
