// How much later a watched pair's packets arrived than is usual on the slower of their flow's old and new
// paths.
#pragma once

#include "lab/check/watched_pair.hpp"

namespace plantain {

inline constexpr Duration kLateBy = 10ms;

// From when the packet was due at the router before which it waited longest.
Wait longest_wait_of(const Evidence& evidence, const Packet& packet);

// For how long the scenario's stalls held the packet.
Duration time_stalled(const Evidence& evidence, const Packet& packet);

// By position in WatchedPair::packets. Zero for those that do not show their whole path.
std::vector<Duration> excess_delays(const Evidence& evidence, const WatchedPair& watched);

}  // namespace plantain
