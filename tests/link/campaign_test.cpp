// A gate on how often the link campaign fails. Any change redraws which seeds do, so no single one is pinned.
#include <gtest/gtest.h>

#include "link/suites.hpp"

namespace plantain {
namespace {

#ifdef PLANTAIN_SANITIZED
constexpr std::size_t kSeeds = 48;
#else
constexpr std::size_t kSeeds = 600;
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

TEST(Campaign, FailsNoMoreOftenThanBefore) {
  // As `link_suites campaign` measures it on other seeds. It may only be lowered.
  constexpr double kFailureRate = 0.075;
  const std::vector<Outcome> outcomes = play_seeds(play_campaign, 1, kSeeds);
  EXPECT_LE(sum_of(outcomes, "failed"), most_by_chance(kFailureRate, kSeeds))
      << "`link_suites campaign --each` tells their stories";
  EXPECT_EQ(sum_of(outcomes, "unsafe"), 0);
}

}  // namespace
}  // namespace plantain
