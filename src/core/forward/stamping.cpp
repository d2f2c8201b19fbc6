#include "core/forward/stamping.hpp"

#include <algorithm>

#include "core/forward/ip_packet.hpp"

namespace plantain {
namespace {

static_assert(kMaxPathIdSize <= StampPlace::kLongestId);
static_assert(sizeof(RecordHeader) + kMaxPathIdSize + kLargestJumbo + kMaxHops * kTrailHopSize <=
              kMaxRecordSize);

// Each router draws for itself. Otherwise the flows that one leaves on the default route would all fall into
// the same buckets at the next. The mixing is SplitMix64's.
std::uint64_t draw(std::uint64_t flow_hash, RouterId self, unsigned round) {
  std::uint64_t bits = flow_hash + (std::uint64_t{raw(self)} * kMostDraws + round) * 0x9E37'79B9'7F4A'7C15;
  bits = (bits ^ bits >> 30) * 0xBF58'476D'1CE4'E5B9;
  return (bits ^ bits >> 27) * 0x94D0'49BB'1331'11EB;
}

}  // namespace

std::uint64_t own_draw(std::uint64_t flow_hash, RouterId self) { return draw(flow_hash, self, 0); }

std::optional<std::size_t> path_for(std::uint64_t flow_hash, TrailView trail, RouterId self, RouterId egress,
                                    const PathTable& paths) {
  const PathGroup* group = paths.group(egress);
  if (!has_stamps_for(group, trail)) return std::nullopt;
  if (trail.hops() == 0) {
    const std::size_t path = group->path_for(own_draw(flow_hash, self));
    return group->id(path).empty() ? std::nullopt : std::optional(path);
  }
  const std::optional<std::size_t> pinned = group->pinned_path_for(own_draw(flow_hash, self));
  if (pinned && is_clear(group->hops(*pinned), trail)) return pinned;
  if (!group->moves_transit()) return std::nullopt;
  unsigned barred = 0;
  for (unsigned round = 0; round < kMostDraws; ++round) {
    const std::size_t path = group->transit_path_for(draw(flow_hash, self, round));
    if ((barred >> path & 1U) != 0) continue;
    if (is_clear(group->hops(path), trail)) return path;
    barred |= 1U << path;
  }
  return std::nullopt;
}

Stamp stamp_for(ByteView ip_packet, TrailView trail, RouterId self, RouterId egress, const PathTable& paths) {
  const std::optional<std::size_t> path = path_for(flow_hash(ip_packet), trail, self, egress, paths);
  if (!path) return {};
  const PathGroup& group = *paths.group(egress);
  if (group.stays_unstamped(*path, trail.hops() != 0)) return {};
  return {group.id(*path), trail.hops() == 0 && group.is_in_pair(*path)};
}

}  // namespace plantain
