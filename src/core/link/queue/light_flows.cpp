#include "core/link/queue/light_flows.hpp"

#include <xxhash.h>

#include <utility>

namespace plantain {

bool LightFlows::include(ByteView packet, Duration wait, Instant now) {
  constexpr std::size_t kPlaces = 1024;
  if (packet.empty()) return false;
  // A rough flow will do: the addresses, and the four bytes after them, where the ports usually lie.
  const std::size_t start = by_version(packet, 12, 8);
  const std::size_t size = by_version(packet, 12, 36);
  if (packet.size() < start + size) return false;
  last_seen_.resize(kPlaces);
  return std::exchange(last_seen_[XXH3_64bits(&packet[start], size) % kPlaces], now) < now - wait;
}

}  // namespace plantain
