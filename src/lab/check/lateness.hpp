// Finds the packets of a watched pair that arrived over 10 ms beyond the usual delay of the slower of their
// flow's old and new paths.
#pragma once

#include "lab/check/watched_pair.hpp"

namespace plantain {

// When the packet was due at the router before which it waited longest.
Duration start_of_longest_wait(const Topology& topology, const Packet& packet);

// By position in WatchedPair::packets.
std::vector<bool> find_late_packets(const Evidence& evidence, const WatchedPair& watched);

}  // namespace plantain
