// Keeps which path each bucket of flows takes, and moves as few as new shares need (rule B5).
#pragma once

#include "core/balance/priced_shares.hpp"
#include "core/paths/flow_shares.hpp"

namespace plantain {

class BucketDealer {
 public:
  using Buckets = FlowSteering::Buckets;

  // `seed` differs between dealers, so that they do not all round one way or move the same flows.
  explicit BucketDealer(std::uint64_t seed);

  // `home` is where each bucket would be at no price.
  void deal(const Shares& shares, const Buckets& home);
  void start_from(const Buckets& home) { buckets_ = home; }
  // That path is gone, and the later ones move up.
  void remove_path(std::size_t path);

  const Buckets& buckets() const { return buckets_; }
  Buckets& buckets() { return buckets_; }

 private:
  Buckets buckets_{};
  float rounding_;
  std::uint8_t next_to_move_;
};

}  // namespace plantain
