#include "core/balance/bucket_dealer.hpp"

namespace plantain {

static_assert(FlowSteering::kBuckets == UINT8_MAX + 1);

BucketDealer::BucketDealer(std::uint64_t seed)
    : rounding_((static_cast<float>(seed >> 8U & UINT8_MAX) + 0.5F) / 256), next_to_move_(seed) {
  buckets_.fill(kNoPath);
}

void BucketDealer::deal(const Shares& shares, const Buckets& home) {
  std::array<int, kMostOffers> lacking{};
  double sum = 0;
  int dealt = 0;
  for (std::size_t path = 0; path < shares.size(); ++path) {
    sum += shares[path];
    lacking[path] = static_cast<int>(sum * FlowSteering::kBuckets + rounding_) - dealt;
    dealt += lacking[path];
  }
  for (const std::uint8_t path : buckets_) {
    if (path != kNoPath) --lacking[path];
  }

  const auto is_spare = [&](std::size_t bucket) {
    return buckets_[bucket] == kNoPath || lacking[buckets_[bucket]] < 0;
  };
  const auto move = [&](std::size_t bucket, std::uint8_t path) {
    if (buckets_[bucket] != kNoPath) ++lacking[buckets_[bucket]];
    --lacking[path];
    buckets_[bucket] = path;
  };
  // Going round means that the flows which return are not those that left last. One too large for the link
  // would otherwise come and go for ever.
  const std::uint8_t first = next_to_move_;
  for (const bool only_home : {true, false}) {
    std::uint8_t needy = 0;
    for (std::size_t turn = 0; turn < FlowSteering::kBuckets; ++turn) {
      const std::uint8_t bucket = first + turn;
      while (needy < shares.size() && lacking[needy] <= 0) ++needy;
      if (needy == shares.size()) return;
      const std::uint8_t path = only_home ? home[bucket] : needy;
      if (lacking[path] <= 0 || !is_spare(bucket)) continue;
      move(bucket, path);
      next_to_move_ = bucket + 1;
    }
  }
}

void BucketDealer::remove_path(std::size_t path) {
  for (std::uint8_t& held : buckets_) {
    if (held != kNoPath && held >= path) held = held == path ? kNoPath : held - 1;
  }
}

}  // namespace plantain
