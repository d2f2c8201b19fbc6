#include <gtest/gtest.h>

#include <set>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

std::vector<IpPrefix> advertised_to(const FakeNetwork::Router& router) {
  std::vector<IpPrefix> advertised;
  router.plane->for_each_advert([&](const Advert& advert) {
    for (const IpPrefix& prefix : advert.content().prefixes) advertised.push_back(prefix);
  });
  std::sort(advertised.begin(), advertised.end());
  return advertised;
}

TEST(Prefixes, LargeChangesOfPrefixesComeInSlicesAndNeverLoseOneThatStays) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.prefixes = numbered_prefixes(0, 30'000);
  net.start_all();
  net.run(2s);
  const auto misses_one = [&] { return owner_seen_by(net[1], 25'000) != RouterId{1}; };
  for (const std::uint32_t first : {20'000, 5'000, 10'000}) {
    net[0].settings.prefixes = numbered_prefixes(first, first + 40'000);
    net.apply_settings(0);
    net[0].plane->advance(net.now());
    EXPECT_LT(net[0].plane->next_wake(), net.now() + Timers{}.beat);
    EXPECT_EQ(net.run_until(misses_one, 35ms), 35ms);  // The next change comes before this one is done.
  }
  EXPECT_EQ(net.run_until(misses_one, 3s), 3s);
  EXPECT_TRUE(advertised_to(net[1]) == net[0].settings.prefixes.sorted());
}

TEST(Prefixes, ChangingOnePrefixRewritesOnePart) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.prefixes = numbered_prefixes(0, 5000);
  net.start_all();
  net[1].events.clear();
  net[0].settings.prefixes = numbered_prefixes(1, 5001);
  net.apply_settings(0);
  net.run(1s);
  const std::vector<AdvertStored> stored = net[1].seen<AdvertStored>();
  EXPECT_EQ(std::ranges::count_if(stored, [](const auto& each) { return each.key.part != kAggregatesPart; }),
            1);
  EXPECT_LE(stored.size(), 2U);
  EXPECT_EQ(owner_seen_by(net[1], 5000), RouterId{1});
  EXPECT_EQ(owner_seen_by(net[1], 0), RouterId::kNone);
}

TEST(Prefixes, ThoseConfiguredOrLearntAreAdvertisedOnceEach) {
  constexpr std::uint32_t kNumbers = 40'000;
  std::mt19937 random(1);
  const auto draw = [&] {
    const std::uint32_t first = random() % (kNumbers / 2);
    return numbered_prefixes(first, first + random() % (random() % 2 == 0 ? 5 : kNumbers / 2));
  };
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  std::set<IpPrefix> learnt;
  for (int round = 0; round < 8; ++round) {
    for (int change = 0; change < 6; ++change) {
      if (random() % 2 == 0) {
        net[0].settings.prefixes = draw();
        net.apply_settings(0);
      }
      const PrefixDelta delta{draw().sorted(), draw().sorted()};
      for (const IpPrefix& prefix : delta.removed) learnt.erase(prefix);
      learnt.insert(delta.added.begin(), delta.added.end());
      net[0].plane->learn_prefixes(delta);
      net.run(1ms * (random() % 12));
    }
    net.run(1s);
    std::set<IpPrefix> wanted = learnt;
    wanted.insert(net[0].settings.prefixes.sorted().begin(), net[0].settings.prefixes.sorted().end());
    ASSERT_TRUE(std::ranges::equal(advertised_to(net[1]), wanted));
    for (std::uint32_t number = 0; number < kNumbers; ++number) {
      ASSERT_EQ(owner_seen_by(net[1], number) == RouterId{1}, wanted.contains(numbered_prefix(number)));
    }
  }
}

TEST(Prefixes, OneChangeAmongAMillionIsQuickAndSoIsWithholdingThemAll) {
  constexpr std::uint32_t kLast = kMaxPrefixesPerRouter - 1;
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.prefixes = numbered_prefixes(0, kLast);
  net.start_all();
  net.run_until([&] { return owner_seen_by(net[1], kLast - 1) == RouterId{1}; }, 5s);
  const auto time_until = [&](std::uint32_t number, RouterId owner) {
    EXPECT_NE(owner_seen_by(net[1], number), owner);
    return net.run_until([&] { return owner_seen_by(net[1], number) == owner; }, 1s);
  };
  net[0].settings.prefixes = numbered_prefixes(0, kLast + 1);
  net.apply_settings(0);
  EXPECT_LT(time_until(kLast, RouterId{1}), 100ms);
  net[0].plane->learn_prefixes({.added = {numbered_prefix(kLast + 1)}});
  EXPECT_LT(time_until(kLast + 1, RouterId{1}), 100ms);
  net[0].plane->learn_prefixes({.removed = {numbered_prefix(kLast + 1)}});
  EXPECT_LT(time_until(kLast + 1, RouterId::kNone), 100ms);
  net[0].plane->withhold_prefixes(true);
  EXPECT_LT(time_until(kLast, RouterId::kNone), 5ms);
  net[0].plane->withhold_prefixes(false);
  EXPECT_LT(time_until(kLast, RouterId{1}), 5ms);
}

TEST(Prefixes, ReloadsWithoutAPauseDoNotStarveTheLastPrefix) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  const std::array sets{numbered_prefixes(0, 100'000), numbered_prefixes(50'000, 100'000)};
  for (int reload = 0; reload < 200; ++reload) {
    net[0].settings.prefixes = sets.at(reload % 2);
    net.apply_settings(0);
    net.run(5ms);
  }
  EXPECT_EQ(owner_seen_by(net[1], 99'999), RouterId{1});
}

TEST(Retirement, AlsoEmptiesWhatTheRouterSaidBeyondAPartitionAndObeysRuleR1) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[2].settings.prefixes = numbered_prefixes(0, 10);
  net.start_all();
  net.lose = [](const Flight& flight) { return flight.from == 0 || flight.to == 0; };
  net[2].settings.prefixes = numbered_prefixes(0, 30'000);
  net[2].settings.ports[0].cost = 20;
  net.apply_settings(2);
  net.run(2s);
  net[2].plane.reset();
  net[0].plane->retire(RouterId{3});
  net.run(2s);
  net.lose = [](const Flight&) { return false; };
  net.run(2s);
  const AdvertVersion tombstone = net[0].version_of(2);
  for (const std::size_t restarted : {0, 1}) {
    net.start(restarted);
    net.run(2s);
    EXPECT_EQ(net[0].plane->database_digest(), net[1].plane->database_digest());
    EXPECT_EQ(net[restarted].version_of(2), tombstone);
    EXPECT_TRUE(advertised_to(net[restarted]).empty());
    EXPECT_EQ(net[1].plane->installed_graph().shape->node_count(), 2U);
  }

  net.start(2);
  net.run(2s);
  EXPECT_EQ(advertised_to(net[0]).size(), 30'000U);
  EXPECT_EQ(owner_seen_by(net[0], 29'999), RouterId{3});
  for (const AdvertSent& sent : net[2].seen<AdvertSent>()) {
    EXPECT_TRUE(sent.key.origin != RouterId{3} || sent.version > tombstone);
  }
}

TEST(Retirement, ALivingRouterUndoesItWithNoAlarm) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[2].settings.prefixes = numbered_prefixes(0, 100'000);
  net.start_all();
  net[0].plane->retire(RouterId{3});
  net.run(2s);
  EXPECT_TRUE(net.databases_agree());
  EXPECT_TRUE(advertised_to(net[0]) == net[2].settings.prefixes.sorted());
  EXPECT_EQ(owner_seen_by(net[0], 99'999), RouterId{3});
  EXPECT_TRUE(net[2].seen<DuplicateId>().empty());
}

}  // namespace
}  // namespace plantain
