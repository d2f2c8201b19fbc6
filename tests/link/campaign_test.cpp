// Gates on how often the link suites fail. Any change redraws which seeds do, so no single one is pinned.
#include <gtest/gtest.h>

#include "link/suites.hpp"

namespace plantain {
namespace {

#ifdef PLANTAIN_SANITIZED
constexpr std::size_t kFewerSeeds = 12;
#else
constexpr std::size_t kFewerSeeds = 1;
#endif

// A change that leaves the true rate alone exceeds this less than once in a thousand times.
double most_by_chance(double rate, std::size_t seeds) {
  const auto runs = static_cast<double>(seeds);
  double count = 0;
  double chance = std::pow(1 - rate, runs);
  for (double so_far = chance; so_far < 0.999; so_far += chance) {
    chance *= (runs - count) / (count + 1) * rate / (1 - rate);
    ++count;
  }
  return count;
}

// `rate` is as `link_suites` measures it on other seeds, and may only be lowered.
void expect_no_more_often(const std::vector<Outcome>& outcomes, const std::string& figure, double rate) {
  EXPECT_LE(sum_of(outcomes, figure), most_by_chance(rate, outcomes.size()))
      << figure << "; `link_suites SUITE --each` tells the stories";
}

TEST(Campaign, FailsNoMoreOftenThanBefore) {
  const std::vector<Outcome> outcomes = play_seeds(play_campaign, 1, 600 / kFewerSeeds);
  expect_no_more_often(outcomes, "failed", 0.035);
  EXPECT_EQ(sum_of(outcomes, "unsafe"), 0);
}

TEST(Campaign, FullLinksCollapseNoMoreOftenThanBefore) {
  const std::vector<Outcome> outcomes = play_seeds(play_full_link, 1, 120 / kFewerSeeds);
  expect_no_more_often(outcomes, "under_half", 0.02);
  expect_no_more_often(outcomes, "graded", 0.05);
}

TEST(Campaign, LinksWithRoomLoseNoMoreOftenThanBefore) {
  const std::vector<Outcome> outcomes = play_seeds(play_link_with_room, 1, 240 / kFewerSeeds);
  expect_no_more_often(outcomes, "failed", 0.085);
  expect_no_more_often(outcomes, "false_rate", 0.01);
  // The mean is under 0.005, and one run can lose half.
  EXPECT_LE(sum_of(outcomes, "lost_share"), 1 + 0.01 * static_cast<double>(outcomes.size()));
}

}  // namespace
}  // namespace plantain
