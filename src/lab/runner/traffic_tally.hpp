// What the lab shares with its generator and sink processes, in memory that all of them map.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/time.hpp"

namespace plantain {

struct TrafficTally {
  std::atomic<Instant> zero = kNever;  // The lab sets time 0 a little before it comes.

  std::atomic<std::uint64_t> sent;
  std::atomic<std::uint64_t> skipped;  // A generator was too far behind to send them.
  std::atomic<Duration> longest_lag;
  std::atomic<std::uint64_t> arrived;
  std::atomic<std::uint64_t> damaged;
  std::atomic<std::uint64_t> sink_overflows;
};

}  // namespace plantain
