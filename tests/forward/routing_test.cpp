#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "core/forward/held_packets.hpp"
#include "core/routing/graph.hpp"
#include "core/routing/recent_costs.hpp"
#include "forward/wired_routers.hpp"
#include "lab/daemon/stock_routing.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;

void expect_delivered(const WiredRouters& network, int router, Downgrade mark) {
  ASSERT_EQ(network.deliveries.size(), 1);
  EXPECT_EQ(network.deliveries[0].router, router);
  EXPECT_EQ(to_string(network.deliveries[0].mark), to_string(mark));
}

// 1-2-3-4-5, where the default route from 1 to 5 is the shortcut between them.
struct RingOfFive : testing::Test {
  RingOfFive() {
    network.connect(1, 5);
    network.routers[1].route(5, 5);
  }
  void make_legacy(std::initializer_list<int> ids) {
    for (const int id : ids) network.routers[id].mode = Mode::kLegacy;
  }
  WiredRouters network{5};
};

TEST(TrailRule, DropsAPacketThatTwoViewsWouldBounce) {
  for (const Mode mode : {Mode::kLegacy, Mode::kMultipath}) {
    WiredRouters network(4);
    network.routers[3].mode = mode;
    network.routers[3].route(4, 2);
    network.carry(1, 4);
    EXPECT_THAT(network.visits, ElementsAre(1, 2, 3));
    EXPECT_EQ(network.drops(3, PacketDrop::kTrail), 1);
  }
}

TEST(TrailRule, ASearchForAWayOnKeepsNothingPastTheNextNews) {
  WiredRouters network(4);
  network.routers[3].route(4, 2);
  const auto bring_news = [&] {
    const auto shape =
        std::make_shared<GraphShape>(std::vector{RouterId{3}, RouterId{4}}, std::span<const Link>{});
    const auto table = std::make_shared<ForwardingTable>(*network.routers[3].table());
    table->recent_costs = std::make_shared<RecentCosts>(RecentCosts{std::make_shared<Graph>(Graph{shape})});
    network.at(3).install(table);
    return std::weak_ptr(shape);  // Every view holds it.
  };
  const auto searched = bring_news();
  network.inject(1, ip_packet(flow_between(1, 4), 100));
  network.run();
  network.give_up();
  ASSERT_EQ(network.drops(3, PacketDrop::kTrail), 1);
  bring_news();
  EXPECT_TRUE(searched.expired());
}

TEST(TrailRule, WithoutItLegacyRoutersLoopUntilTheHopLimit) {
  WiredRouters network(4, {.legacy_routing = route_like_a_stock_router});
  network.routers[2].mode = network.routers[3].mode = Mode::kLegacy;
  network.routers[3].route(4, 2);
  network.carry(1, 4);
  EXPECT_EQ(network.visits.size(), 65);
  EXPECT_EQ(network.drops(3, PacketDrop::kHopLimit), 1);
}

TEST(TrailRule, AnUpgradedRouterKeepsItWhateverTheLabSays) {
  WiredRouters network(4, {.legacy_routing = route_like_a_stock_router});
  network.routers[3].route(4, 2);
  network.carry(1, 4);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3));
}

TEST(TrailRule, ARouterKeepsAPacketWhoseRouteMeetsItsTrailFurtherOn) {
  WiredRouters network(5);
  network.routers[3].routes[5] = {.port = PortNumber{4}, .via = RouterId{2}};
  network.routers[3].routes[2] = {.port = PortNumber{4}, .via = RouterId{4}};
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3));
  EXPECT_EQ(network.at(3).counters().packets(PacketTotal::kHeld), 1);
}

// Router 3 has yet to hear that the way to 4 no longer lies behind it.
struct LateRouter : testing::Test {
  LateRouter() {
    network.routers[3].route(4, 2);
    network.install();
  }
  void send(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t i = first; i < end; ++i) network.inject(1, packet(i));
    network.run();
  }
  void hear() {
    network.routers[3].route(4, 4);
    network.install();
    network.run();
  }
  void expect_delivered_in_order(std::uint32_t first, std::uint32_t end) {
    ASSERT_EQ(network.deliveries.size(), end - first);
    for (std::uint32_t i = first; i < end; ++i)
      EXPECT_EQ(network.deliveries[i - first].packet, one_hop_later(packet(i)));
  }
  static Bytes packet(std::uint32_t i) { return ip_packet(flow_between(1, 4), 1000 + i % 7, i); }

  WiredRouters network{4};
};

TEST_F(LateRouter, HoldsPacketsUntilItHasHeardAndSeesEachOnce) {
  send(0, 20);
  network.install();
  EXPECT_TRUE(network.deliveries.empty());
  hear();
  send(20, 30);
  expect_delivered_in_order(0, 30);
  EXPECT_EQ(std::count(network.visits.begin(), network.visits.end(), 3), 30);
  EXPECT_EQ(network.at(3).counters().packets(PacketTotal::kHeld), 20);
}

TEST_F(LateRouter, DropsOnlyThoseThatHaveWaitedTooLong) {
  send(0, 5);
  network.run_for(2ms);
  send(5, 8);
  network.run_for(kLongestHold - 3ms);
  EXPECT_EQ(network.drops(3, PacketDrop::kTrail), 0);
  network.run_for(1ms);
  EXPECT_EQ(network.drops(3, PacketDrop::kTrail), 5);
  hear();
  expect_delivered_in_order(5, 8);
}

TEST_F(LateRouter, DropsWhatItHasNoRoomFor) {
  send(0, 1000);
  const std::uint64_t dropped = network.drops(3, PacketDrop::kTrail);
  EXPECT_GT(dropped, 700);
  hear();
  expect_delivered_in_order(0, 1000 - dropped);
}

TEST(TrailRule, NoRoutesOrPathsMakeAPacketRevisit) {
  constexpr int kRouters = 7;
  std::mt19937 random(1);
  std::size_t delivered = 0;
  for (int round = 0; round < 300; ++round) {
    WiredRouters network(kRouters);
    for (auto& [id, router] : network.routers) {
      router.mode = id == 1 || random() % 2 == 0 ? Mode::kMultipath : Mode::kLegacy;
      for (int other = 1; other <= kRouters; ++other) {
        if (other > id) network.connect(id, other);
        router.route(other, static_cast<int>(1 + random() % kRouters));
      }
    }
    std::vector<int> path{1};
    for (int hops = random() % 6; hops > 0; --hops) path.push_back(1 + random() % kRouters);
    path.push_back(kRouters);
    network.use_path(path);
    network.carry(1, kRouters);
    EXPECT_EQ(std::set(network.visits.begin(), network.visits.end()).size(), network.visits.size());
    if (network.deliveries.empty()) continue;
    ++delivered;
    EXPECT_TRUE(network.deliveries[0].mark != Downgrade::kNone || network.visits == path)
        << "round " << round;
  }
  EXPECT_GT(delivered, 50);
}

TEST(TrailRule, NoRunOfNewTablesMakesAHeldPacketRevisit) {
  constexpr int kRouters = 7;
  std::mt19937 random(1);
  std::size_t rescued = 0;
  for (int round = 0; round < 300; ++round) {
    WiredRouters network(kRouters);
    const auto install_any_routes = [&] {
      for (auto& [id, router] : network.routers) {
        for (int to = 1; to <= kRouters; ++to) {
          router.routes[to] = {.port = PortNumber(1 + random() % kRouters), .via = RouterId(random() % to)};
        }
      }
      network.install();
    };
    for (int a = 1; a <= kRouters; ++a) {
      for (int b = a + 1; b <= kRouters; ++b) network.connect(a, b);
    }
    install_any_routes();
    network.inject(1, ip_packet(flow_between(1, kRouters), 100));
    network.run();
    const std::size_t at_once = network.deliveries.size();
    for (int table = 0; table < 5; ++table) {
      install_any_routes();
      network.run();
    }
    EXPECT_EQ(std::set(network.visits.begin(), network.visits.end()).size(), network.visits.size());
    rescued += network.deliveries.size() - at_once;
  }
  EXPECT_GT(rescued, 20);
}

TEST_F(RingOfFive, AnUnstampedPacketTakesTheDefaultRoute) {
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 5));
}

TEST_F(RingOfFive, AStampedPacketFollowsItsPathThroughALegacyStretch) {
  make_legacy({2, 3, 4});
  network.routers[2].route(5, 1);  // Addressed to the egress, the packet would be turned back here.
  network.use_path({1, 2, 3, 4, 5});
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3, 4, 5));
  expect_delivered(network, 5, Downgrade::kNone);
}

TEST_F(RingOfFive, ARouterUpgradedSinceTheIdWasMadeStillFollowsIt) {
  make_legacy({2, 3, 4});
  network.use_path({1, 2, 3, 4, 5});
  network.routers[3].mode = Mode::kMultipath;
  network.carry(1, 5);
  expect_delivered(network, 5, Downgrade::kNone);
}

TEST_F(RingOfFive, ADetourAmongLegacyRoutersIsMarkedByTheNextUpgradedOne) {
  make_legacy({2, 3, 4});
  network.use_path({1, 2, 3, 4, 5});
  network.connect(2, 4);
  network.routers[2].route(4, 4);
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 4, 5));
  expect_delivered(network, 5, Downgrade::kOffPath);
}

TEST_F(RingOfFive, ADeadPortDowngradesOnceToTheDefaultRoute) {
  network.use_path({1, 2, 3, 4, 5});
  network.connect(2, 4);
  network.routers[2].ports[3].can_send = false;
  network.routers[2].route(5, 4);
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 4, 5));
  expect_delivered(network, 5, Downgrade::kPortDown);
  EXPECT_EQ(network.at(2).counters().downgrades(Downgrade::kPortDown), 1);
  EXPECT_EQ(network.at(4).counters().downgrades(Downgrade::kOffPath), 0);
}

TEST_F(RingOfFive, ASuspectPortDowngradesOnlyIfTheDefaultRouteGoesAnotherWay) {
  network.use_path({1, 2, 3, 4, 5});
  network.connect(2, 4);
  network.routers[2].failed_links = FailedLinks({{RouterId{2}, PortNumber{3}}});
  network.routers[2].routes[5] = {.port = PortNumber{3}, .distance = kSuspectPenalty};
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(network.at(2).counters().downgrades(Downgrade::kPortDown), 0);
  network.routers[2].routes[5] = {.port = PortNumber{4}};
  network.visits.clear();
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 4, 5));
  EXPECT_EQ(network.at(2).counters().downgrades(Downgrade::kPortDown), 1);
}

TEST_F(RingOfFive, LegacyRoutersTakeAPacketForAFailedLinkTowardsItsEgress) {
  make_legacy({2, 3, 4});
  network.connect(3, 5);
  network.use_path({1, 2, 3, 5});
  network.routers[3].ports[5].can_send = false;
  for (const int id : {3, 4}) {
    network.routers[id].failed_links = FailedLinks({{RouterId{3}, PortNumber{5}}});
    network.routers[id].route(5, id + 1);
  }
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3, 4, 5));
  expect_delivered(network, 5, Downgrade::kStretchBlocked);
}

TEST_F(RingOfFive, APacketOnItsWayRoundGoesOnPastRoutersThatTakeTheLinkForHealthy) {
  make_legacy({2, 3, 4});
  network.connect(2, 5);
  network.use_path({1, 2, 5});
  network.routers[2].failed_links = FailedLinks({{RouterId{2}, PortNumber{5}}});
  network.carry(1, 5);
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3, 4, 5));
  expect_delivered(network, 5, Downgrade::kStretchBlocked);
}

TEST_F(RingOfFive, APacketKeepsToASuspectLinkIfTheWayRoundMeetsItsTrail) {
  for (const Mode mode : {Mode::kLegacy, Mode::kMultipath}) {
    network.connect(3, 5);
    network.routers[3].mode = mode;
    network.use_path({1, 2, 3, 5});
    network.routers[3].failed_links = FailedLinks({{RouterId{3}, PortNumber{5}}});
    network.routers[3].routes[5] = {.port = PortNumber{4}, .via = RouterId{1}};
    network.routers[3].routes[1] = {.port = PortNumber{4}, .via = RouterId{4}};
    network.visits.clear();
    network.carry(1, 5);
    EXPECT_THAT(network.visits, ElementsAre(1, 2, 3, 5));
  }
}

TEST_F(RingOfFive, TheHashCatchesRightPortsOnWrongRouters) {
  const std::array<PathHop, 4> hops{{{RouterId{1}, PortNumber{2}},
                                     {RouterId{2}, PortNumber{3}},
                                     {RouterId{99}, PortNumber{4}},
                                     {RouterId{4}, PortNumber{5}}}};
  network.routers[1].use_path(encode_path_id(hops, RouterId{5}), 5);
  network.carry(1, 5);
  expect_delivered(network, 5, Downgrade::kWrongHash);
}

TEST_F(RingOfFive, AnEgressRolledBackToLegacyCannotDeliverAnUnmarkedPacket) {
  network.use_path({1, 2, 3, 4, 5});
  make_legacy({5});
  network.carry(1, 5);
  expect_delivered(network, 5, Downgrade::kStretchBlocked);
}

TEST_F(RingOfFive, AProbeComesBackWithTheTrailThatItsResponderSaw) {
  make_legacy({3});
  network.install();
  const Bytes id = network.id_of({1, 2, 3, 4, 5});
  network.at(1).send_probe({7, RouterId{5}, id});
  network.at(1).send_probe({8, RouterId{5}, id, 2});
  network.run();
  ASSERT_EQ(network.answers.size(), 2);
  EXPECT_EQ(network.answers[0].token, 8);
  EXPECT_EQ(network.answers[0].responder, RouterId{3});
  EXPECT_EQ(network.answers[1].responder, RouterId{5});
  EXPECT_EQ(network.answers[1].mark, Downgrade::kNone);
  ASSERT_EQ(network.answers[1].trail.size(), 4);
  EXPECT_EQ(network.answers[1].trail[3], (Address{RouterId{4}, PortNumber{5}}));
  EXPECT_TRUE(network.deliveries.empty());
}

TEST(LongPaths, AFullSizePacketCrosses250RoutersOverTheSmallestMtu) {
  WiredRouters network(250);
  std::vector<int> path(250);
  std::iota(path.begin(), path.end(), 1);
  for (int id = 1; id < 250; ++id) {
    network.connect(id, id + 1, 1232);
    if (id % 2 == 0) network.routers[id].mode = Mode::kLegacy;
  }
  network.use_path(path);
  network.carry(1, 250, kCustomerMtu);
  expect_delivered(network, 250, Downgrade::kNone);
  EXPECT_EQ(network.deliveries[0].packet, one_hop_later(ip_packet(flow_between(1, 250), kCustomerMtu)));
}

}  // namespace
}  // namespace plantain
