// Rule L5's known issues: grades that are given wrongly, or late.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"
#include "link/suites.hpp"

namespace plantain {
namespace {

bool was_graded(const TwoEnds& pair) {
  return std::ranges::any_of(pair.ends[0].verdicts,
                             [](const auto& entry) { return entry.second.loss_grade > 0; });
}

// It stops at the first seed that goes wrong.
bool always(std::uint64_t seeds, const std::function<bool(TwoEnds&)>& goes_right) {
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    TwoEnds pair(seed);
    if (!goes_right(pair)) return false;
  }
  return true;
}

TEST(Grades, StillFallOnSomeLinksThatAreOnlyFull) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "it takes too many runs";
#endif
  constexpr std::size_t kAtOnce = 8;
  double graded = 0;
  for (std::uint64_t first = 5001; first < 5800 && graded == 0; first += kAtOnce)
    graded = sum_of(play_seeds(play_full_link, first, kAtOnce), "graded");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(graded, 0), "graded");
}

TEST(Grades, StillMissASlightLossOnAFullLink) {
  const auto is_graded = [](TwoEnds& pair) {
    pair.set_both({.delay = 10ms, .mbps = 5, .queue = 50ms});
    settle(pair);
    play(pair, {{8}}, 3s);
    pair.ends[0].fibre.loss = 0.03;
    play(pair, {{8}}, 5s);
    return was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, is_graded)), "is_graded");
}

TEST(Grades, StillTakeSuddenReorderingForLoss) {
  const auto stays_clean = [](TwoEnds& pair) {
    const Duration delay = pair.random.between(0ms, 10ms);
    pair.set_both({.delay = delay});
    settle(pair);
    const double mbps = pair.random.chance(0.5) ? 0.1 : 0.8;
    play(pair, {{mbps}}, 1s);
    pair.set_both({.delay = delay, .reorder = pair.random.chance(0.5) ? 1 : 0.2, .reordered_by = 60ms});
    play(pair, {{mbps}}, 4s);
    return !was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(200, stays_clean)), "stays_clean");
}

TEST(Grades, StillComeLateForAClassThatHasLatelyMetItsLimit) {
  const auto is_graded_soon = [](TwoEnds& pair) {
    pair.set_both({.delay = 150ms});
    Fibre& fibre = pair.ends[0].fibre;
    fibre.class_mbps[raw(TrafficClass::kExpedited)] = 2;
    settle(pair);
    play(pair, {{8}, {.mbps = 4, .tos = kVoiceTos}}, 4s);
    fibre.filters_out = [&](ByteView, std::uint8_t tos) {
      return tos == kVoiceTos && pair.random.chance(0.2);
    };
    play(pair, {{8}, {.mbps = 1, .tos = kVoiceTos}}, 2s);
    return was_graded(pair);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always(30, is_graded_soon)), "is_graded_soon");
}

}  // namespace
}  // namespace plantain
