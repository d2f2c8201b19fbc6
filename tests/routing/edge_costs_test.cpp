#include "core/routing/edge_costs.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

TEST(EdgeCosts, CopiesKeepTheirCostsAndKnowHowTheyDiffer) {
  std::mt19937 random(1);
  for (const std::size_t size : {1, 255, 256, 257, 2000}) {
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

}  // namespace
}  // namespace plantain
