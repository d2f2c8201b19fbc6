#include "core/paths/flow_shares.hpp"

#include <algorithm>

namespace plantain {

BucketCounts bucket_quotas(std::span<const Carrier> carriers, const PathSettings& settings) {
  Cost shortest = kUnusable;
  BucketCounts quotas;
  int left = kFlowBuckets;
  for (const Carrier& carrier : carriers) {
    shortest = std::min(shortest, carrier.cost);
    quotas.push_back(carrier.in_pair ? kPairBuckets : 0);
    left -= quotas.back();
  }
  const Cost limit = std::max(shortest, settings.cost_limit(shortest));
  // What the pair's floors leave is split evenly among the paths within the bound on stretch.
  int sharers = std::count_if(carriers.begin(), carriers.end(),
                              [&](const Carrier& each) { return each.cost <= limit; });
  for (std::size_t path = 0; sharers > 0; ++path) {
    if (carriers[path].cost > limit) continue;
    const int part = (left + sharers - 1) / sharers;
    quotas[path] += part;
    left -= part;
    --sharers;
  }
  return quotas;
}

void deal_buckets(PathGroup::Buckets& buckets, const BucketCounts& quotas, const BucketCounts& at_least) {
  std::array<int, kMaxPaths> held{};
  for (const std::uint8_t path : buckets) {
    if (path != kNoPath) ++held[path];
  }
  // The first path that has fewer than `wanted`, from `path` on; quotas.size() if none has.
  const auto first_short_of = [&](const BucketCounts& wanted, std::size_t path) {
    while (path < wanted.size() && held[path] >= wanted[path]) ++path;
    return path;
  };
  std::size_t needy = 0;
  std::size_t willing = 0;
  for (std::uint8_t& path : buckets) {
    if (path != kNoPath) continue;
    needy = first_short_of(at_least, needy);
    willing = first_short_of(quotas, willing);
    path = needy < quotas.size() ? needy : willing;
    ++held[path];
  }
  for (std::uint8_t& path : buckets) {
    needy = first_short_of(at_least, needy);
    if (needy == quotas.size()) return;
    if (held[path] <= quotas[path]) continue;
    --held[path];
    path = needy;
    ++held[path];
  }
}

}  // namespace plantain
