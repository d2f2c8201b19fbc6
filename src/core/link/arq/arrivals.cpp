#include "core/link/arq/arrivals.hpp"

#include <algorithm>

namespace plantain {

std::optional<Duration> Arrivals::accept_out_of_order(std::uint64_t counter, Instant now) {
  if (counter <= fence_) return std::nullopt;
  if (counter > highest_) {
    // A report counts back from the highest in 32 bits.
    if (gaps_.size() >= kMostGaps || counter - settled() > INT32_MAX) return std::nullopt;
    gaps_.push_back({{highest_ + 1, counter - 1}, now});
    highest_ = counter;
    highest_came_ = now;
    return Duration{};
  }
  const auto gap =
      std::partition_point(gaps_.begin(), gaps_.end(), [&](const Gap& each) { return each.last < counter; });
  if (gap == gaps_.end() || gap->first > counter) return std::nullopt;
  const Gap whole = *gap;
  if (whole.first == whole.last) {
    gaps_.erase(gap);
  } else if (counter == whole.first) {
    ++gap->first;
  } else if (counter == whole.last) {
    --gap->last;
  } else {
    if (gaps_.size() >= kMostGaps) return std::nullopt;
    gap->first = counter + 1;
    gaps_.insert(gap, {{whole.first, counter - 1}, whole.opened});
  }
  return now - whole.opened;
}

void Arrivals::apply(const Limits& limits) {
  fence_ = std::max(fence_, limits.fence);
  std::erase_if(gaps_, [&](const Gap& gap) { return gap.last <= limits.floor; });
  if (!gaps_.empty()) gaps_.front().first = std::max(gaps_.front().first, limits.floor + 1);
  if (limits.floor > highest_) {
    highest_ = limits.floor;
    highest_came_ = kNever;
  }
}

ArrivalTime Arrivals::arrival(Instant now) const {
  if (highest_came_ > now) return {};
  const auto held = std::min<std::int64_t>((now - highest_came_) / 1us, ArrivalTime::kUnknown);
  return {static_cast<std::uint32_t>(highest_came_.time_since_epoch() / 1us),
          static_cast<std::uint16_t>(held)};
}

Acknowledgement Arrivals::describe(RoomForGaps& room, Instant now) const {
  Acknowledgement ack{.highest = highest_, .arrival = arrival(now), .fence = fence_};
  constexpr std::size_t kCountersForAListedGap = 64;  // Which take as much room.
  const auto described_with = [&](std::size_t listed) {
    // What a fence refuses is always listed, so that any reader can check a hand-over.
    if (listed == gaps_.size() || gaps_[listed].first <= fence_) return listed;
    const std::uint64_t end =
        gaps_[listed].first + room.counters_mapped + (room.listed - listed) * kCountersForAListedGap;
    return static_cast<std::size_t>(std::partition_point(gaps_.begin() + static_cast<std::ptrdiff_t>(listed),
                                                         gaps_.end(),
                                                         [&](const Gap& gap) { return gap.last < end; }) -
                                    gaps_.begin());
  };
  std::size_t listed = std::min(gaps_.size(), room.listed);
  std::size_t count = described_with(listed);
  // Where gaps are close together, the map holds more of them than the list.
  for (std::size_t fewer = listed; count < gaps_.size() && fewer-- > 1;) {
    if (const std::size_t more = described_with(fewer); more > count) {
      listed = fewer;
      count = more;
    }
  }
  ack.mapped = count - listed;
  const std::size_t mapped = ack.mapped > 0 ? gaps_[count - 1].last - gaps_[listed].first + 1 : 0;
  const std::size_t beyond = mapped - std::min(mapped, room.counters_mapped);
  room.counters_mapped -= mapped - beyond;
  room.listed -= listed + (beyond + kCountersForAListedGap - 1) / kCountersForAListedGap;
  ack.gaps.assign(gaps_.begin(), gaps_.begin() + static_cast<std::ptrdiff_t>(count));
  if (count < gaps_.size()) ack.undescribed = highest_ - gaps_[count].first;
  return ack;
}

}  // namespace plantain
