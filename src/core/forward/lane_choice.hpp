// Deals flows among the lanes that one worker has on a link (rule L15).
#pragma once

#include <netinet/in.h>

#include "common/base/ids.hpp"
#include "core/forward/ip_packet.hpp"

namespace plantain {

// Only TCP goes by its ports. Anything else may be fragmented now and then, and must not pass its fragments.
// Each router deals differently, or the flows that one worker gets would all take one of its lanes.
[[gnu::noinline]] inline std::size_t choose_lane(ByteView packet, RouterId self, std::size_t lanes) {
  if (ip_packet_size(packet) == 0 || (!is_ipv4(packet) && packet.size() < kIpv6HeaderSize)) return 0;
  std::uint64_t hash = raw(self);
  const auto mix = [&](std::uint64_t word) {
    hash = (hash ^ word) * 0x9e37'79b9'7f4a'7c15;
    hash ^= hash >> 32;
  };
  mix(0);
  for (ByteView rest = addresses_of(packet); !rest.empty(); rest = rest.subspan(sizeof hash))
    mix(load<std::uint64_t>(rest.data()));
  const Transport transport = transport_of(packet);
  const bool has_ports =
      transport.protocol == IPPROTO_TCP && !transport.is_fragment && transport.bytes.size() >= 4;
  mix(has_ports ? load<std::uint32_t>(transport.bytes.data()) : 0);
  return (hash >> 32) * lanes >> 32;
}

}  // namespace plantain
