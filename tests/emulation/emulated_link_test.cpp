#include "lab/emulation/emulated_link.hpp"

#include <gmock/gmock.h>

#include "lab/trace/link_meter.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// It takes 1 ms at 8 Mbit/s.
constexpr std::size_t kKilobyte = 1000 - kUnderlayHeaders;

class Link : public testing::Test {
 protected:
  Fate carry(Duration at = {}, Channel channel = Channel::kData, std::size_t size = kKilobyte) {
    return link.carry(channel, size, Instant(at), random);
  }

  // How many datagrams each run has, and its delay.
  std::vector<std::pair<std::size_t, Duration>> runs_of(std::size_t datagrams) {
    std::vector<std::pair<std::size_t, Duration>> runs;
    link.carry_burst(Bytes(datagrams * kKilobyte), kKilobyte, {}, random,
                     [&](ByteView run, Duration delay) { runs.emplace_back(run.size() / kKilobyte, delay); });
    return runs;
  }

  EmulatedLink link;
  Random random{1};
};

TEST_F(Link, FollowsTheImpairmentsShares) {
  link.set({.delay = 2ms, .impairment = {.loss = 0.2F, .duplicate = 0.1F, .reorder = 0.3F}});
  std::array<int, 3> by_copies{};
  int held = 0;
  for (int i = 0; i < 100'000; ++i) {
    const Fate fate = carry();
    ++by_copies.at(fate.copies);
    held += fate.copies > 0 && fate.delays[0] > 2ms ? 1 : 0;
  }
  EXPECT_NEAR(by_copies[0], 20'000, 600);
  EXPECT_NEAR(by_copies[2], 8'000, 600);
  EXPECT_NEAR(held, 24'000, 600);
}

TEST_F(Link, ACutDropsEverythingAndASizeLimitOnlyLongerDatagrams) {
  link.set({.cut = true});
  EXPECT_EQ(carry().copies, 0);
  link.set({.impairment = {.max_datagram = 600}});
  EXPECT_EQ(carry({}, Channel::kData, 600).copies, 1);
  EXPECT_EQ(carry({}, Channel::kData, 601).copies, 0);
}

TEST_F(Link, BurstsKeepTheShareThatIsLost) {
  link.set({.impairment = {.loss = 0.3F, .burst = 7}});
  int lost = 0;
  for (int i = 0; i < 200'000; ++i) {
    if (carry().copies == 0) {
      ++lost;
    } else {
      ASSERT_EQ(lost % 7, 0);
    }
  }
  EXPECT_NEAR(lost, 60'000, 2000);
}

TEST_F(Link, AnImpairmentOfDataOnlySparesTheOtherChannels) {
  link.set({.impairment = {.loss = 1, .data_only = true}});
  EXPECT_EQ(carry().copies, 0);
  EXPECT_EQ(carry({}, Channel::kControl).copies, 1);
  link.set({.delay = 2ms, .impairment = {.rate_mbps = 8, .data_only = true}, .data_delay = 5ms});
  EXPECT_EQ(carry().delays[0], 8ms);
  EXPECT_EQ(carry().copies, 0);
  EXPECT_EQ(carry({}, Channel::kBeat).delays[0], 2ms);
}

TEST_F(Link, ControlAndDataShareADropTailQueue) {
  link.set({.delay = 5ms, .capacity_mbps = 8, .queue = 2ms});
  EXPECT_EQ(carry().delays[0], 6ms);
  EXPECT_EQ(carry({}, Channel::kControl).delays[0], 7ms);
  EXPECT_EQ(carry().delays[0], 8ms);
  EXPECT_EQ(carry({}, Channel::kBeat).copies, 0);
  EXPECT_EQ(carry(1ms).delays[0], 8ms);
  EXPECT_EQ(carry(1s).delays[0], 6ms);
}

TEST_F(Link, ARateReplacesTheCapacityAndItsBacklogEndsWithIt) {
  link.set({.impairment = {.rate_mbps = 0.0078125F}, .capacity_mbps = 8, .queue = 2ms});
  EXPECT_EQ(carry().delays[0], 1024ms);
  link.set({.capacity_mbps = 8, .queue = 2ms});
  EXPECT_EQ(carry().delays[0], 1ms);
}

TEST_F(Link, AStalledLinkHoldsWhatItDoesNotLoseAndAStalledRoutersLinkDoesNot) {
  link.set({.delay = 2ms});
  for (const bool holds : {false, true}) {
    const Duration start = holds ? 2s : 1s;
    link.stall({Instant(start + 100ms), 0.3F, holds}, Instant(start));
    int lost = 0;
    for (int i = 0; i < 10'000; ++i) {
      const Fate fate = carry(start + 30ms, Channel::kBeat);
      lost += fate.copies == 0 ? 1 : 0;
      ASSERT_TRUE(fate.copies == 0 || fate.delays[0] == (holds ? 72ms : 2ms));
    }
    EXPECT_NEAR(lost, 3000, 150);
    for (int i = 0; i < 100; ++i) ASSERT_EQ(carry(start + 100ms).delays[0], 2ms);
  }
}

TEST_F(Link, ABurstIsSplitOnlyWhereItsDatagramsFareDifferently) {
  link.set({.delay = 3ms});
  EXPECT_THAT(runs_of(10), ElementsAre(FieldsAre(10, 3ms)));
  link.set({.capacity_mbps = 160, .queue = 360us});
  EXPECT_THAT(runs_of(10), ElementsAre(FieldsAre(5, 250us), FieldsAre(3, 400us)));
  link.set({.impairment = {.duplicate = 1}});
  EXPECT_EQ(runs_of(3).size(), 6);
}

TEST_F(Link, TheMeterNotesWhatTheQueueCarriedAndDropped) {
  link.set({.capacity_mbps = 8, .queue = 19ms});
  LinkMeter meter({});
  meter.watch(7, 1, link);
  const Instant zero(1s);
  carry(500ms);
  meter.read(zero, zero);
  for (int i = 0; i < 25; ++i) carry(1095ms);
  for (int i = 0; i < 3; ++i) meter.read(zero + meter.next_reading(), zero);

  std::vector<std::vector<std::int64_t>> uses;
  meter.view().for_each<LinkUse>([&](const LinkUse& use) {
    uses.push_back({use.from / 1ms, use.to / 1ms, use.link, use.side, use.bytes, use.busy_us, use.dropped});
  });
  EXPECT_THAT(uses, ElementsAre(ElementsAre(0, 100, 7, 1, 20'000, 5'000, 5),
                                ElementsAre(100, 200, 7, 1, 0, 15'000, 0)));
}

}  // namespace
}  // namespace plantain
