// Cutting an IPv4 packet down to an MTU (RFC 791), and knowing the pieces of either IP version.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <optional>

#include "core/forward/ip_packet.hpp"

namespace plantain {

struct Fragment {
  std::uint64_t datagram = 0;  // A hash of what its pieces have in common.
  std::uint32_t begin = 0;     // Its bytes' place in the datagram.
  std::uint32_t end = 0;
  bool is_last = false;
  std::uint16_t stated_size = 0;  // Of the datagram. Only the first piece of UDP tells.
};

// Both take any bytes. The first is quick, and false for nearly all packets.
inline bool may_be_fragment(ByteView packet) {
  if (packet.size() < kIpv4HeaderSize) return false;
  const unsigned as_v4 =
      (load_be16(&packet[kIpv4FragmentOffset]) & (kMoreFragments | kFragmentPosition)) != 0;
  const unsigned as_v6 = unsigned{packet[6] != IPPROTO_TCP} & unsigned{packet[6] != IPPROTO_UDP};
  return by_version(packet, as_v4, as_v6) != 0;
}
std::optional<Fragment> as_fragment(ByteView packet);

// Both need a well-formed packet.
bool may_fragment(ByteView packet);
void for_each_fragment(ByteView packet, std::size_t mtu, const std::function<void(ByteView)>& emit);

}  // namespace plantain
