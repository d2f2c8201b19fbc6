// Which of an egress's usable paths carry flows, how many, and which.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "core/forward/path_table.hpp"
#include "core/paths/path_settings.hpp"

namespace plantain {

// Each path of the pair keeps a quarter of the flows, so 64 flows miss one of them once in 50 million.
inline constexpr std::size_t kPairBuckets = kFlowBuckets / 4;
inline constexpr std::uint8_t kNoPath = 0xFF;

struct Carrier {
  Cost cost = 0;
  bool in_pair = false;
};

using BucketCounts = absl::InlinedVector<int, kMaxPaths>;

// How many buckets each path should have. There are 1 to kMaxPaths.
BucketCounts bucket_quotas(std::span<const Carrier> carriers, const PathSettings& settings);

// Gives out the buckets that are kNoPath, then moves as few others as will bring each path up to
// `at_least`, which is at most its quota.
void deal_buckets(PathGroup::Buckets& buckets, const BucketCounts& quotas, const BucketCounts& at_least);

}  // namespace plantain
