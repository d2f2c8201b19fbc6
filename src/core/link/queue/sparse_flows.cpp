#include "core/link/queue/sparse_flows.hpp"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr std::size_t kFlowPlaces = 1024;

// A rough flow will do: the addresses, and the four bytes after them, where the ports usually lie.
std::optional<std::size_t> place_of_flow(ByteView packet) {
  if (packet.empty()) return std::nullopt;
  const std::size_t start = by_version(packet, 12, 8);
  const std::size_t size = by_version(packet, 12, 36);
  if (packet.size() < start + size) return std::nullopt;
  return XXH3_64bits(&packet[start], size) % kFlowPlaces;
}

}  // namespace

bool SparseShare::fits(bool is_sparse, std::size_t packet_bytes, std::uint64_t bytes_sent) {
  constexpr double kLargestShare = 0.75;
  constexpr double kMostCredit = 16 * kUsualDatagram;
  const std::uint64_t sent = bytes_sent - std::min(std::exchange(bytes_sent_, bytes_sent), bytes_sent);
  credit_ += kLargestShare * static_cast<double>(sent) - (is_sparse ? static_cast<double>(packet_bytes) : 0);
  credit_ = std::clamp(credit_, -kMostCredit, kMostCredit);
  return is_sparse && credit_ >= 0;
}

bool SparseFlows::include(ByteView packet, Duration wait, Instant now) {
  const std::optional<std::size_t> place = place_of_flow(packet);
  if (!place) return false;
  last_seen_.resize(kFlowPlaces);
  return std::exchange(last_seen_[*place], now) < now - wait;
}

bool LargeFlows::include(ByteView packet, Instant now) {
  constexpr Duration kHalfLife = 50ms;
  constexpr std::uint64_t kLargePart = 8;
  constexpr std::uint64_t kSmallFlowsPart = 16;  // With less, nobody would gain.
  const std::optional<std::size_t> place = place_of_flow(packet);
  if (!place) return false;
  bytes_.resize(kFlowPlaces);
  if (now >= review_at_) {
    review_at_ = now + kHalfLife;
    const std::uint64_t total = std::reduce(bytes_.begin(), bytes_.end());
    std::uint64_t of_small = 0;
    for (std::uint64_t& bytes : bytes_) {
      of_small += bytes <= total / kLargePart ? bytes : 0;
      bytes /= 2;
    }
    large_from_ = of_small > total / kSmallFlowsPart ? total / kLargePart : UINT64_MAX;
  }
  return (bytes_[*place] += packet.size()) > large_from_;
}

}  // namespace plantain
