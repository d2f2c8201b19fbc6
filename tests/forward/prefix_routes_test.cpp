// Rule T11.
#include "core/forward/prefix_routes.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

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
  EXPECT_EQ(route("10.0.0.9/32"), (Route{8'000'005, IpAddress::parse("10.0.0.9")}));
  reach(3, kDrainedPenalty + 30);
  EXPECT_EQ(route("10.0.0.9/32").value().metric, 4'000'030U);
  reach(2, 50);
  EXPECT_EQ(route("10.0.0.9/32").value().metric, 50U);
  add("10.0.0.9/32", 1);
  EXPECT_EQ(route("10.0.0.9/32"), std::nullopt);
}

TEST_F(HostRoutes, ANetworksGatewayStandsForItsOwnerWhateverComesToLieInside) {
  reach(2, 1);
  reach(3, 1);
  add("0.0.0.0/0", 2);
  EXPECT_EQ(route("0.0.0.0/0"), Route{1});
  for (const auto& [outer, inner] : {std::pair("10.0.0.0/30", "10.0.0.0/31"), {"fd00::/16", "fd00::/17"}}) {
    add(outer, 2);
    const IpAddress gateway = route(outer).value().gateway.value();
    add(inner, 3);
    EXPECT_EQ(route(outer), (Route{1, gateway}));
    EXPECT_EQ(prefixes.way_to_next_hop(gateway, routes).owner, RouterId{2});
  }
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

TEST_F(HostRoutes, ManyPrefixesOfOneOwnerShareAGatewayAndItsLoopbackKeepsItsOwn) {
  reach(2, 1);
  add("10.9.9.9/32", 2);
  for (int i = 0; i < 200; ++i) {
    add("10.0." + std::to_string(i) + ".0/24", 2);
    add("10.1.0." + std::to_string(i) + "/32", 2, PrefixGroup::kLearnt);
    ASSERT_EQ(route("10.9.9.9/32"), (Route{1, IpAddress::parse("10.9.9.9")}));
  }
  std::set<std::optional<IpAddress>> gateways;
  for (const auto& [prefix, each] : installed) gateways.insert(each.gateway);
  EXPECT_THAT(gateways, testing::ElementsAre(IpAddress::parse("10.9.9.9"), IpAddress::parse("240.112.0.2")));
}

TEST_F(HostRoutes, AnExpectedOwnersPrefixIsAwaitedUnlessAnotherHasIt) {
  add("10.0.0.0/8", 2);
  EXPECT_EQ(route("10.0.0.0/8"), std::nullopt);
  PrefixOwners owners;
  owners.set_standing(RouterId{2}, {.is_expected = true});
  prefixes = prefixes.with_owners(owners);
  EXPECT_EQ(route("10.0.0.0/8"), Route{.is_awaited = true});
  add("10.0.0.0/8", 3);
  reach(3, 7);
  EXPECT_EQ(route("10.0.0.0/8"), (Route{7, IpAddress::parse("240.112.0.3")}));
}

TEST_F(HostRoutes, TheHostMayLackRoutesOnlyWhileNewOnesWait) {
  const auto lacks_some_after_one = [&] {
    follow(kept);
    apply(kept, 1, installed);
    const bool lacks = kept.may_lack_routes();
    apply(kept, SIZE_MAX, installed);
    EXPECT_FALSE(kept.may_lack_routes());
    return lacks;
  };
  reach(2, 1);
  for (const char* prefix : {"10.1.0.0/16", "10.2.0.0/16"}) add(prefix, 2);
  EXPECT_TRUE(lacks_some_after_one());
  reach(2, 5);
  EXPECT_FALSE(lacks_some_after_one());
  routes[2] = {};
  EXPECT_FALSE(lacks_some_after_one());
  reach(2, 5);
  EXPECT_TRUE(lacks_some_after_one());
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
