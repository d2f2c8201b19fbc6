// Rule T11.
#include "core/forward/prefix_routes.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "core/forward/steady_routes.hpp"
#include "core/routing/graph.hpp"

namespace plantain {
namespace {

using Route = PrefixRoutes::Route;

IpPrefix net(std::string_view text) { return IpPrefix::parse(text).value(); }

struct HostRoutes : testing::Test {
  void follow(PrefixRoutes& follower) const {
    ForwardingTable table{.self = RouterId{1}};
    table.routes = std::make_shared<RouteTable>(routes);
    table.prefixes = std::make_shared<PrefixTable>(prefixes);
    follower.follow(table);
  }

  static void apply(PrefixRoutes& follower, std::size_t most, std::map<IpPrefix, Route>& table) {
    for (const IpPrefix& prefix : follower.take_changed(most)) {
      const std::optional<Route> route = follower.route_for(prefix);
      route ? void(table[prefix] = *route) : void(table.erase(prefix));
    }
  }

  std::optional<Route> route(std::string_view text) {
    follow(kept);
    apply(kept, SIZE_MAX, installed);
    return installed.contains(net(text)) ? std::optional(installed[net(text)]) : std::nullopt;
  }

  void add(std::string_view text, int owner, PrefixGroup group = {}) {
    prefixes = prefixes.changed(std::array{OwnedPrefix{net(text), RouterId(owner), group}}, {});
  }

  void reach(int router, Cost distance) { routes[router] = {.port = PortNumber{1}, .distance = distance}; }

  PrefixTable prefixes{{}, RouterId{1}};
  RouteTable routes = RouteTable(6);
  PrefixRoutes kept;
  std::map<IpPrefix, Route> installed;
};

TEST_F(HostRoutes, TheMetricIsTheCostToTheBestOwner) {
  for (const int owner : {2, 3}) add("10.0.0.9/32", owner);
  EXPECT_EQ(route("10.0.0.9/32"), std::nullopt);
  reach(2, kSuspectPenalty + 5);
  EXPECT_EQ(route("10.0.0.9/32"), (Route{5, RouterId{2}, true}));
  reach(3, kDrainedPenalty + 30);
  EXPECT_EQ(route("10.0.0.9/32").value().metric, 4'000'030U);
  reach(2, 50);
  EXPECT_EQ(route("10.0.0.9/32").value().metric, 50U);
  reach(2, 20'000'000);
  EXPECT_LT(route("10.0.0.9/32").value().metric, 1U << 24);
  add("10.0.0.9/32", 1);
  EXPECT_EQ(route("10.0.0.9/32"), std::nullopt);
}

TEST_F(HostRoutes, ALoopbackDoesNotWaitBehindLearntRoutes) {
  reach(2, 1);
  add("10.9.9.9/32", 2);
  ASSERT_TRUE(route("10.9.9.9/32"));
  for (int i = 0; i < 200; ++i) add("10.0." + std::to_string(i) + ".0/24", 2, PrefixGroup::kLearnt);
  routes[2] = {};
  follow(kept);
  EXPECT_THAT(kept.take_changed(1), testing::ElementsAre(net("10.9.9.9/32")));
}

TEST_F(HostRoutes, AnExpectedOwnersPrefixIsAwaitedUnlessAnotherHasIt) {
  add("10.0.0.0/8", 2);
  EXPECT_EQ(route("10.0.0.0/8"), std::nullopt);
  PrefixOwners owners;
  owners.set_standing(RouterId{2}, {.is_expected = true});
  prefixes = prefixes.with_owners(owners);
  EXPECT_EQ(route("10.0.0.0/8"), (Route{4'000'000, RouterId::kNone, true}));
  add("10.0.0.0/8", 3);
  reach(3, 7);
  EXPECT_EQ(route("10.0.0.0/8"), (Route{7, RouterId{3}}));
}

TEST_F(HostRoutes, WhatABorderHasLearntComesBehindBgpsRoutes) {
  PrefixOwners owners;
  owners.borders = {RouterId{2}};
  prefixes = prefixes.with_owners(owners);
  for (const int owner : {2, 3}) reach(owner, 10);
  add("10.1.0.0/16", 2, PrefixGroup::kLearnt);
  add("10.2.0.0/16", 2);
  add("10.3.0.0/16", 3, PrefixGroup::kLearnt);
  EXPECT_EQ(route("10.1.0.0/16").value().metric, PrefixRoutes::kStandInMetric);
  EXPECT_EQ(route("10.2.0.0/16").value().metric, 10U);
  EXPECT_EQ(route("10.3.0.0/16").value().metric, 10U);
  routes[2] = {};
  owners.set_standing(RouterId{2}, {.is_expected = true});
  prefixes = prefixes.with_owners(owners);
  EXPECT_EQ(route("10.1.0.0/16"), (Route{PrefixRoutes::kStandInMetric, RouterId::kNone, true}));
}

struct SteadyHostRoutes : HostRoutes {
  SteadyHostRoutes() {
    add("10.0.0.2/32", 2);
    reach(2, 10);
    reach(5, 5);
  }

  // What the host has after that long, if nothing else changes. 0 for no route.
  std::uint32_t metric_after(Duration time, std::string_view prefix = "10.0.0.2/32") {
    follow(steady.wanted());
    steady.take_changed(SIZE_MAX, now);
    steady.take_changed(SIZE_MAX, now += time);
    const Route* const found = steady.find(net(prefix));
    return found != nullptr ? found->metric : 0;
  }
  void set_standing(const PrefixOwners::Standing& standing) {
    PrefixOwners owners;
    owners.set_standing(RouterId{2}, standing);
    prefixes = prefixes.with_owners(owners);
  }

  SteadyRoutes steady;
  Instant now{1h};
};

TEST_F(SteadyHostRoutes, AnOwnersRestartChangesNothing) {
  EXPECT_EQ(metric_after(0s), 10);
  set_standing({.groups = {.last_resort = true}});
  EXPECT_EQ(metric_after(1s), 10);
  routes[2] = {};
  set_standing({.is_expected = true});
  EXPECT_EQ(metric_after(20s), 10);
  reach(2, 30);
  set_standing({.groups = {.starting = true}});
  EXPECT_EQ(metric_after(20s), 10);
  reach(2, 10);
  set_standing({});
  EXPECT_EQ(metric_after(0s), 10);
  EXPECT_EQ(steady.next_change(), kNever);
}

TEST_F(SteadyHostRoutes, AChangeIsWrittenOnlyOnceItHasLasted) {
  EXPECT_EQ(metric_after(0s), 10);
  for (int flap = 0; flap < 3; ++flap) {
    reach(2, 10 + kSuspectPenalty);
    EXPECT_EQ(metric_after(0s), 10);
    routes[2] = {};
    EXPECT_EQ(metric_after(1400ms), 10);
    reach(2, 20);
    EXPECT_EQ(metric_after(2400ms), 10);
  }
  EXPECT_EQ(metric_after(100ms), 20);
  routes[2] = {};
  EXPECT_EQ(metric_after(1500ms), 0);
  reach(2, 30);
  EXPECT_EQ(metric_after(0s), 30);
}

TEST_F(SteadyHostRoutes, AnOwnerThatIsGivenUpLosesItsRouteAtOnceIfItWasAwaitedLongEnough) {
  EXPECT_EQ(metric_after(0s), 10);
  routes[2] = {};
  set_standing({.is_expected = true});
  EXPECT_EQ(metric_after(5s), 10);
  set_standing({});
  EXPECT_EQ(metric_after(0s), 0);
}

TEST_F(SteadyHostRoutes, TheTimeForWhichAnOwnerWasSuspectCountsTowardsItsRemoval) {
  EXPECT_EQ(metric_after(0s), 10);
  for (const bool is_lost : {false, true}) {
    reach(2, 10 + kSuspectPenalty);
    EXPECT_EQ(metric_after(800ms), 10);
    routes[2] = {};
    EXPECT_EQ(metric_after(is_lost ? 700ms : 600ms), is_lost ? 0 : 10);
    reach(2, 10);
    EXPECT_EQ(metric_after(0s), 10);
  }
}

TEST_F(SteadyHostRoutes, AnAddressGoesAtOnceOnlyIfItsOwnerWithdrawsItWhileDrained) {
  EXPECT_EQ(metric_after(0s), 10);
  const std::array claim{OwnedPrefix{net("10.0.0.2/32"), RouterId{2}}};
  for (const GroupStates groups :
       {GroupStates{}, {.last_resort = true, .starting = true}, {.last_resort = true}}) {
    set_standing({.groups = groups});
    prefixes = prefixes.changed({}, claim);
    EXPECT_EQ(metric_after(1s), groups.last_resort && !groups.starting ? 0 : 10);
    set_standing({});
    prefixes = prefixes.changed(claim, {});
    EXPECT_EQ(metric_after(0s), 10);
  }
}

TEST_F(SteadyHostRoutes, AnOwnerThatIsCutOffWithNoSilenceGoesSoonUnlessARestartExplainsIt) {
  EXPECT_EQ(metric_after(0s), 10);
  for (const bool is_restarting : {true, false}) {
    routes[2] = {};
    EXPECT_EQ(metric_after(200ms), 10);
    set_standing({.is_expected = is_restarting});
    EXPECT_EQ(metric_after(100ms), is_restarting ? 10 : 0);
    set_standing({});
    EXPECT_EQ(metric_after(1s), is_restarting ? 10 : 0);
    reach(2, 10);
    EXPECT_EQ(metric_after(0s), 10);
  }
}

TEST_F(SteadyHostRoutes, ARouterThatLosesItsLastLinkWaitsOnlyAfterSilenceOrARestart) {
  routes[5] = {};
  for (const auto& [was_suspect, is_expected] : {std::pair(true, false), {false, true}, {false, false}}) {
    set_standing({});
    reach(2, 10);
    EXPECT_EQ(metric_after(0s), 10);
    reach(2, was_suspect ? 10 + kSuspectPenalty : 10);
    EXPECT_EQ(metric_after(0s), 10);
    routes[2] = {};
    set_standing({.is_expected = is_expected});
    EXPECT_EQ(metric_after(0s), was_suspect || is_expected ? 10 : 0);
  }
}

TEST_F(SteadyHostRoutes, ANetworkFollowsItsOwnersAtOnce) {
  reach(3, 7);
  add("10.1.0.0/16", 2);
  EXPECT_EQ(metric_after(0s, "10.1.0.0/16"), 10);
  add("10.1.0.0/16", 3);
  EXPECT_EQ(metric_after(0s, "10.1.0.0/16"), 7);
  for (const int owner : {2, 3})
    prefixes = prefixes.changed({}, std::array{OwnedPrefix{net("10.1.0.0/16"), RouterId(owner)}});
  EXPECT_EQ(metric_after(0s, "10.1.0.0/16"), 0);
}

TEST_F(SteadyHostRoutes, AnEarlierLifesRoutesStayUntilTheRouterKnowsBetter) {
  steady.adopt(net("10.0.0.2/32"), {8, RouterId{2}}, now);
  steady.adopt(net("10.9.0.0/16"), {9, RouterId{2}}, now);
  PrefixOwners owners;
  owners.start.is_waiting = true;
  prefixes = prefixes.with_owners(owners);
  EXPECT_EQ(metric_after(10s), 8);
  EXPECT_EQ(metric_after(0s, "10.9.0.0/16"), 9);
  prefixes = prefixes.with_owners({});
  EXPECT_EQ(metric_after(0s), 10);
  EXPECT_EQ(metric_after(0s, "10.9.0.0/16"), 0);
}

TEST_F(HostRoutes, ChangesTakenInPiecesAmountToAFreshStart) {
  std::mt19937 random(1);
  std::vector<OwnedPrefix> claims;
  for (int round = 1; round <= 3000; ++round) {
    const int router = 1 + random() % 5;
    if (random() % 8 == 0) random() % 3 == 0 ? void(routes[router] = {}) : reach(router, 1 + random() % 9);
    IpAddress address{random() % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6, {32}};
    for (const int byte : {1, 2, 3}) address.bytes[byte] = random() % 6;
    const std::uint8_t length = 12 + random() % 21;
    claims.push_back({{address.masked(length), length}, RouterId(router), PrefixGroup(random() % 3)});
    prefixes = prefixes.changed({&claims.back(), 1}, {});
    if (random() % 2 == 0) {
      std::swap(claims.back(), claims[random() % claims.size()]);
      prefixes = prefixes.changed({}, {&claims.back(), 1});
      claims.pop_back();
    }
    follow(kept);
    apply(kept, round % 100 == 0 ? SIZE_MAX : random() % 20, installed);
    if (round % 100 != 0) continue;
    PrefixRoutes fresh;
    std::map<IpPrefix, Route> expected;
    follow(fresh);
    for (const OwnedPrefix& claim : claims) {
      if (const auto found = fresh.route_for(claim.prefix)) expected[claim.prefix] = *found;
    }
    ASSERT_EQ(installed, expected) << round;
  }
}

}  // namespace
}  // namespace plantain
