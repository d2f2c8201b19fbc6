// What users are owed, and one link does not give yet. The README describes each.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/linkstate/link_standing.hpp"
#include "link/flows.hpp"

namespace plantain {
namespace {

TEST(Grades, StillComeLateForLossInOneClassOfALongLink) {
  int late = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 150ms});
    tell_capacity(pair.ends[0], 100);
    settle(pair);
    const std::vector<Flow> flows{{5}, {.mbps = 1, .tos = kVoiceTos}};
    play(pair, flows, 2s);
    pair.ends[0].fibre.filters_out = [&](ByteView, std::uint8_t tos) {
      return tos >> 2 == kVoiceTos >> 2 && pair.random.chance(0.4);
    };
    play(pair, flows, 2s);
    late += pair.was_ever_costed_out() ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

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
  LinkStanding standing;
  Instant now{1h};
  for (const unsigned grade : {3, 0, 3, 0, 3, 0}) {
    while (standing.is_held_down(now)) now += 100ms;
    standing.hear({.liveness = Liveness::kAlive, .loss_grade = grade}, now += 1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(standing.is_held_down(now + 5s)), "is_held_down");
}

}  // namespace
}  // namespace plantain
