#include "lab/runner/traffic_tally.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace plantain {
namespace {

TEST(TrafficTally, AFrozenHostExplainsOnlyWhatWasSkippedMeanwhile) {
  const auto tally = std::make_unique<TrafficTally>();
  const std::array stalls{Standstill{1050ms, 4s}};
  tally->note_skip({1s, 4100ms});
  EXPECT_TRUE(stalls_explain(*tally, stalls, 250ms));
  EXPECT_FALSE(stalls_explain(*tally, {}, 250ms));
  tally->note_skip({5s, 5300ms});
  EXPECT_FALSE(stalls_explain(*tally, stalls, 250ms));
}

}  // namespace
}  // namespace plantain
