// Customers' packets for tests.
#pragma once

#include <netinet/in.h>

#include <string_view>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain {

inline IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }
inline IpPrefix prefix(std::string_view text) { return IpPrefix::parse(text).value(); }

inline void set_ipv4_checksum(MutableByteView packet) {
  store_be16(&packet[10], 0);
  store(&packet[10], internet_checksum(packet.first(ip_header_size(packet))));
}

// `size` bytes in all. Those after the ports depend on their place and on `seed`.
inline Bytes ip_packet(const Flow& flow, std::size_t size, std::uint32_t seed = 0) {
  const bool v4 = flow.source.family == IpFamily::kV4;
  const std::size_t header = v4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  Bytes packet(size);
  for (std::size_t at = header; at < size; ++at) packet[at] = (seed >> (at % 4 * 8)) + at / 4;
  packet[0] = v4 ? 0x45 : 0x60;
  store_be16(&packet[v4 ? 2 : 4], v4 ? size : size - header);
  packet[v4 ? 8 : 7] = 64;
  packet[v4 ? 9 : 6] = flow.protocol;
  std::memcpy(&packet[v4 ? 12 : 8], flow.source.bytes.data(), flow.source.bits() / 8);
  std::memcpy(&packet[v4 ? 16 : 24], flow.destination.bytes.data(), flow.source.bits() / 8);
  store_be16(&packet[header], flow.source_port);
  store_be16(&packet[header + 2], flow.destination_port);
  if (v4) set_ipv4_checksum(packet);
  return packet;
}

// The packet as the egress should deliver it.
inline Bytes one_hop_later(Bytes packet) {
  --packet[is_ipv4(packet) ? 8 : 7];
  if (is_ipv4(packet)) set_ipv4_checksum(packet);
  return packet;
}

}  // namespace plantain
