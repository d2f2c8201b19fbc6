// Rule T12.
#include <gtest/gtest.h>

#include "core/forward/no_egress.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/routing/graph.hpp"

namespace plantain {
namespace {

const IpAddress kDestination{IpFamily::kV4, {203, 0, 113, 1}};

// This is router 1, and router n is n away.
struct NamedEgress : testing::Test {
  NamedEgress() {
    for (int router = 2; router <= 5; ++router)
      routes[router] = {.port = PortNumber{1}, .distance = Cost(router)};
  }

  void flood(std::string_view prefix, std::initializer_list<int> routers, PrefixGroup group = {}) {
    for (const int owner : routers)
      flooded.push_back({IpPrefix::parse(prefix).value(), RouterId(owner), group});
  }
  PrefixTable table() const { return PrefixTable(flooded, RouterId{1}).with_owners(owners); }
  int egress(int named) const {
    const RouterId found = table().egress_for(kDestination, routes, RouterId(named));
    EXPECT_TRUE(!table().is_sound(RouterId(named), routes) || found == RouterId(named));
    return raw(found);
  }

  std::vector<OwnedPrefix> flooded;
  PrefixOwners owners;
  RouteTable routes = RouteTable(6);
};

TEST_F(NamedEgress, TheHostsChoiceBeatsEveryFloodedPrefix) {
  flood("203.0.113.0/24", {2, 5});
  for (const int named : {3, 5}) EXPECT_EQ(egress(named), named);
  EXPECT_EQ(egress(0), 2);
  owners.set_standing(RouterId{5}, {.groups = {.last_resort = true}});
  EXPECT_EQ(egress(5), 5);
}

TEST_F(NamedEgress, AnExitThatFailsLeavesItsPacketsToEverShorterPrefixes) {
  flood("203.0.113.0/24", {4});
  flood("203.0.0.0/16", {3});
  flood("0.0.0.0/0", {1});
  for (const int router : {5, 4, 3}) {
    EXPECT_EQ(egress(5), router);
    routes[router] = {};
  }
  EXPECT_EQ(egress(5), 1);
}

TEST_F(NamedEgress, AnExitThatStallsLeavesItsPacketsToTheOthersDefaultRoutes) {
  flood("0.0.0.0/0", {5, 4, 3});
  for (const int router : {5, 3, 4}) {
    EXPECT_EQ(egress(5), router);
    routes[router].distance += kSuspectPenalty;
  }
  EXPECT_EQ(egress(5), 5);
  flood("0.0.0.0/0", {1});
  EXPECT_EQ(egress(5), 1);
}

TEST_F(NamedEgress, AnEdgeThatStallsOrRestartsLeavesNothingToAnUpstream) {
  flood("0.0.0.0/0", {2});
  routes[5].distance += kSuspectPenalty;
  EXPECT_EQ(egress(5), 5);
  routes[5] = {};
  owners.set_standing(RouterId{5}, {.is_expected = true});
  EXPECT_EQ(egress(5), 0);
  const ForwardingTable forwarding{.self = RouterId{1},
                                   .routes = std::make_shared<RouteTable>(routes),
                                   .prefixes = std::make_shared<PrefixTable>(table())};
  EXPECT_EQ(why_no_egress(forwarding, kDestination, RouterId{5}), PacketDrop::kRestarting);
  flood("203.0.113.0/24", {5, 3});
  EXPECT_EQ(egress(5), 3);
}

TEST_F(NamedEgress, AStartingRouterWaitsForTheExitThatItCannotReachYet) {
  flood("0.0.0.0/0", {2, 5});
  routes[5] = {};
  owners.start.is_waiting = true;
  EXPECT_EQ(egress(5), 0);
}

TEST_F(NamedEgress, AWithdrawnCircuitsPacketsDoNotWaitForTheHostsRoute) {
  flood("203.0.113.0/24", {2, 5}, PrefixGroup::kFirstCircuit);
  owners.set_standing(RouterId{5}, {.groups = {.withdrawn = 1U << raw(PrefixGroup::kFirstCircuit)}});
  EXPECT_EQ(egress(5), 2);
  flooded.clear();
  flood("0.0.0.0/0", {2, 5}, PrefixGroup::kFirstCircuit);
  EXPECT_EQ(egress(5), 5) << "it may have other circuits, which BGP knows";
  owners.set_standing(RouterId{5}, {.groups = {.withholding = true}});
  EXPECT_EQ(egress(5), 2);
}

}  // namespace
}  // namespace plantain
