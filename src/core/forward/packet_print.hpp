// What a customer's packet is known by when it comes back. A host may have cut it or joined it to others, and
// changed its TTL, its traffic class and whatever else a router may, so none of that counts.
#pragma once

#include <optional>

#include "common/base/bytes.hpp"

namespace plantain {

class TcpFrame;

// All need a packet for which ip_packet_size() is not 0.

// A whole datagram shares it with its first fragment, and a run of TCP segments with the first of them.
std::uint64_t packet_print(ByteView packet, std::uint64_t seed);
// That of each segment.
void print_segments(const TcpFrame& frame, std::uint64_t seed, std::uint64_t* prints);
// All that an IPv4 datagram shares with its later fragments. Null for a packet that cannot have any.
std::optional<std::uint64_t> datagram_print(ByteView packet, std::uint64_t seed);
// What it also shares with its last fragment, however it is cut. Null for any other fragment.
std::optional<std::uint64_t> tail_print(ByteView packet, std::uint64_t datagram_print);
// What it shares with whichever fragment holds a certain place, however it is cut: the n-th such place in
// this packet. Null if it has no more. Each piece that a link of 576 bytes or more has cut holds one.
std::optional<std::uint64_t> middle_print(ByteView packet, std::uint64_t datagram_print, std::size_t n);
// For a fragment of either IP version: what it shares with the others that were cut with it.
std::uint64_t siblings_print(ByteView fragment, std::uint64_t seed);

}  // namespace plantain
