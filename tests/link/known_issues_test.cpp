// What users are owed, and one link does not give yet. docs/known-issues.md describes each.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/linkstate/flap_damping.hpp"
#include "link/flows.hpp"

namespace plantain {
namespace {

TEST(Repair, StillFallsBehindOnAFastLinkThatLosesHalf) {
  TwoEnds pair;
  pair.set_both({.delay = 20ms});
  tell_capacity(pair.ends[0], 10'000);
  settle(pair);
  pair.ends[0].fibre.loss = 0.5;
  const Instant owed = pair.now + 2s;
  pair.offer(600, 2500ms, 1400);
  pair.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(pair.delivered_share(owed), 0.999), "delivered_share");
}

// Flows are owed a link 5 s after its mend.
TEST(Grades, StillKeepAMendedLinkOutAfterRelapses) {
  FlapDamping standing;
  Instant now{1h};
  for (const unsigned grade : {3, 0, 3, 0, 3, 0}) {
    while (standing.is_held_down(now)) now += 100ms;
    standing.hear({.liveness = Liveness::kAlive, .loss_grade = grade}, now += 1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(standing.is_held_down(now + 5s)), "is_held_down");
}

}  // namespace
}  // namespace plantain
