// How many sockets a way in gets, for the daemon and the simulator alike.
#pragma once

#include <algorithm>
#include <cstddef>

namespace plantain {

inline constexpr std::size_t kMostSockets = 16;

// Linux limits the buffer of each socket, and not their number. `granted_bytes` is in the units of
// net.core.rmem_max, whose stock value makes it ten sockets.
constexpr std::size_t socket_count_for(std::size_t granted_bytes) {
  constexpr std::size_t kLeastInAll = 2 << 20;
  return std::min((kLeastInAll + granted_bytes - 1) / granted_bytes, kMostSockets);
}

}  // namespace plantain
