// A busy host makes a link seem late, full or silent. None of that may cost a packet.
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

TEST(BusyHosts, LatenessThatComesAndGoesIsNoQueue) {
  for (const double mbps : {3, 10, 30}) {
    TwoEnds pair;
    for (int spell = 0; spell < 150; ++spell) {
      pair.ends[0].fibre.delay = 2ms + pair.random.below(4) * 3ms;
      pair.offer(mbps, 30ms + pair.random.below(80) * 1ms);
      ASSERT_EQ(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond), 0U) << mbps;
    }
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(), 1) << mbps;
    EXPECT_LT(pair.delay_quantile(0.99), 25ms) << mbps;
  }
}

}  // namespace
}  // namespace plantain
