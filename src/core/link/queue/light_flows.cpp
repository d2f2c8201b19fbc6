#include "core/link/queue/light_flows.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace plantain {

bool LightShare::fits(std::size_t packet_bytes, std::uint64_t bytes_sent) {
  constexpr double kLargestShare = 0.75;
  const double earned =
      kLargestShare * static_cast<double>(bytes_sent - std::exchange(bytes_sent_, bytes_sent));
  credit_ = std::clamp(credit_ + earned - static_cast<double>(packet_bytes), -kMostCredit, kMostCredit);
  return credit_ >= 0;
}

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
