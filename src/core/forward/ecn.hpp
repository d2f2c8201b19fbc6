// A customer's packet's DSCP and ECN fields.
#pragma once

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

inline std::uint8_t tos_of(ByteView packet) {
  if (packet.size() < 2) return 0;
  return load_be16(packet.data()) >> by_version(packet, 0, 4);
}

// For a whole packet.
inline void set_ecn(MutableByteView packet, std::uint8_t ecn) {
  const auto before = load<std::uint16_t>(packet.data());
  const int shift = is_ipv4(packet) ? 0 : 4;
  packet[1] = (packet[1] & ~(kEcnBits << shift)) | ecn << shift;
  if (!is_ipv4(packet)) return;
  // RFC 1624, equation 3.
  const std::uint16_t sum = ~load<std::uint16_t>(&packet[10]);
  store<std::uint16_t>(&packet[10], ~fold(sum + std::uint16_t(~before) + load<std::uint16_t>(packet.data())));
}

}  // namespace plantain
