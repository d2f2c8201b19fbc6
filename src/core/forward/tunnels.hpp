// Looks inside tunnels that do not encrypt: IP in IP or in UDP, GRE, VXLAN and Geneve. Those over UDP are
// known by their form, on any port, so what is found is only a guess. Samples and mirrors, such as sFlow and
// ERSPAN, are not tunnels.
#pragma once

#include "common/base/bytes.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain {

inline constexpr std::size_t kUdpHeaderSize = 8;

// The IP packet that `outer` carries, or nothing. Its fixed header is whole, but the rest may be cut short.
ByteView packet_inside(const Transport& outer);

}  // namespace plantain
