#include "common/base/decaying_penalty.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(DecayingPenalty, TheFirstOffenceIsFreeAndEachFurtherOneDoublesTheHold) {
  DecayingPenalty penalty(10s);
  const Instant now(1h);
  for (const Duration hold : {0s, 1s, 2s, 4s, 5s, 5s}) {
    penalty.add(1, now);
    EXPECT_EQ(penalty.hold(1s, 5s, now), hold);
  }
}

TEST(DecayingPenalty, Fades) {
  DecayingPenalty penalty(10s);
  const Instant now(1h);
  penalty.add(4, now);
  EXPECT_DOUBLE_EQ(penalty.value(now + 10s), 2);
  penalty.add(1, now + 20s);
  EXPECT_EQ(penalty.hold(1s, 5s, now + 20s), 1s);
  EXPECT_EQ(penalty.hold(1s, 5s, now + 30s), 0s);
}

}  // namespace
}  // namespace plantain
