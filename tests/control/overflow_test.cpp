// A router with no room for the network's prefixes goes on, and nobody sends their packets to another owner.
#include <gmock/gmock.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

using testing::AnyOf;

constexpr std::uint32_t kMany = 40'000;
constexpr std::uint32_t kElsewhere = 1 << 20;
constexpr RouterId kOwner{1};
constexpr RouterId kCover{4};

// Router 0 owns the prefixes, 1 has no room, 2 and 3 have a way round it, and 4 has none. 3 covers all.
class ShortOfMemory : public testing::Test {
 protected:
  ShortOfMemory() {
    net[0].settings.prefixes = numbered_prefixes(0, 1);
    net[1].has_room = false;
    net[3].settings.prefixes = only("10.0.0.0/8");
    net.start_all();
    net.run(2s);
    give(0, numbered_prefixes(0, kMany));
    net.run(4s);
  }

  void give(std::size_t router, PrefixSet prefixes) {
    net[router].settings.prefixes = std::move(prefixes);
    net.apply_settings(router);
  }
  void expect_no_wrong_exit(Duration span) {
    const auto is_wrong = [&] {
      for (std::uint32_t address = 0; address < kMany; address += 999) {
        for (const std::size_t router : {1, 2, 4}) {
          if (owner_seen_by(net[router], address) == kCover) return true;
        }
      }
      return false;
    };
    EXPECT_EQ(net.run_until(is_wrong, span), span);
  }
  void expect_rest_with(RouterId owner) {
    net.run(5s);
    EXPECT_TRUE(net.databases_agree());
    for (const std::size_t router : {1, 2, 4}) {
      EXPECT_TRUE(net[router].plane->is_idle());
      EXPECT_EQ(owner_seen_by(net[router], kMany - 1), owner);
    }
  }

  FakeNetwork net{5, {{0, 1}, {1, 2}, {2, 3}, {3, 0}, {1, 4}}};
};

TEST_F(ShortOfMemory, ItServesWhatItCanAndLeavesOnlyTheNeighbourThatDependsOnIt) {
  expect_no_wrong_exit(5s);
  EXPECT_FALSE(net[1].plane->is_idle());
  EXPECT_EQ(owner_seen_by(net[1], 0), kOwner);
  EXPECT_THAT(owner_seen_by(net[1], kMany - 1), AnyOf(kOwner, RouterId::kNone));
  EXPECT_EQ(owner_seen_by(net[1], kElsewhere), kCover);
  EXPECT_EQ(net[1].route_to(0), 1);
  EXPECT_EQ(net[1].route_to(2), 2);
  EXPECT_EQ(net[1].route_to(4), 0);

  give(2, numbered_prefixes(kElsewhere, kElsewhere + 1));
  net.run(1s);
  EXPECT_EQ(owner_seen_by(net[1], kElsewhere), RouterId{3});
}

TEST_F(ShortOfMemory, ItCatchesUpOnceItHasRoom) {
  net[1].has_room = true;
  expect_rest_with(kOwner);
}

TEST_F(ShortOfMemory, ItCatchesUpOnceTheTableShrinks) {
  give(0, numbered_prefixes(100, 1000));
  expect_rest_with(kCover);
}

TEST_F(ShortOfMemory, ItRestartsAmidTheTableAndCatchesUpLater) {
  net.start(1, {.reserved = net[1].reserved});
  net.run(4s);
  expect_no_wrong_exit(3s);
  EXPECT_EQ(owner_seen_by(net[1], kElsewhere), kCover);
  net[1].has_room = true;
  expect_rest_with(kOwner);
}

TEST_F(ShortOfMemory, ANeighbourThatLosesItsWayRoundIsLeftOnceItMissesAChange) {
  net.lose = [](const Flight& flight) { return flight.from + flight.to == 3 && flight.from % 3 == 0; };
  net.run(5s);
  EXPECT_EQ(net[1].route_to(2), 2);
  give(0, numbered_prefixes(0, kMany + 100));
  net.run(1500ms);
  EXPECT_EQ(net[1].route_to(2), 0);
  EXPECT_EQ(net[1].route_to(0), 1);
}

TEST_F(ShortOfMemory, ItKeepsItsSoundLinksOnceItHasRoomThoughANeighbourHasNone) {
  net[2].has_room = false;
  give(0, numbered_prefixes(0, 3 * kMany));
  net.run(5s);
  net[1].has_room = true;
  net.run(5s);
  EXPECT_EQ(net.run_until([&] { return net[1].route_to(0) != 1 || net[1].route_to(4) != 3; }, 5s), 5s);
  EXPECT_EQ(owner_seen_by(net[4], 3 * kMany - 1), kOwner);
}

TEST_F(ShortOfMemory, ItKeepsItsSoundLinksWhileTheTableKeepsChanging) {
  const auto has_cut_one = [&] { return net[1].route_to(0) != 1 || net[1].route_to(2) != 2; };
  for (std::uint32_t more = 1; more < 60; ++more) {
    net[1].has_room = more > 30;
    give(0, numbered_prefixes(0, kMany + more));
    ASSERT_EQ(net.run_until(has_cut_one, 200ms), 200ms) << more;
  }
  EXPECT_EQ(net[1].route_to(4), 3);
}

TEST_F(ShortOfMemory, ItCutsNoSoundLinkAsItCatchesUp) {
  const auto has_cut_one = [&] { return net[1].route_to(0) != 1 || net[1].route_to(2) != 2; };
  for (std::uint32_t round = 0; round < 8; ++round) {
    net[1].has_room = false;
    give(0, numbered_prefixes(0, (2 + round) * kMany));
    net.run(3s + round * 250ms);
    net[1].has_room = true;
    EXPECT_EQ(net.run_until(has_cut_one, 4s), 4s) << round;
  }
}

TEST_F(ShortOfMemory, ANeighbourThatRestartsTakesNoWrongExit) {
  for (const std::size_t router : {2, 4}) {
    net.start(router, {.reserved = net[router].reserved});
    expect_no_wrong_exit(6s);
    EXPECT_EQ(net[1].route_to(2), 2);
  }
}

TEST_F(ShortOfMemory, RoomThatItOnceHadIsNotTakenForGranted) {
  net[1].has_room = true;
  give(0, numbered_prefixes(0, 4 * kMany));
  net.run(5s);
  give(0, numbered_prefixes(0, 1));
  net.run(5s);
  net[1].has_room = false;
  give(0, numbered_prefixes(0, 3 * kMany));
  net.run(5s);
  EXPECT_FALSE(net.databases_agree());
}

TEST_F(ShortOfMemory, ThoseBehindItLeaveAShorterPrefixWithinASecond) {
  for (Duration phase = 0ms; phase < 500ms; phase += 110ms) {
    net[1].has_room = true;
    give(0, numbered_prefixes(0, 1));
    net.run(5s + phase);
    net[1].has_room = false;
    give(0, numbered_prefixes(0, 4 * kMany));
    const auto until_it_leaves_the_cover = [&](std::size_t router) {
      return net.run_until([&] { return owner_seen_by(net[router], 4 * kMany - 1) != kCover; }, 10s) / 1ms;
    };
    until_it_leaves_the_cover(1);
    EXPECT_LT(until_it_leaves_the_cover(4), 1000);
    EXPECT_EQ(net.run_until([&] { return net[1].route_to(0) != 1 || net[1].route_to(2) != 2; }, 3s), 3s);
  }
}

}  // namespace
}  // namespace plantain
