// The fields by which even a link tells a customer's packets apart.
#pragma once

#include <cstdint>

#include "common/base/bytes.hpp"

namespace plantain {

inline constexpr std::size_t kIpv4HeaderSize = 20;

// Both need a first byte. The second has no branch, which mixed traffic would mispredict half the time.
inline bool is_ipv4(ByteView packet) { return packet[0] >> 4 == 4; }
inline std::size_t by_version(ByteView packet, std::size_t if_v4, std::size_t otherwise) {
  return otherwise ^ ((otherwise ^ if_v4) & -std::size_t{is_ipv4(packet)});
}

inline std::uint8_t first_protocol(ByteView packet) { return packet[by_version(packet, 9, 6)]; }

}  // namespace plantain
