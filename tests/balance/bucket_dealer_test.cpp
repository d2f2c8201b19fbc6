#include "core/balance/bucket_dealer.hpp"

#include <gmock/gmock.h>

namespace plantain {
namespace {

using Buckets = BucketDealer::Buckets;

int differences(const Buckets& a, const Buckets& b) {
  int count = 0;
  for (std::size_t bucket = 0; bucket < a.size(); ++bucket) count += a[bucket] != b[bucket] ? 1 : 0;
  return count;
}

class Dealing : public ::testing::Test {
 protected:
  Dealing() {
    for (std::size_t bucket = 0; bucket < home.size(); ++bucket) home[bucket] = bucket % 4 == 0 ? 1 : 0;
    dealer.start_from(home);
  }

  int deal(const Shares& shares) {
    const Buckets before = dealer.buckets();
    dealer.deal(shares, home);
    return differences(before, dealer.buckets());
  }

  Buckets home{};
  BucketDealer dealer{12345};
};

TEST_F(Dealing, OnlyTheDifferenceMovesAndFlowsReturnToTheirPlannedPaths) {
  EXPECT_EQ(deal({0.75, 0.25, 0}), 0);
  EXPECT_EQ(deal({0.5, 0.125, 0.375}), 96);
  EXPECT_EQ(deal({0.5, 0.125, 0.375}), 0);
  EXPECT_EQ(deal({0.75, 0.25, 0}), 96);
  EXPECT_EQ(dealer.buckets(), home);
}

TEST_F(Dealing, TheFlowsThatLeftLastAreNotTheFirstBack) {
  deal({0.5, 0.25, 0.25});
  const Buckets before = dealer.buckets();
  deal({0.4375, 0.25, 0.3125});
  deal({0.5, 0.25, 0.25});
  EXPECT_EQ(differences(before, dealer.buckets()), 32);
}

TEST_F(Dealing, APathThatGoesMovesNoOtherFlows) {
  deal({0.5, 0.25, 0.25});
  dealer.remove_path(2);
  EXPECT_EQ(deal({0.625, 0.375}), 64);
}

}  // namespace
}  // namespace plantain
