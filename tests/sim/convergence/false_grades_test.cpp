// Rule L5: what a sound link carries gets it no grade.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/load/load_story.hpp"

namespace plantain::sim {
namespace {

// Router 2's new table crosses a link of 2 Mbit/s, which traffic loads by 92%.
bool is_graded_for_flooding(bool is_stated) {
  LoadStory story{.modes = std::vector(3, Mode::kLegacy),
                  .links = {{0, 1, 2, is_stated}, {0, 2}},
                  .demands = {{0, {1}}},
                  .steps = {{6s, LoadStory::Offer{0, 1.7}}, {9s, LoadStory::Restart{2}}},
                  .table_size = 30'000};
  for (story.seed = 1; story.seed <= (is_stated ? 3 : 20); ++story.seed) {
    std::ostringstream log;
    const double loss = loss_after(story, 0s, 8s, &log);
    EXPECT_LT(loss, is_stated ? 0.001 : 0.1);
    if (log.view().find("is lossy") != std::string_view::npos) return true;
  }
  return false;
}

TEST(SoundLink, IsNotGradedForFloodingBesideTrafficThatFillsIt) {
  EXPECT_FALSE(is_graded_for_flooding(true));
}

TEST(SoundLink, IsStillGradedForThatWithNoStatedCapacity) {
  const bool is_graded = is_graded_for_flooding(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_graded), "is_graded");
}

// Until its sender has slowed down, it looks like a policer that has shrunk.
TEST(LongLossyLink, IsStillCalledShrunk) {
  LoadStory story{.modes = std::vector(3, Mode::kLegacy),
                  .links = {{0, 1, 10, false, 10, 280ms}, {0, 2}, {2, 1}},
                  .demands = {{0, {1}}},
                  .steps = {{0s, LoadStory::Offer{0, 5}}, {4s, LoadStory::SetLoss{0, 0.3}}}};
  bool is_called_shrunk = false;
  for (; story.seed <= 10 && !is_called_shrunk; ++story.seed) {
    std::ostringstream log;
    EXPECT_LT(loss_after(story, 2s, 2s, &log), 0.05);
    is_called_shrunk = log.view().find("shrunk") != std::string_view::npos;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_called_shrunk), "is_called_shrunk");
}

}  // namespace
}  // namespace plantain::sim
