// What the lab shares with its generator and sink processes, in memory that all of them map.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "common/base/time.hpp"

namespace plantain {

// From time 0.
struct Standstill {
  Duration from{};
  Duration to{};
};

struct TrafficTally {
  std::atomic<Instant> zero = kNever;  // The lab sets time 0 a little before it comes.
  std::atomic<bool> is_host_full;

  std::atomic<std::uint64_t> sent;
  std::atomic<std::uint64_t> skipped;  // A generator was too far behind to send them.
  std::atomic<Duration> longest_lag;
  std::atomic<std::uint64_t> arrived;
  std::atomic<std::uint64_t> damaged;
  std::atomic<std::uint64_t> sink_overflows;

  // When generators skipped packets. To be read once they have ended.
  std::array<Standstill, 4096> skips;
  std::atomic<std::size_t> skip_count;  // May be more than are kept.

  void note_skip(Standstill skip) {
    if (const std::size_t place = skip_count++; place < skips.size()) skips[place] = skip;
  }
};

// Whether no generator would have been over `longest_lag` late, had the host not stood still at that time.
inline bool stalls_explain(const TrafficTally& tally, std::span<const Standstill> stalls,
                           Duration longest_lag) {
  if (tally.skip_count > tally.skips.size()) return false;
  return std::ranges::all_of(std::span(tally.skips).first(tally.skip_count), [&](const Standstill& skip) {
    Duration own_lag = skip.to - skip.from;
    for (const Standstill& stall : stalls)
      own_lag -= std::max(Duration{}, std::min(skip.to, stall.to) - std::max(skip.from, stall.from));
    return own_lag <= longest_lag;
  });
}

}  // namespace plantain
