#include "core/balance/bucket_sieve.hpp"

#include <algorithm>
#include <utility>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

constexpr int kMostInLeastFloor = FlowSteering::kBuckets / 16;

}  // namespace

bool BucketSieve::note_price(double price, const Buckets& buckets, std::uint8_t path, Instant now) {
  if (price == price_ && (price < kHighestPrice || now < priced_at_ + kTimeToFall)) return false;
  const double before = std::exchange(price_, price);
  priced_at_ = now;
  const auto has_least_floor = [&] {
    const auto held = std::ranges::count(buckets, path);
    return held > 0 && held <= kMostInLeastFloor;
  };
  const bool floor_overflows = before >= kPriceOfLeastFloor && price >= before && has_least_floor();
  if (floor_overflows) standings_.resize(buckets.size(), Standing::kUntried);

  const auto regrade = [&](Standing from, Standing to) {
    bool found = false;
    for (std::size_t bucket = 0; bucket < standings_.size(); ++bucket) {
      if (buckets[bucket] != path || standings_[bucket] != from) continue;
      standings_[bucket] = to;
      found = true;
    }
    return found;
  };
  if (price < before) {
    for (const Standing from : {Standing::kSuspect, Standing::kUntried}) regrade(from, Standing::kFits);
    return false;
  }
  return regrade(Standing::kUntried, Standing::kSuspect) ||
         (floor_overflows && regrade(Standing::kFits, Standing::kSuspect));
}

void BucketSieve::exchange(Buckets& buckets, std::uint8_t path, std::uint8_t roomy_path) const {
  const auto next = [&](std::size_t bucket, std::uint8_t holder, Standing standing) {
    while (bucket < standings_.size() && (buckets[bucket] != holder || standings_[bucket] != standing))
      ++bucket;
    return bucket;
  };
  using enum Standing;
  for (const auto& [worse, better] : {std::pair(kSuspect, kFits), {kUntried, kFits}, {kSuspect, kUntried}}) {
    std::size_t leaving = next(0, path, worse);
    std::size_t coming = next(0, roomy_path, better);
    while (leaving < standings_.size() && coming < standings_.size()) {
      std::swap(buckets[leaving], buckets[coming]);
      leaving = next(leaving + 1, path, worse);
      coming = next(coming + 1, roomy_path, better);
    }
  }
}

}  // namespace plantain
