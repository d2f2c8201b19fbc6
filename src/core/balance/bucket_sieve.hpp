// Finds buckets that a thin path can carry, when even a pair's least floor overfills it (rule B5). A source
// knows no flow's size, so it goes by how the path's price answers the buckets that it has.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/forward/path_table.hpp"

namespace plantain {

class BucketSieve {
 public:
  using Buckets = FlowSteering::Buckets;

  // The highest price cannot rise, but a link with room would have lowered it by then.
  static constexpr Duration kTimeToFall = 1s;

  // `price` is that of the path's dearest link. Returns whether it has found fault with any bucket.
  bool note_price(double price, const Buckets& buckets, std::uint8_t path, Instant now);
  // Exchanges buckets of `path` for likelier ones of `roomy_path`, so no share changes.
  void exchange(Buckets& buckets, std::uint8_t path, std::uint8_t roomy_path) const;

 private:
  enum class Standing : std::uint8_t { kSuspect, kUntried, kFits };

  std::vector<Standing> standings_;  // By bucket. Empty until the least floor has been too much.
  double price_ = 0;
  Instant priced_at_;
};

}  // namespace plantain
