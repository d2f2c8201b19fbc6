// Tells whether a packet is of the same flow and class as the one before, as the segments of a long packet
// are.
#pragma once

#include <array>
#include <utility>

#include "core/forward/ecn.hpp"
#include "core/forward/fragments.hpp"

namespace plantain {

// 0 unless it is a whole datagram of TCP or UDP, with nothing between the headers. The addresses and the
// ports then lie together.
inline std::size_t plain_transport_start(ByteView packet) {
  const std::size_t start = is_ipv4(packet) ? kIpv4HeaderSize : kIpv6HeaderSize;
  const std::uint8_t protocol = first_protocol(packet);
  const bool is_plain = (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) &&
                        ip_header_size(packet) == start && !may_be_fragment(packet) &&
                        packet.size() >= start + 4;
  return is_plain ? start : 0;
}

class LastFlow {
 public:
  // For a whole IP packet, which becomes the last. False where it cannot tell quickly.
  bool is_repeated_by(ByteView packet) {
    const std::size_t start = plain_transport_start(packet);
    if (start == 0) return forget(), false;
    std::uint64_t differences = 0;
    const auto note = [&](std::size_t index, std::uint64_t word) {
      differences |= std::exchange(words_[index], word) ^ word;
    };
    note(0, std::uint64_t{load<std::uint32_t>(&packet[start])} << 32 | tos_of(packet) << 16 | start << 8 |
                first_protocol(packet));
    const ByteView addresses = addresses_of(packet);
    for (std::size_t i = 0; i < addresses.size() / 8; ++i)
      note(1 + i, load<std::uint64_t>(&addresses[8 * i]));
    return differences == 0;
  }
  void forget() { words_[0] = 0; }

 private:
  std::array<std::uint64_t, 5> words_{};
};

}  // namespace plantain
