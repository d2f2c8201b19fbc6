#include "core/routing/edge_costs.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

TEST(EdgeCosts, CopiesKeepTheirCostsAndKnowHowTheyDiffer) {
  std::mt19937 random(1);
  for (const std::size_t size : {1, 255, 256, 257, 2000, 5000}) {
    std::vector<Cost> model(size, 1);
    EdgeCosts costs(model);
    for (int round = 0; round < 50; ++round) {
      const std::vector<Cost> model_before = model;
      const EdgeCosts before = costs;
      for (unsigned edits = random() % 4; edits > 0; --edits) {
        const EdgeIndex edge = random() % size;
        costs.set(edge, model[edge] = 1 + random() % 3);
      }
      std::vector<EdgeIndex> changed;
      for (EdgeIndex edge = 0; edge < size; ++edge) {
        ASSERT_EQ(costs[edge], model[edge]);
        ASSERT_EQ(before[edge], model_before[edge]);
        if (model[edge] != model_before[edge]) changed.push_back(edge);
      }
      EXPECT_EQ(costs.differences_from(before), changed);
      EXPECT_EQ(costs == before, changed.empty());
      EXPECT_EQ(costs, EdgeCosts(model));

      EdgeCosts follower = before;
      const auto half = changed.begin() + std::ssize(changed) / 2;
      follower.take_from(costs, {changed.begin(), half});
      EXPECT_EQ(follower.differences_from(costs), std::vector(half, changed.end()));
      EXPECT_EQ(follower.differences_from(before), std::vector(changed.begin(), half));
    }
  }
}

TEST(PagedArray, AChangeCopiesOnePageAndItsUndoingSharesThatAgain) {
  const EdgeCosts before(std::vector<Cost>(5000, 1));
  EdgeCosts changed = before;
  changed.set(4000, 2);
  EXPECT_NE(&changed[4000], &before[4000]);
  EXPECT_EQ(&changed[3000], &before[3000]);
  EdgeCosts undone = changed;
  undone.set(4000, 1);
  undone.share_changes(changed, before);
  EXPECT_EQ(&undone[4000], &before[4000]);
  EXPECT_EQ(changed[4000], 2U);
}

TEST(PagedArray, GrowsWithoutTouchingItsCopies) {
  EdgeCosts costs(3, 7);
  const EdgeCosts before = costs;
  costs.grow(5000, 7);
  costs.set(1, 8);
  costs.set(4999, 9);
  EXPECT_EQ(before, EdgeCosts(3, 7));
  EXPECT_EQ(costs.differences_from(EdgeCosts(5000, 7)), (std::vector<EdgeIndex>{1, 4999}));
}

}  // namespace
}  // namespace plantain
