// Rules M1, M5 and M6: stamps in transit, and paths to a legacy egress.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "core/forward/stamping.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using Path = std::vector<int>;

// The line 1 to 7, with the links 2-6 and 4-7 besides. Only 2 and 4 are upgraded. The default routes to 7
// are 1-2-6-7 and 3-4-7.
struct LegacyEnds : testing::Test {
  LegacyEnds() {
    for (const int id : {1, 3, 5, 6, 7}) network.routers[id].mode = Mode::kLegacy;
    network.connect(2, 6);
    network.connect(4, 7);
    network.routers[2].route(7, 6);
    network.routers[4].route(7, 7);
  }

  void steer(const std::vector<Path>& paths) {
    std::vector<std::vector<PathHop>> hops(paths.size());
    std::ranges::transform(paths, hops.begin(), [&](const Path& path) { return network.hops_of(path); });
    network.routers[paths[0].front()].steer(hops, paths[0].back(), Mode::kLegacy);
  }

  std::uint64_t count(int router, PacketTotal total) { return network.at(router).counters().packets(total); }

  void expect_delivered(const Path& visits, bool is_marked) {
    EXPECT_EQ(network.visits, visits);
    EXPECT_EQ(count(7, PacketTotal::kDelivered), 1);
    EXPECT_EQ(count(7, PacketTotal::kDeliveredMarked), is_marked);
  }

  // The packet is lost on the link, which `from` then costs out. Its fence goes by `via`.
  void fail_under_a_packet(int from, int to, int via, const std::function<void()>& reroute) {
    network.is_cut = [=](int a, int b) { return std::minmax(a, b) == std::minmax(from, to); };
    network.install();
    network.inject(1, ip_packet(flow_between(1, 7), 100));
    network.run();
    network.routers[from].failed_links = FailedLinks({{RouterId(from), PortNumber(to)}});
    network.routers[to].failed_links = FailedLinks({{RouterId(to), PortNumber(from)}});
    for (const auto& [a, b] : {std::pair(from, to), std::pair(to, from)}) {
      network.routers[a].route(b, via);
      network.routers[via].route(b, b);
    }
    reroute();
    network.install();
    network.run_for(500ms);
    EXPECT_EQ(count(from, PacketTotal::kTakenBack), 1);
  }

  WiredRouters network{7};
};

TEST_F(LegacyEnds, ARouterInTransitStampsAndTheLastUpgradedOneCompletes) {
  steer({{2, 3, 4, 5, 6, 7}});
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 4, 5, 6, 7}, false);
  EXPECT_EQ(count(2, PacketTotal::kStampedInTransit), 1);
  EXPECT_EQ(count(2, PacketTotal::kStamped), 0);
  EXPECT_EQ(count(4, PacketTotal::kCompleted), 1);
}

// All links to a paused router are suspect, so the route to that router itself stays.
TEST_F(LegacyEnds, WhatWaitsForAPausedNeighborLeavesWithItsRoute) {
  network.routers[2].route(6, 6);
  network.is_cut = [](int from, int to) { return from == 6 || to == 6; };
  network.install();
  for (int packet = 0; packet < 2; ++packet) {
    network.inject(1, ip_packet(flow_between(1, 7), 100));
    network.run_for(15ms);
  }
  network.routers[2].failed_links = FailedLinks({{RouterId{2}, PortNumber{6}}});
  network.routers[2].route(7, 3);
  network.install();
  network.run_for(5ms);
  EXPECT_EQ(count(7, PacketTotal::kDelivered), 1);
}

TEST_F(LegacyEnds, PacketsOfEverySizeArriveIntact) {
  steer({{2, 3, 4, 5, 6, 7}});
  network.install();
  for (std::size_t size = 64; size <= kCustomerMtu; ++size) {
    network.inject(1, ip_packet(flow_between(1, 7), size));
    if (size % 8 == 0) network.run_for(1ms);
  }
  network.run_for(10ms);
  ASSERT_EQ(network.deliveries.size(), kCustomerMtu - 63);
  for (std::size_t size = 64; const auto& delivery : network.deliveries) {
    Bytes sent = ip_packet(flow_between(1, 7), size++);
    lower_ttl(sent);
    ASSERT_EQ(delivery.packet, sent);
  }
}

TEST_F(LegacyEnds, ALaterRouterStampsWhatTheFirstLeftAlone) {
  network.routers[2].route(7, 3);
  steer({{4, 5, 6, 7}});
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 4, 5, 6, 7}, false);
  EXPECT_EQ(count(4, PacketTotal::kStampedInTransit), 1);
  EXPECT_EQ(count(4, PacketTotal::kCompleted), 1);
}

TEST_F(LegacyEnds, ACompletedPacketTakesDefaultRoutesAndIsNotStampedAgain) {
  network.routers[4].mode = Mode::kLegacy;
  steer({{2, 3, 4, 7}});
  network.routers[4].mode = Mode::kMultipath;
  steer({{4, 5, 6, 7}});
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 4, 7}, false);
}

TEST_F(LegacyEnds, NoPathIsStampedWhoseClosingDefaultRouteMeetsTheTrail) {
  network.connect(1, 3);
  network.connect(1, 7);
  steer({{2, 3, 1, 7}});
  network.routers[1].route(7, 2);
  network.carry(1, 7);
  expect_delivered({1, 2, 6, 7}, false);
  EXPECT_EQ(count(2, PacketTotal::kStampedInTransit), 0);
}

TEST_F(LegacyEnds, APacketThatStraysIsMarkedInPlaceOfBeingCompleted) {
  network.connect(3, 5);
  steer({{2, 3, 5, 4, 7}});
  network.routers[3].route(5, 4);
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 4, 7}, true);
  EXPECT_EQ(network.at(4).counters().downgrades(Downgrade::kOffPath), 1);
  EXPECT_EQ(count(4, PacketTotal::kCompleted), 0);
}

TEST_F(LegacyEnds, TheLastUpgradedRouterChecksTheHash) {
  std::vector<PathHop> hops = network.hops_of({2, 3, 4, 5, 6, 7});
  hops[0].router = RouterId{9};
  network.routers[2].use_path(encode_path_id(hops, RouterId{7}, Mode::kLegacy), 7);
  network.carry(2, 7);
  expect_delivered({2, 3, 4, 7}, true);
  EXPECT_EQ(network.at(4).counters().downgrades(Downgrade::kWrongHash), 1);
}

TEST_F(LegacyEnds, ALastUpgradedRouterThatWasRolledBackLetsNothingThroughUnmarked) {
  steer({{2, 3, 4, 5, 6, 7}});
  network.routers[4].mode = Mode::kLegacy;
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 4, 7}, true);
}

TEST_F(LegacyEnds, APacketThatStraysIntoItsEgressIsNotDeliveredUnmarked) {
  network.connect(3, 7);
  network.connect(3, 5);
  steer({{2, 3, 5, 4, 7}});
  network.routers[3].route(5, 7);
  network.routers[7].route(5, 3);
  network.carry(1, 7);
  expect_delivered({1, 2, 3, 7}, true);
}

TEST_F(LegacyEnds, APacketTakenBackFromItsLastPortIsNoLongerCompleted) {
  network.connect(5, 7);
  steer({{2, 3, 4, 5, 6, 7}});
  fail_under_a_packet(4, 5, 7, [] {});
  expect_delivered({1, 2, 3, 4, 7}, true);
}

TEST_F(LegacyEnds, APacketTakenBackByItsStamperLosesItsStamp) {
  network.connect(3, 6);
  steer({{2, 3, 4, 7}});
  fail_under_a_packet(2, 3, 6, [&] { network.routers[2].paths = {}; });
  expect_delivered({1, 2, 6, 7}, false);
}

TEST_F(LegacyEnds, APacketTakenBackByItsStamperMayGetAnother) {
  network.connect(3, 6);
  steer({{2, 6, 7}});
  fail_under_a_packet(2, 6, 3, [&] { steer({{2, 3, 4, 5, 6, 7}}); });
  expect_delivered({1, 2, 3, 4, 5, 6, 7}, false);
}

TEST_F(LegacyEnds, APacketThatIsStampedAndThenHeldStaysWhole) {
  steer({{2, 3, 4, 7}});
  network.routers[2].ports[3].can_send = false;
  network.routers[2].route(7, 1);
  network.install();
  network.inject(1, ip_packet(flow_between(1, 7), 100));
  network.run();
  EXPECT_EQ(count(2, PacketTotal::kHeld), 1);
  network.routers[2].route(7, 6);
  network.install();
  network.run();
  expect_delivered({1, 2, 6, 7}, true);
}

TEST_F(LegacyEnds, BarredFlowsSpreadOverTheClearPathsAndEachRouterDrawsForItself) {
  steer({{2, 1, 7}, {2, 6, 7}, {2, 3, 4, 7}});
  const Bytes trail{1, 0, 2};
  std::array<int, 4> flows{};
  int same_elsewhere = 0;
  for (std::uint64_t flow = 0; flow < 10'000; ++flow) {
    const auto path_at = [&](int router) {
      return path_for(flow, {trail.data(), 1}, RouterId(router), RouterId{7}, network.routers[2].paths)
          .value_or(3);
    };
    ++flows[path_at(2)];
    same_elsewhere += path_at(2) == path_at(4);
  }
  const auto half = testing::AllOf(testing::Gt(4800), testing::Lt(5200));
  EXPECT_THAT(flows, ElementsAre(0, half, half, testing::Lt(10)));
  EXPECT_THAT(same_elsewhere, half);
}

TEST(OpenId, WhateverTheRoutesAndRollbacksAnUnmarkedPacketHasCrossedAllItsPorts) {
  constexpr int kRouters = 7;
  std::mt19937 random(1);
  std::size_t unmarked = 0;
  for (int round = 0; round < 500; ++round) {
    WiredRouters network(kRouters);
    for (auto& [id, router] : network.routers) {
      router.mode = id == 1 || (id < kRouters && random() % 2 == 0) ? Mode::kMultipath : Mode::kLegacy;
      for (int other = 1; other <= kRouters; ++other) {
        if (other > id) network.connect(id, other);
        router.route(other, random() % 2 == 0 ? other : static_cast<int>(1 + random() % kRouters));
      }
    }
    Path path{1};
    for (auto hops = random() % 5; hops > 0; --hops)
      path.push_back(static_cast<int>(2 + random() % (kRouters - 2)));
    path.push_back(kRouters);
    const Bytes id = network.id_of(path, Mode::kLegacy);
    network.routers[1].use_path(id, kRouters);
    network.routers[static_cast<int>(2 + random() % (kRouters - 1))].mode = Mode(random() % 2);
    network.carry(1, kRouters);
    EXPECT_EQ(std::set(network.visits.begin(), network.visits.end()).size(), network.visits.size());
    if (network.deliveries.empty() ||
        network.at(kRouters).counters().packets(PacketTotal::kDeliveredMarked) > 0)
      continue;
    ++unmarked;
    path.resize(PathIdView(id).hops() + 1);
    network.visits.resize(path.size());
    EXPECT_EQ(network.visits, path) << "round " << round;
  }
  EXPECT_GT(unmarked, 100);
}

}  // namespace
}  // namespace plantain
