#include "core/link/queue/light_flows.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {

bool LightShare::fits(bool is_light, std::size_t packet_bytes, std::uint64_t bytes_sent) {
  constexpr double kLargestShare = 0.75;
  constexpr double kMostCredit = 16 * kUsualDatagram;
  const std::uint64_t sent = bytes_sent - std::min(std::exchange(bytes_sent_, bytes_sent), bytes_sent);
  credit_ += kLargestShare * static_cast<double>(sent) - (is_light ? static_cast<double>(packet_bytes) : 0);
  credit_ = std::clamp(credit_, -kMostCredit, kMostCredit);
  return is_light && credit_ >= 0;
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
