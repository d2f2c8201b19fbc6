// No router drops packets for good while it waits for an owner, or for a part of its prefixes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/numbered_prefixes.hpp"
#include "core/control/prefixes/prefix_keeper.hpp"
#include "core/wire/features.hpp"

namespace plantain {
namespace {

constexpr RouterId kCover{3};
constexpr RouterId kOwner{4};

// Router 0 looks on, 1 is the hub, 2 has a prefix that covers all, and 3 has address 0.
class BesideACover : public testing::Test {
 protected:
  BesideACover() {
    net[2].settings.prefixes = only("10.0.0.0/8");
    net[3].settings.prefixes = numbered_prefixes(0, 1);
    net.start_all();
  }

  void restart(std::size_t router) { net.start(router, {.reserved = net[router].reserved}); }
  void expect_rest_with(RouterId owner, std::uint32_t address) {
    net.run(2s);
    EXPECT_EQ(owner_seen_by(net[0], address), owner);
    EXPECT_TRUE(net[0].plane->is_idle());
  }
  void expect_no_leak(Duration span = 4s) {
    EXPECT_EQ(net.run_until([&] { return owner_seen_by(net[0], 0) == kCover; }, span), span);
    expect_rest_with(kOwner, 0);
  }
  void expect_half_a_link_to_be_given_up() {
    expect_rest_with(kCover, 0);
    ASSERT_EQ(net[1].status(3), LinkStatus::kUp);
    ASSERT_EQ(net[3].status(1), LinkStatus::kSyncing);
    restart(0);
    expect_rest_with(kCover, 0);
  }

  FakeNetwork net{4, {{0, 1}, {1, 2}, {1, 3}}};
};

TEST_F(BesideACover, RoutesThatGoBeforeTheyAreAdvertisedLeaveNothingToWaitFor) {
  net[3].plane->learn_prefixes({.added = only("0.0.0.0/0").sorted()});
  net.run(10ms);
  net[3].plane->learn_prefixes({.added = numbered_prefixes(1, 500).sorted()});
  net.run(20ms);
  net[3].plane->learn_prefixes({.removed = numbered_prefixes(1, 500).sorted()});
  net.run(1s);
  restart(0);
  net.run(500ms);
  EXPECT_EQ(owner_seen_by(net[0], 1), kCover);
  expect_rest_with(kOwner, 0);
}

TEST_F(BesideACover, AnOwnerWhoseLinkReturnsAtOnlyOneEndIsGivenUp) {
  net[3].hears_verdicts = false;
  net[3].settings.ports[0].mtu = 1400;
  net.apply_settings(3);
  expect_half_a_link_to_be_given_up();
}

TEST_F(BesideACover, SoIsOneThatRestartsBehindSuchALink) {
  net[3].hears_verdicts = false;
  restart(3);
  expect_half_a_link_to_be_given_up();
}

TEST_F(BesideACover, AStoppedOwnerIsAwaitedWhileItReturnsOverALongLink) {
  net.delay = 300ms;
  net.run(10s);
  net[3].plane->leave(net.now());
  restart(3);
  expect_no_leak();
}

TEST_F(BesideACover, ARouterThatHasJustStartedAwaitsAStoppedOwnerToo) {
  net[3].plane->leave(net.now());
  net[3].paused = true;
  restart(0);
  ASSERT_EQ(net.run_until([&] { return owner_seen_by(net[0], 0) == kCover; }, 400ms), 400ms);
  net[3].paused = false;
  restart(3);
  expect_no_leak();
}

TEST_F(BesideACover, AnOwnerIsAwaitedForAsLongAsItSyncs) {
  net.lose = [this, end = net.now() + 15s](const Flight& flight) {
    return net.now() < end && flight.to == 3 && !adverts_in(flight).empty();
  };
  restart(3);
  expect_no_leak(20s);
}

TEST_F(BesideACover, AFailedOwnerIsNotAwaitedBecauseItsPrefixesWereDrained) {
  net[3].settings.prefixes_drained = true;
  net.apply_settings(3);
  net.run(1s);
  net[1].plane->set_carrier(PortNumber{3}, false, net.now());
  net.run(100ms);
  EXPECT_EQ(owner_seen_by(net[0], 0), kCover);
}

// A line, from the owner of a prefix that covers all to the owner of address 0. One of its links is long.
class LineToAnOwner {
 public:
  static constexpr std::size_t kLast = 4;

  LineToAnOwner(std::size_t long_link, Duration delay) {
    net.rewrite = [long_link, delay](Flight& flight) {
      if (std::min(flight.from, flight.to) == long_link) flight.due += delay;
    };
    net[0].settings.prefixes = only("10.0.0.0/8");
    net[kLast].settings.prefixes = numbered_prefixes(0, 1);
    net.start_all();
    net.run(6s);
  }

  void restart(std::size_t router, bool says_goodbye) {
    if (says_goodbye) net[router].plane->leave(net.now());
    net.start(router, {.reserved = net[router].reserved});
  }
  // Of those between the ends.
  std::size_t routers_that_choose(std::size_t owner) {
    std::size_t count = 0;
    for (std::size_t router = 1; router < kLast; ++router)
      count += owner_seen_by(net[router], 0) == net[owner].settings.id;
    return count;
  }

  FakeNetwork net{kLast + 1, {{0, 1}, {1, 2}, {2, 3}, {3, 4}}};
};

TEST(RestartOnTheWay, LeavesNothingToAShorterPrefixWhileALongLinkReturns) {
  for (const Duration delay : {60ms, 150ms, 299ms}) {
    for (std::size_t long_link = 1; long_link < LineToAnOwner::kLast; ++long_link) {
      for (std::size_t router = 1; router < LineToAnOwner::kLast; ++router) {
        for (const bool says_goodbye : {false, true}) {
          SCOPED_TRACE(testing::Message() << "router " << router << ", link " << long_link << " of "
                                          << delay / 1ms << " ms, goodbye " << says_goodbye);
          LineToAnOwner line(long_link, delay);
          line.restart(router, says_goodbye);
          EXPECT_EQ(line.net.run_until([&] { return line.routers_that_choose(0) > 0; }, 4s) / 1ms, 4000);
          line.net.run(2s);
          EXPECT_EQ(line.routers_that_choose(LineToAnOwner::kLast), 3);
        }
      }
    }
  }
}

TEST(RestartOnTheWay, NorDoesThatOfSeveralNeighboursAtOnce) {
  for (const Duration delay : {20ms, 150ms, 299ms}) {
    for (const auto& [last, long_link] : {std::pair{2U, 2U}, {3U, 2U}, {3U, 3U}}) {
      LineToAnOwner line(long_link, delay);
      for (std::size_t router = 1; router <= last; ++router) line.restart(router, false);
      EXPECT_EQ(line.net.run_until([&] { return line.routers_that_choose(0) > 0; }, 4s) / 1ms, 4000)
          << "up to router " << last << ", link " << long_link << " of " << delay / 1ms << " ms";
      EXPECT_EQ(line.routers_that_choose(LineToAnOwner::kLast), 3);
    }
  }
}

TEST(RestartOnTheWay, DoesNotHideThatTheOwnerHasDiedMeanwhile) {
  for (const bool says_goodbye : {false, true}) {
    LineToAnOwner line(3, 299ms);
    line.net[LineToAnOwner::kLast].paused = true;
    line.restart(3, says_goodbye);
    line.net.run(1500ms);
    EXPECT_EQ(line.routers_that_choose(0), 3);
  }
}

TEST(RestartOnTheWay, GivesUpALongLinkThatDropsDataWithinTwoSeconds) {
  for (const Duration delay : {1ms, 100ms, 200ms, 299ms}) {
    for (const bool says_goodbye : {false, true}) {
      LineToAnOwner line(3, delay);
      line.net.lose = [](const Flight& flight) {
        return flight.channel == Channel::kData && std::min(flight.from, flight.to) == 3;
      };
      line.restart(3, says_goodbye);
      line.net.run(2s);
      EXPECT_EQ(line.routers_that_choose(0), 3) << delay / 1ms << " ms, goodbye " << says_goodbye;
    }
  }
}

TEST_F(BesideACover, AnOwnerWhoseDataPassesLateIsAwaitedForAsLongAsItSyncs) {
  net.lose = [this, start = net.now()](const Flight& flight) {
    if (flight.channel == Channel::kData) return flight.to == 3 && net.now() < start + 950ms;
    return net.now() < start + 3s && flight.to == 3 && !adverts_in(flight).empty();
  };
  restart(3);
  expect_no_leak(5s);
}

// The same routers, by their advertisements alone.
class AnOwnersAdvertisements : public testing::Test {
 protected:
  AnOwnersAdvertisements() {
    hear({RouterId{1}, 0}, {});
    hear({kCover, 0}, {.links = {{PortNumber{1}, {kOwner, PortNumber{1}}, 1}}}, true);
    hear({kCover, kLinkParts}, {.prefixes = only("10.0.0.0/8").sorted()});
  }

  void hear(AdvertKey key, AdvertContent content, bool has_prefixes = false) {
    content.has_prefixes = has_prefixes;
    database_.store(Advert(key, Sequence{++sequence_}, content));
    keeper.read(key, now_);
  }
  // The owner's parts so far add up.
  void hear_address(std::uint16_t number) {
    AdvertContent content{.prefixes = {numbered_prefix(number)}};
    Generation{checksum_ += checksum_of(numbered_prefix(number))}.put_in(content);
    hear({kOwner, static_cast<std::uint16_t>(kLinkParts + number)}, content);
  }
  void hear_first_part(std::uint8_t item, std::uint16_t value) {
    AdvertContent content;
    Bytes bytes;
    append(bytes, value);
    content.set_item(item, bytes);
    set_features(content, kFeatures);
    hear({kOwner, 0}, content, true);
  }
  RouterId egress_after(Duration span, bool reaches_owner = true) {
    const DefaultRoute way{.port = PortNumber{1}, .distance = 1};
    const auto routes =
        std::make_shared<RouteTable>(RouteTable{{}, {}, {}, way, reaches_owner ? way : DefaultRoute{}});
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) keeper.advance(routes, {}, now_);
    return keeper.table()->egress_for(numbered_prefix(9).address, *routes);
  }

 private:
  Instant now_{1h};
  Lsdb database_;
  std::uint64_t sequence_ = 0;
  std::uint64_t checksum_ = 0;

 protected:
  PrefixKeeper keeper{RouterId{1}, database_};
};

TEST_F(AnOwnersAdvertisements, APartThatIsSureToExistIsAwaitedUntilItComes) {
  hear_first_part(AdvertItem::kLastPrefixPart, kLinkParts + 9);
  hear_address(0);
  EXPECT_EQ(egress_after(5s), RouterId::kNone);
  hear_address(9);
  EXPECT_EQ(egress_after(10ms), kOwner);
}

TEST_F(AnOwnersAdvertisements, OneThatSaysForGoodThatItIsRestartingIsGivenUp) {
  hear_first_part(AdvertItem::kRestarting, raw(kOwner));
  hear_address(9);
  EXPECT_EQ(egress_after(5s, false), RouterId::kNone);
  EXPECT_EQ(egress_after(115100ms, false), kCover);
  EXPECT_TRUE(keeper.is_idle());
}

// Each neighbour's withdrawal alone cuts nobody off.
TEST(LongRing, ADeadRouterYieldsItsPrefixEverywhereWithinTwoSeconds) {
  constexpr std::size_t kRouters = 150;
  std::vector<std::pair<std::size_t, std::size_t>> ring;
  ring.reserve(kRouters);
  for (std::size_t router = 0; router < kRouters; ++router)
    ring.emplace_back(router, (router + 1) % kRouters);
  FakeNetwork net(kRouters, ring);
  net[raw(kCover) - 1].settings.prefixes = only("10.0.0.0/8");
  net[0].settings.prefixes = numbered_prefixes(0, 1);
  net.start_all();
  net.run(4s);
  ASSERT_EQ(owner_seen_by(net[1], 0), RouterId{1});
  std::vector<Flight> quiet;  // Read only at the next beat.
  net.lose = [&](const Flight& flight) {
    const bool is_quiet = flight.channel == Channel::kBeat && !adverts_in(flight).empty();
    if (is_quiet) quiet.push_back(flight);
    return is_quiet;
  };
  net[0].paused = true;
  for (int beat = 0; beat < 40; ++beat) {
    net.run(50ms);
    for (const Flight& flight : std::exchange(quiet, {})) net[flight.to].inbox.push_back(flight);
  }
  for (std::size_t router = 1; router < kRouters; ++router) ASSERT_EQ(owner_seen_by(net[router], 0), kCover);
}

TEST(Restart, GivesUpAHalfUpNeighborWithinTwoSeconds) {
  FakeNetwork net(4, {{0, 1}, {0, 2}, {2, 3}});
  net[1].settings.prefixes = only("10.0.0.0/24");
  net[2].settings.prefixes = only("0.0.0.0/0");
  net[1].hears_verdicts = net[3].hears_verdicts = false;
  net.start_all();
  net.run(5s);
  ASSERT_EQ(owner_seen_by(net[0], 1), RouterId{3});
  net.start(0, {.reserved = net[0].reserved});
  Duration last_refusal{};
  for (Duration time = 1ms; time < 4s; time += 1ms) {
    net.run(1ms);
    if (owner_seen_by(net[0], 1) != RouterId{3}) last_refusal = time;
  }
  EXPECT_LT(last_refusal, 2s);
}

}  // namespace
}  // namespace plantain
