// Finds the packets of a watched pair that arrived over 10 ms beyond the usual delay of the slower of their
// flow's old and new paths.
#pragma once

#include "lab/check/watched_pair.hpp"

namespace plantain {

// From when the packet was due at the router before which it waited longest.
Wait longest_wait_of(const Evidence& evidence, const Packet& packet);

// By position in WatchedPair::packets.
std::vector<bool> find_late_packets(const Evidence& evidence, const WatchedPair& watched);

}  // namespace plantain
