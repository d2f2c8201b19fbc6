// Rule L5: what a sound link carries gets it no grade.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/load_story.hpp"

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

}  // namespace
}  // namespace plantain::sim
