#include "core/balance/shed_load.hpp"

#include <gtest/gtest.h>

#include "core/balance/loss_teller.hpp"
#include "support/lone_link.hpp"

namespace plantain {
namespace {

// Its link has an alternate path with room, and has never carried more.
struct StarvedNeighbor : testing::Test {
  void run(Duration time, double share_shed, bool is_router_late) {
    const double bytes_in_a_reading = flood * 1e6;
    for (const Instant end = now + time; now < end; now += 100ms) {
      shed += bytes_in_a_reading * share_shed;
      sent += bytes_in_a_reading * (1 - share_shed);
      LinkReading reading{.offered_bytes = sent, .delivered_bytes = sent, .has_busy_host = true};
      load.add_to(reading, static_cast<std::uint64_t>(shed), is_router_late);
      shrink.note(reading, now);
      teller.note(shrink.meter, false, 0, now);
    }
  }

  Instant now{1h};
  double flood = 1;  // Times 10 MB/s.
  double sent = 0;
  double shed = 0;
  ShedLoad load;
  LossTeller teller;
  LoneLink shrink;
};

TEST_F(StarvedNeighbor, IsLeftWithinASecond) {
  run(1s, 0.3, false);
  EXPECT_EQ(shrink.remedy(), Remedy::kDearer);
  EXPECT_TRUE(teller.told().has_value());
  flood = 0;
  for (int second = 0; second < 20; ++second) {
    run(1s, 0, false);
    EXPECT_EQ(shrink.remedy(), Remedy::kDearer) << "with no probe passed, after " << second;
  }
}

TEST_F(StarvedNeighbor, IsNotProbedForAFloodForEver) {
  run(2s, 0, false);
  flood = 10;
  run(1s, 0.95, false);
  flood = 0;
  run(2s, 0, false);
  EXPECT_GT(shrink.probe().rate, 50e6);
  run(10s, 0, false);
  EXPECT_GT(shrink.probe().rate, 0);
  EXPECT_LT(shrink.probe().rate, 12e6);
}

TEST_F(StarvedNeighbor, IsInTheEndProbedForAboutWhatItTook) {
  flood = 2;
  run(1s, 0.6, false);
  flood = 0;
  run(30s, 0, false);
  EXPECT_GT(shrink.probe().rate, 14e6);
  run(31s, 0, false);
  EXPECT_NEAR(shrink.probe().rate, 8.4e6, 0.4e6);
}

TEST_F(StarvedNeighbor, ThatLosesNothingMovesNoRoute) {
  run(10s, 0, false);
  EXPECT_EQ(shrink.remedy(), Remedy::kNone);
}

TEST_F(StarvedNeighbor, OfAStarvedRouterMovesNoRouteAndFloodsNothing) {
  run(3s, 0, false);
  run(10s, 0.9, true);
  EXPECT_EQ(shrink.remedy(), Remedy::kNone);
  EXPECT_FALSE(teller.told().has_value());
}

TEST_F(StarvedNeighbor, IsLeftThoughItCostsOnlyATenth) {
  run(1s, 0.1, false);
  EXPECT_EQ(shrink.remedy(), Remedy::kDearer);
}

TEST_F(StarvedNeighbor, ThatShedsForAMomentMovesNoRoute) {
  run(3s, 0, false);
  run(300ms, 0.5, false);
  run(3s, 0, false);
  EXPECT_EQ(shrink.remedy(), Remedy::kNone);
}

}  // namespace
}  // namespace plantain
