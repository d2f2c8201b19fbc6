#include <gtest/gtest.h>

#include <set>

#include "control/fake_network.hpp"
#include "control/numbered_prefixes.hpp"
#include "core/linkstate/secure_channel.hpp"

namespace plantain {
namespace {

constexpr auto kToday = std::chrono::duration_cast<std::chrono::microseconds>(24h * 365 * 57);

TEST(Restart, WithNoDiskAndNoClockSendsNothingOlderThanNeighborsHold) {
  FakeNetwork net(3, {{0, 1}, {0, 2}, {1, 2}});
  for (const std::size_t i : {0, 1, 2}) net.start(i, {.since_unix_epoch = kToday});
  net.run(1s);
  const AdvertVersion held = net[1].version_of(0);
  net.start(0);
  net.run(1s);
  ASSERT_FALSE(net[0].seen<AdvertSent>().empty());
  for (const AdvertSent& sent : net[0].seen<AdvertSent>()) {
    if (sent.key.origin == RouterId{1}) {
      EXPECT_GT(sent.version, held);
    }
  }
  EXPECT_TRUE(net.databases_agree());
  EXPECT_FALSE(net[0].plane->has_duplicate_id(net.now()));
}

TEST(Restart, ALinkThatReconnectsARouterDoesNotWaitBehindOtherGoodNews) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net.start_all();
  net[2].paused = true;
  net.start(1, {.reserved = net[1].reserved});
  net.run_until([&] { return net[1].route_to(0) != 0 && net[0].route_to(2) == 0; }, 1s);
  net[2].paused = false;
  net.run_until([&] { return net[1].status(2) == LinkStatus::kUp; }, 1s);
  EXPECT_LE(net.run_until([&] { return net[0].route_to(2) != 0; }, 1s), 5ms);
}

// Each link changes the shape of its graph, which a cold start of this many routers would space out.
TEST(Restart, AReturningRouterUsesEachOfItsLinksAsSoonAsItIsUp) {
  constexpr std::size_t kRouters = 400;
  constexpr std::size_t kLateNeighbors = 10;
  std::vector<std::pair<std::size_t, std::size_t>> links;
  for (std::size_t i = 1; i < kRouters; ++i)
    links.emplace_back(i <= kLateNeighbors + 1 ? 0 : kLateNeighbors + 1 + (i - kLateNeighbors - 2) / 20, i);
  FakeNetwork net(kRouters, links);
  net.start_all();
  for (std::size_t late = 1; late <= kLateNeighbors; ++late) net[late].paused = true;
  net.start(0, {.reserved = net[0].reserved});
  net[0].paused = true;  // A slow start makes it patient.
  net.run(30ms);
  net[0].paused = false;
  EXPECT_LE(net.run_until([&] { return net[0].route_to(kRouters - 1) != 0; }, 1s), 15ms);
  for (std::size_t late = 1; late <= kLateNeighbors; ++late) {
    net[late].paused = false;
    net.run_until([&] { return net[0].status(late) == LinkStatus::kUp; }, 1s);
    EXPECT_LE(net.run_until([&] { return net[0].route_to(late) != 0; }, 1s), 3ms) << late;
  }
}

TEST(Restart, BehindALongLinkThatLosesAFifthIsOverWithinTwoSeconds) {
  for (const Duration delay : {60ms, 150ms, 280ms}) {
    FakeNetwork net(2, {{0, 1}});
    net.delay = delay;
    net.start_all();
    net.lose = [&](const Flight&) { return net.chance(0.2); };
    int late = 0;
    for (int restart = 0; restart < 100; ++restart) {
      net.run(2s);
      const AdvertVersion before = net[1].version_of(0);
      net.start(0, {.reserved = net[0].reserved});
      const auto is_back = [&] {
        return net[1].version_of(0) > before && net[1].route_to(0) != 0 && net[0].route_to(1) != 0;
      };
      late += net.run_until(is_back, 2s) == 2s;
    }
    EXPECT_LE(late, 1) << delay / 1ms;
  }
}

TEST(Restart, SpareSummariesDoNotFetchTheTableAgain) {
  FakeNetwork net(2, {{0, 1}});
  net.delay = 150ms;
  net[1].settings.prefixes = numbered_prefixes(0, 10'000);
  net.start_all();
  net.run(1s);
  EXPECT_TRUE(net.databases_agree());
  constexpr std::uint64_t kTableBytes = 66'000;
  EXPECT_LT(net[1].plane->ports()[0].counters.bytes_sent, 2 * kTableBytes);
}

TEST(Restart, AbsurdHintsDoNotExhaustTheSequence) {
  FakeNetwork net(2, {{0, 1}});
  net.start(1);
  for (const std::uint64_t stored : {UINT64_MAX, std::uint64_t{1} << 63, UINT64_MAX - 1, std::uint64_t{0}}) {
    const AdvertVersion before = net[1].version_of(0);
    net.start(0, {Sequence{stored}, std::chrono::microseconds::max()});
    net.run(1s);
    EXPECT_GT(net[1].version_of(0), before);
    EXPECT_EQ(net[1].route_to(0), 1);
  }
}

TEST(Restart, PrefixesOfAnEarlierLifeAreWithdrawn) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.prefixes = numbered_prefixes(0, 500);
  net.start_all();
  EXPECT_EQ(owner_seen_by(net[1], 499), RouterId{1});
  net[0].settings.prefixes = numbered_prefixes(0, 1);
  net.start(0);
  net.run(1s);
  EXPECT_EQ(owner_seen_by(net[1], 0), RouterId{1});
  EXPECT_EQ(owner_seen_by(net[1], 499), RouterId::kNone);
}

// Of a thousand parts, each of which takes 16 bytes in a summary and 21 when it is sent.
TEST(Restart, PrefixesThatWereWithdrawnInAnyOrderCostNextToNothing) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net.start_all();
  std::vector<IpPrefix> leaked = numbered_prefixes(0, 56'000).sorted();
  net[2].plane->learn_prefixes({.added = leaked});
  net.run(1s);
  const IpPrefix kept = numbered_prefix(30'000);
  std::erase(leaked, kept);
  std::ranges::shuffle(leaked, std::mt19937(1));
  while (!leaked.empty()) {
    const auto last = std::span(leaked).last(std::min<std::size_t>(leaked.size(), 1000));
    net[2].plane->learn_prefixes({.removed = {last.begin(), last.end()}});
    leaked.resize(leaked.size() - last.size());
    net.run(60ms);
  }
  net.run(1500ms);
  const auto bytes_sent = [&] { return net[1].plane->ports()[0].counters.bytes_sent; };
  const auto expect_a_cheap_restart = [&](RouterId owner) {
    const std::uint64_t before = bytes_sent();
    net.start(0);
    net.run(300ms);
    EXPECT_LT(bytes_sent() - before, 5000U);
    EXPECT_EQ(net[0].plane->database_digest(), net[1].plane->database_digest());
    EXPECT_EQ(owner_seen_by(net[0], 30'000), owner);
  };
  expect_a_cheap_restart(RouterId{3});

  net[2].settings.prefixes = {kept};
  net.start(2);
  net.run(2s);
  expect_a_cheap_restart(RouterId{3});

  net[2].plane.reset();
  net[1].plane->retire(RouterId{3});
  net.run(1s);
  expect_a_cheap_restart(RouterId::kNone);
}

// Router 0 is cut off while they are withdrawn, and router 1 hears from it first.
TEST(Restart, PassesOnNoPrefixesThatItsNeighborKnowsToBeWithdrawn) {
  FakeNetwork net(4, {{0, 1}, {1, 2}, {2, 3}});
  net[3].settings.prefixes = numbered_prefixes(0, 30'000);
  net.start_all();
  net[1].plane.reset();
  net[3].settings.prefixes = {};
  net.apply_settings(3);
  net.run(2s);
  net.lose = [](const Flight& flight) { return flight.from == 2 && flight.to == 1; };
  net.start(1);
  net.run(500ms);
  ASSERT_LT(net[1].version_of(3, 300), net[2].version_of(3, 300));
  net.lose = [&](const Flight&) { return net.chance(0.2); };
  EXPECT_LT(net.run_until([&] { return net.databases_agree(); }, 5s), 5s);
  for (const AdvertSent& sent : net[1].seen<AdvertSent>())
    EXPECT_FALSE(sent.port == PortNumber{2} && sent.key.holds_prefixes());
}

TEST(Restart, TwinsRaiseAnAlarmButNoStorm) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[2].settings.id = net[0].settings.id;
  net.start_all();
  net[1].events.clear();
  net.run(10s);
  EXPECT_TRUE(net[0].plane->has_duplicate_id(net.now()));
  EXPECT_TRUE(net[2].plane->has_duplicate_id(net.now()));
  EXPECT_LE(net[1].seen<AdvertStored>().size(), 25U);
  net[2].plane.reset();
  net.run(2s);
  EXPECT_EQ(net[1].route_to(0), 1);
}

TEST(Flooding, LargeDatabaseCrossesABadLink) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[0].settings.prefixes = numbered_prefixes(0, 100'000);
  net.lose = [&](const Flight&) { return net.chance(0.2); };
  net.start_all();
  EXPECT_LT(net.run_until([&] { return owner_seen_by(net[2], 99'999) == RouterId{1}; }, 20s), 20s);
  EXPECT_LT(net.run_until([&] { return net.databases_agree(); }, 20s), 20s);
}

TEST(Flooding, RestartedRouterGetsAMillionPrefixesOverALongLinkInTimeForRecovery) {
  FakeNetwork net(2, {{0, 1}});
  net.delay = 11ms;
  net[0].settings.prefixes = numbered_prefixes(0, kMaxPrefixesPerRouter);
  net.start(0);
  net.run(1s);
  net.start(1);
  EXPECT_LT(net.run_until([&] { return net[1].route_to(0) == 1; }, 10s), 1s);
  EXPECT_EQ(net[0].plane->ports()[0].counters.retransmissions, 0U);
}

std::uint64_t retransmissions(FakeNetwork::Router& router) {
  return router.plane->ports()[0].counters.retransmissions;
}

TEST(Flooding, ALateNeighborIsNotSentEverythingAgain) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[1].paused = true;
  net[0].settings.ports[0].cost = 20;
  net.apply_settings(0);
  net.run(700ms);
  net[1].paused = false;
  net.run(200ms);
  EXPECT_TRUE(net.databases_agree());
  EXPECT_EQ(retransmissions(net[0]), 0U);
}

TEST(Flooding, LostNewsIsSentAgainThoughNoBeatArrives) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net.lose = [](const Flight& flight) { return flight.from == 0 && flight.channel == Channel::kControl; };
  net[0].settings.ports[0].cost = 20;
  net.apply_settings(0);
  net.run(20ms);
  ASSERT_FALSE(net.databases_agree());
  net.lose = [](const Flight& flight) { return flight.from == 1 && flight.channel == Channel::kBeat; };
  EXPECT_LT(net.run_until([&] { return net.databases_agree(); }, 3s), 1500ms);
}

TEST(Flooding, OnlyLinkSyncsThoughItDropsLargeDatagrams) {
  FakeNetwork net(40, [] {
    std::vector<std::pair<std::size_t, std::size_t>> chain;
    for (std::size_t i = 1; i < 40; ++i) chain.emplace_back(i - 1, i);
    return chain;
  }());
  net.lose = [](const Flight& flight) { return flight.to == 0 && flight.bytes.size() > 600; };
  net.start_all();
  net.start(0);
  EXPECT_LT(net.run_until([&] { return net[0].route_to(39) == 1; }, 2s), 2s);
}

// Promise 5 gives its newest advertisement half a second, also where a neighbour comes within reach long
// after the restart. Here that one withdraws a suspect link, which changes no route, and goes round a ring.
TEST(Restart, NewsThatChangesNoRouteIsPromptWheneverANeighborComesWithinReach) {
  constexpr std::size_t kRouters = 16;
  std::vector<std::pair<std::size_t, std::size_t>> wiring{{0, kRouters - 1}};  // Twice.
  for (std::size_t router = 0; router < kRouters; ++router)
    wiring.emplace_back(router, (router + 1) % kRouters);
  for (const Duration out_of_reach : {0s, 5s}) {
    for (const bool has_disk : {true, false}) {
      FakeNetwork net(kRouters, wiring);
      net.start_all();
      net.run(5s);
      std::set<std::pair<std::size_t, int>> cut{{0, 2}, {1, 1}, {1, 2}, {2, 1}};
      net.lose = [&](const Flight& flight) { return cut.contains({flight.from, raw(flight.port)}); };
      net.start(0, {.reserved = has_disk ? net[0].reserved : Sequence{}});
      net.run(out_of_reach);
      cut = {{0, 2}, {1, 1}};
      net.run(500ms);
      cut.insert({{0, 1}, {kRouters - 1, 1}});
      ASSERT_LT(net.run_until([&] { return net[0].status(1) == LinkStatus::kSuspect; }, 2s), 2s);
      ASSERT_LT(net.run_until([&] { return net[0].status(1) != LinkStatus::kSuspect; }, 2s), 2s);
      net.run(20ms);
      EXPECT_LT(net.run_until([&] { return net[1].version_of(0) == net[0].version_of(0); }, 5s), 500ms)
          << out_of_reach / 1s << " s, disk " << has_disk;
    }
  }
}

}  // namespace
}  // namespace plantain
