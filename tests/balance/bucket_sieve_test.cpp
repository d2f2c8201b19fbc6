#include "core/balance/bucket_sieve.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kRoomy = 0;
constexpr std::uint8_t kThin = 1;
constexpr int kFloor = 14;

class Sifting : public ::testing::Test {
 protected:
  Sifting() { give_thin_path(0, kFloor); }

  void give_thin_path(int first, int count) {
    buckets.fill(kRoomy);
    std::fill_n(buckets.begin() + first, count, kThin);
  }

  bool moves_at(double price, Duration later = 200ms) {
    const BucketSieve::Buckets before = buckets;
    sieve.note_price(price, buckets, kThin, now += later);
    sieve.exchange(buckets, kThin, kRoomy);
    EXPECT_EQ(std::ranges::count(buckets, kThin), std::ranges::count(before, kThin));
    return buckets != before;
  }

  BucketSieve::Buckets buckets{};
  BucketSieve sieve;
  Instant now{};
};

TEST_F(Sifting, NothingMovesUntilTheLeastFloorIsTooMuch) {
  for (const double price : {1.0, 5.0, 7.0, 6.0, 7.0}) EXPECT_FALSE(moves_at(price));
  EXPECT_TRUE(moves_at(8));
  EXPECT_EQ(std::count(buckets.begin(), buckets.begin() + kFloor, kThin), 0);
}

TEST_F(Sifting, APathWithMoreThanItsFloorKeepsItsFlows) {
  give_thin_path(0, 100);
  for (const double price : {7.0, 9.0, kHighestPrice}) EXPECT_FALSE(moves_at(price));
}

TEST_F(Sifting, AtTheHighestPriceEachBucketIsTriedOnce) {
  moves_at(kHighestPrice);
  EXPECT_FALSE(moves_at(kHighestPrice));
  int exchanges = 0;
  for (int turn = 0; turn < 100; ++turn)
    exchanges += moves_at(kHighestPrice, BucketSieve::kTimeToFall) ? 1 : 0;
  EXPECT_EQ(exchanges, FlowSteering::kBuckets / kFloor);
}

TEST_F(Sifting, BucketsThatFittedComeBackFirst) {
  for (const double price : {7.0, 8.0, 7.0}) moves_at(price);
  const BucketSieve::Buckets fitting = buckets;
  give_thin_path(100, kFloor);
  sieve.exchange(buckets, kThin, kRoomy);
  EXPECT_EQ(buckets, fitting);
}

}  // namespace
}  // namespace plantain
