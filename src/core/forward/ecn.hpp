// A customer's packet's DSCP and ECN fields.
#pragma once

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

inline std::uint8_t tos_of(ByteView packet) {
  if (packet.size() < 2) return 0;
  return load_be16(packet.data()) >> (is_ipv4(packet) ? 0 : 4);
}

// For a whole, ECN-capable packet.
inline void mark_congested(MutableByteView packet) {
  const auto before = load<std::uint16_t>(packet.data());
  packet[1] |= kCongestionExperienced << (is_ipv4(packet) ? 0 : 4);
  if (!is_ipv4(packet)) return;
  // RFC 1624, equation 3.
  const std::uint16_t sum = ~load<std::uint16_t>(&packet[10]);
  store<std::uint16_t>(&packet[10], ~fold(sum + std::uint16_t(~before) + load<std::uint16_t>(packet.data())));
}

}  // namespace plantain
