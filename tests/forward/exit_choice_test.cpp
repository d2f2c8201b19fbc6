// Rule T12.
#include "core/forward/exit_choice.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/routing/graph.hpp"

namespace plantain {
namespace {

using enum Exit::Kind;

IpPrefix net(std::string_view text) { return IpPrefix::parse(text).value(); }
IpAddress loopback(int router) { return {IpFamily::kV4, {10, 255, 0, std::uint8_t(router)}}; }
Exit via(int router, std::uint16_t rank = 0, std::uint16_t weight = 1) {
  return {kBackbone, rank, weight, loopback(router)};
}

const IpAddress kDestination{IpFamily::kV4, {203, 0, 113, 1}};

struct FollowedRoutes : testing::Test {
  FollowedRoutes() {
    editor.table().set_unread(nullptr);
    for (int router = 1; router <= 5; ++router) {
      flooded.push_back({{loopback(router), 32}, RouterId(router)});
      if (router != 1) routes[router] = {.port = PortNumber{1}, .distance = Cost(router)};
    }
  }

  void route(std::string_view prefix, const Exits& exits) {
    editor.apply(std::array{ExitEditor::Change{net(prefix), exits}});
  }

  PrefixTable table() {
    return PrefixTable(flooded, RouterId{1})
        .with_owners(owners)
        .with_exits(std::make_shared<ExitTable>(editor.table()));
  }
  int egress(std::uint64_t flow = 0) { return raw(table().egress_for(kDestination, routes, flow)); }

  std::vector<OwnedPrefix> flooded;
  PrefixOwners owners;
  RouteTable routes = RouteTable(6);
  ExitEditor editor;
};

TEST_F(FollowedRoutes, AnExitThatFailsLeavesItsPacketsToTheNextRouteAndThenToAShorterOne) {
  route("203.0.113.0/24", {via(5), via(4, 1)});
  route("203.0.0.0/16", {via(3)});
  route("0.0.0.0/0", {{kOwn}});
  for (const int router : {5, 4, 3}) {
    EXPECT_EQ(egress(), router);
    routes[router] = {};
  }
  EXPECT_EQ(egress(), 1);
  route("203.0.0.0/8", {{kDiscard}});
  EXPECT_EQ(egress(), 0);
}

TEST_F(FollowedRoutes, AnExitThatStallsYieldsOnlyToRoutesOfTheSamePrefix) {
  route("203.0.113.0/24", {via(5), via(4, 1)});
  route("203.0.0.0/16", {via(3)});
  route("0.0.0.0/0", {{kOwn}});
  for (const int router : {5, 4}) {
    EXPECT_EQ(egress(), router);
    routes[router].distance += kSuspectPenalty;
  }
  EXPECT_EQ(egress(), 5);
}

TEST_F(FollowedRoutes, AGatewayMayNameItsRouter) {
  route("203.0.113.0/24", {{kBackbone, 0, 1, gateway_naming(RouterId{5}, IpFamily::kV4)}, via(4, 1)});
  EXPECT_EQ(egress(), 5);
  owners.set_standing(RouterId{5}, {.groups = {.last_resort = true}});
  EXPECT_EQ(egress(), 4);
  owners = {};
  routes[5] = {};
  EXPECT_EQ(egress(), 4);
}

TEST_F(FollowedRoutes, ADrainedExitYieldsOnlyToRoutesOfTheSamePrefix) {
  owners.set_standing(RouterId{5}, {.groups = {.last_resort = true}});
  route("0.0.0.0/0", {via(2)});
  route("203.0.113.0/24", {via(5)});
  EXPECT_EQ(egress(), 5);
  route("203.0.113.0/24", {via(5), via(4, 1)});
  EXPECT_EQ(egress(), 4);
}

TEST_F(FollowedRoutes, ANextHopFallsToNoAggregateAndNoDefaultRoute) {
  flooded.push_back({net("10.255.0.0/24"), RouterId{2}});
  route("203.0.113.0/24", {via(5)});
  routes[5] = {};
  EXPECT_EQ(egress(), 0);
  flooded.back().prefix = net("0.0.0.0/0");
  route("203.0.113.0/24", {via(99), {kBackbone}, via(1), via(3, 1)});
  EXPECT_EQ(egress(), 3);
}

TEST_F(FollowedRoutes, TheLongerPrefixWinsAndATieGoesToTheBackboneExceptBetweenDefaultRoutes) {
  flooded.push_back({net("0.0.0.0/0"), RouterId{2}});
  route("0.0.0.0/0", {via(5)});
  EXPECT_EQ(egress(), 5);
  flooded.back().prefix = net("203.0.0.0/16");
  route("203.0.0.0/8", {via(3)});
  EXPECT_EQ(egress(), 2);
  EXPECT_FALSE(table().may_be_exit_for(kDestination, routes));
  route("203.0.0.0/16", {{kDiscard}});
  EXPECT_EQ(egress(), 2);
  route("203.0.0.0/16", {via(4)});
  EXPECT_EQ(egress(), 2);
  route("203.0.0.0/17", {via(4)});
  EXPECT_EQ(egress(), 4);
  EXPECT_TRUE(table().may_be_exit_for(kDestination, routes));
  route("203.0.113.0/24", {{kDiscard}});
  EXPECT_EQ(egress(), 0);
  route("203.0.113.0/24", {{kThrow}});
  EXPECT_EQ(egress(), 2);
}

TEST_F(FollowedRoutes, ANetworkOfTheMainTableIsAFeasibleSourceAndTakesNoPacketThatTheHostHasCaptured) {
  route("0.0.0.0/0", {via(5)});
  ExitEditor main;
  for (const auto& [prefix, is_network] : {std::pair("0.0.0.0/0", false), {"203.0.113.0/24", true}}) {
    main.apply(std::array{ExitEditor::Change{net(prefix), {{kOwn}}}});
    editor.table().set_main(std::make_shared<ExitTable>(main.table()));
    EXPECT_EQ(egress(), 5);
    EXPECT_EQ(editor.table().has_own_exit(kDestination), is_network);
  }
}

TEST_F(FollowedRoutes, NoDefaultRouteIsUsedUntilTheTableHasBeenRead) {
  editor = {};
  flooded.push_back({net("0.0.0.0/0"), RouterId{2}});
  route("203.0.0.0/8", {via(3)});
  EXPECT_EQ(egress(), 0);
  EXPECT_EQ(table().egress_for(loopback(4), routes), RouterId{4});
  EXPECT_TRUE(table().may_be_exit_for(kDestination, routes));
  editor.table().set_unread(nullptr);
  EXPECT_EQ(egress(), 3);
}

TEST_F(FollowedRoutes, ARouteIsUsedAsSoonAsNoLongerOneCanBeMissing) {
  editor.table().set_unread(
      [](const IpAddress& /*address*/, unsigned length, ExitTable::Lack /*lack*/) { return length <= 16; });
  route("203.0.0.0/8", {via(2)});
  EXPECT_EQ(egress(), 0);
  route("203.0.113.0/24", {via(3)});
  EXPECT_EQ(egress(), 3);
  routes[3] = {};
  EXPECT_EQ(egress(), 0);
  route("203.0.0.0/16", {via(4)});
  EXPECT_EQ(egress(), 4);
}

TEST_F(FollowedRoutes, AFloodedPrefixAlsoWaitsUntilNoLongerRouteCanBeMissing) {
  editor.table().set_unread(
      [](const IpAddress& /*address*/, unsigned length, ExitTable::Lack /*lack*/) { return length <= 24; });
  flooded.push_back({net("203.0.0.0/8"), RouterId{2}});
  EXPECT_EQ(egress(), 0);
  route("203.0.0.0/16", {via(3)});
  EXPECT_EQ(egress(), 0);
  flooded.push_back({net("203.0.113.0/24"), RouterId{4}});
  EXPECT_EQ(egress(), 4);
}

TEST_F(FollowedRoutes, ExitsShareFlowsByWeightAndKeepTheirsWhenAnotherFails) {
  route("0.0.0.0/0", {via(2), via(3), via(4, 0, 2)});
  std::vector<int> before(4000);
  for (std::size_t flow = 0; flow < before.size(); ++flow) before[flow] = egress(flow);
  EXPECT_NEAR(std::ranges::count(before, 2), 1000, 100);
  EXPECT_NEAR(std::ranges::count(before, 4), 2000, 100);
  routes[3] = {};
  for (std::size_t flow = 0; flow < before.size(); ++flow)
    ASSERT_TRUE(before[flow] == 3 ? egress(flow) == 2 || egress(flow) == 4 : egress(flow) == before[flow]);
}

TEST(ExitTable, AgreesWithAPlainMapUnderRandomChanges) {
  std::mt19937 random(1);
  const auto draw_prefix = [&] {
    IpAddress address{random() % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6};
    for (const int byte : {0, 1, 2, 3}) address.bytes[byte] = random() % 3 * 127;
    const std::uint8_t length = random() % 33;
    return IpPrefix{address.masked(length), length};
  };
  ExitEditor editor;
  std::map<IpPrefix, Exits> plain;
  for (int round = 0; round < 4000; ++round) {
    ExitEditor::Change change{draw_prefix()};
    if (const unsigned kind = random() % 8; kind > 1)
      change.exits = {kind == 2 ? via(random() % 200) : Exit{kOwn}};
    editor.apply({&change, 1});
    change.exits.empty() ? void(plain.erase(change.prefix)) : void(plain[change.prefix] = change.exits);
    const IpPrefix asked = draw_prefix();
    Exits longest;
    bool leads_into_backbone = false;
    for (const auto& [prefix, exits] : plain) {
      if (prefix.contains(asked.address)) longest = exits;
      leads_into_backbone |=
          asked.contains(prefix.address) && prefix.length >= asked.length && has_kind(exits, kBackbone);
    }
    const Exits* found = editor.table().find(asked.address).exits;
    ASSERT_EQ(found != nullptr ? *found : Exits{}, longest);
    ASSERT_EQ(editor.table().leads_into_backbone(asked), leads_into_backbone);
    ASSERT_EQ(editor.table().size(), plain.size());
  }
}

}  // namespace
}  // namespace plantain
