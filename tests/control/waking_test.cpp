// Rule T9, for a router that was stalled.
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

// A border with a default route, a router in the middle, and the owner of a longer prefix.
struct Line {
  explicit Line(Duration delay = 1ms) {
    net.delay = delay;
    net[0].settings.prefixes = only("0.0.0.0/0");
    net[2].settings.prefixes = numbered_prefixes(0, 1);
    net.start_all();
    net.run(5s);
  }

  void stall_border(Duration time) {
    net[0].paused = true;
    net.run(time);
    net[0].paused = false;
  }

  RouterId egress() { return owner_seen_by(net[0], 0); }

  FakeNetwork net{3, {{0, 1}, {1, 2}}};
};

TEST(Waking, ABorderKeepsOthersPacketsFromItsDefaultRouteWhileItsLinksReturn) {
  for (const Duration delay : {1ms, 30ms, 150ms}) {
    for (const Duration stall : {600ms, 900ms, 950ms, 1000ms, 1100ms, 1500ms, 10'000ms}) {
      Line line(delay);
      line.stall_border(stall);
      EXPECT_EQ(line.net.run_until([&] { return line.egress() == RouterId{1}; }, 3s) / 1ms, 3000)
          << delay / 1ms << " ms away, stalled for " << stall / 1ms;
      EXPECT_EQ(line.egress(), RouterId{3});
    }
  }
}

TEST(Waking, ABorderWaitsOnlyBrieflyForANeighbourThatWentMeanwhileAndNotForOneThatWentBefore) {
  Line line;
  line.net[1].paused = true;
  line.stall_border(2s);
  line.net.run(1500ms);
  EXPECT_EQ(line.egress(), RouterId{1});
  line.stall_border(2s);
  EXPECT_EQ(line.net.run_until([&] { return line.egress() != RouterId{1}; }, 3s), 3s);
}

TEST(Waking, ABorderThatWaitsForANeighbourStillDeliversWhatIsItsOwn) {
  Line line;
  line.net[1].paused = true;
  line.stall_border(2s);
  EXPECT_EQ(line.net.run_until([&] { return owner_seen_by(line.net[0], 1) != RouterId{1}; }, 3s), 3s);
}

}  // namespace
}  // namespace plantain
