#include "lab/runner/traffic_tally.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace plantain {
namespace {

TEST(TrafficTally, AFrozenHostExplainsOnlyWhatWasSkippedMeanwhile) {
  const std::array stalls{Spell{1050ms, 4s}};
  EXPECT_TRUE(stalls_explain({1s, 4100ms}, stalls, 250ms));
  EXPECT_FALSE(stalls_explain({1s, 4100ms}, {}, 250ms));
  EXPECT_FALSE(stalls_explain({5s, 5300ms}, stalls, 250ms));
}

TEST(TrafficTally, TooManySpellsToKeepStandForTheWholeRun) {
  const auto log = std::make_unique<SpellLog>();
  log->note({1s, 2s});
  EXPECT_EQ(log->all({0s, 9s}), (std::vector{Spell{1s, 2s}}));
  for (int spell = 0; spell < 5000; ++spell) log->note({1s, 2s});
  EXPECT_EQ(log->all({0s, 9s}), (std::vector{Spell{0s, 9s}}));
}

}  // namespace
}  // namespace plantain
