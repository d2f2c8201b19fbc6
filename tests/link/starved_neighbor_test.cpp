// Rules L9, B6 and B7 together: a real link to a neighbour that is short of CPU, with its grants and its
// probes, and an alternate path that has room.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/balance/shed_load.hpp"
#include "link/two_ends.hpp"
#include "support/lone_link.hpp"

namespace plantain {
namespace {

// In Mbit/s, while it is starved.
constexpr double kReadable = 19;

struct LinkToAStarvedRouter {
  LinkToAStarvedRouter(std::uint64_t seed, double traffic, Duration before = 1s) : pair(seed), mbps(traffic) {
    pair.ends[1].sees_waits = true;
    run_for(before);
    pair.ends[1].time_to_read = 500us;
  }

  void run_for(Duration time) {
    TwoEnds::End& sender = pair.ends[0];
    for (const Instant end = pair.now + time; pair.now < end;) {
      pair.offer(is_left() ? 0 : mbps, 100ms, 1200, 0, [&] {
        if (pair.ends[1].last_wait > 100ms) pair.ends[1].links.note_behind();
      });
      LinkReading reading = reading_of(*sender.links.stats(kPort), 0);
      load.add_to(reading, shed(), is_sender_late);
      if (std::exchange(probes_passed, reading.probes_passed) < reading.probes_passed)
        shrink.note_probe_passed();
      shrink.note(reading, pair.now);
      sender.terms.probe = is_left() ? shrink.probe() : ProbeOrder{};
      sender.install();
    }
  }
  bool is_left() const { return shrink.remedy() != Remedy::kNone; }
  std::uint64_t shed() const { return pair.ends[0].gauge(LinkGauge::kShedBytes); }

  TwoEnds pair;
  double mbps;
  bool is_sender_late = false;
  ShedLoad load;
  LoneLink shrink;
  std::uint64_t probes_passed = 0;
};

TEST(StarvedRouter, IsLeftWithinTwoSecondsOfTheFirstLossAndForAsLongAsItStarves) {
  for (const auto& [load, before] : {std::pair(2, 1000ms), {4, 1000ms}, {4, 0ms}}) {
    LinkToAStarvedRouter link(load, load * kReadable, before);
    for (int tenths = 0; link.shed() == 0; ++tenths) {
      ASSERT_LT(tenths, 100);
      link.run_for(100ms);
    }
    link.run_for(2s);
    const std::uint64_t shed = link.shed();
    for (int tenths = 0; tenths < 200; ++tenths) {
      link.run_for(100ms);
      ASSERT_TRUE(link.is_left()) << load << " times, after " << tenths;
    }
    EXPECT_EQ(link.shed(), shed);
    link.pair.ends[1].time_to_read = {};
    link.run_for(5s);
    EXPECT_FALSE(link.is_left());
  }
}

TEST(StarvedRouter, StaysLeftThoughItFallsOnlyALittleShort) {
  LinkToAStarvedRouter link(1, 1.2 * kReadable);
  link.run_for(3s);
  ASSERT_TRUE(link.is_left());
  const std::uint64_t shed = link.shed();
  link.run_for(10s);
  EXPECT_EQ(link.shed(), shed);
}

// It cannot tell that from a host on which all routers are starved.
TEST(StarvedRouter, StillKeepsTheTrafficOfASenderThatIsLateToo) {
  LinkToAStarvedRouter link(1, 2 * kReadable);
  link.is_sender_late = true;
  link.run_for(5s);
  ASSERT_GT(link.shed(), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(link.is_left()), "is_left");
}

}  // namespace
}  // namespace plantain
