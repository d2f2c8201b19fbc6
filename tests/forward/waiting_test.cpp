// Rule M7, at the ingress.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/routing/recent_costs.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;

// Router 1 has the pair of paths 1-2-3 and 1-3. A packet waits for the first.
struct WaitingPacket : testing::Test {
  WaitingPacket() {
    network.connect(1, 3);
    network.install();
    install(0, true);
    send(1);
  }

  void install(std::uint8_t path_of_all_flows, bool is_in_doubt) {
    const std::array ids{network.id_of({1, 2, 3}), network.id_of({1, 3})};
    const std::array<PathGroup::Member, 2> pair{{{ids[0], 2, true}, {ids[1], 1, true}}};
    PathGroup::Buckets buckets;
    buckets.fill(path_of_all_flows);
    const std::array changes{
        PathTable::Change{RouterId{3}, std::make_shared<PathGroup>(PairStatus::kFound, pair, buckets)}};
    const Address link{RouterId{1}, PortNumber{2}};
    const std::array links{Link{link, {RouterId{2}, PortNumber{1}}}};
    const auto shape = std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}}, links);
    const auto table = std::make_shared<ForwardingTable>(*network.routers[1].table());
    table->paths = std::make_shared<PathTable>(PathTable{}, changes);
    table->recent_costs = std::make_shared<RecentCosts>(RecentCosts{std::make_shared<Graph>(Graph{shape})});
    if (is_in_doubt) table->doubted_links = std::make_shared<FailedLinks>(std::vector{link});
    network.at(1).install(table);
  }

  void send(std::uint8_t number) {
    Bytes packet = ip_packet(flow_between(1, 3), 100);
    packet.back() = number;
    network.inject(1, packet);
    network.run_for(10ms);
  }

  WiredRouters network{3};
};

TEST_F(WaitingPacket, IsNotPassedWhenItsFlowMovesToAnotherPath) {
  ASSERT_TRUE(network.deliveries.empty());
  install(1, true);
  send(2);
  network.give_up();
  ASSERT_EQ(network.deliveries.size(), 2);
  EXPECT_EQ(network.deliveries.front().packet.back(), 1);
}

TEST_F(WaitingPacket, KeepsItsPathIfItsFlowMovesOnlyAsTheDoubtEnds) {
  install(0, true);
  network.run();
  ASSERT_TRUE(network.deliveries.empty());
  install(1, false);
  network.run();
  EXPECT_THAT(network.visits, ElementsAre(1, 2, 3));
}

// A quarter of 200 Mbit/s, for 200 ms. What leaves beside a suspect link is downgraded.
TEST_F(WaitingPacket, StillLeavesDuringTheDoubtIfAMebibyteWaitsWithIt) {
  constexpr std::size_t kPackets = 1000;
  for (std::size_t count = 1; count < kPackets; ++count) {
    network.inject(1, ip_packet(flow_between(1, 3), 1250));
    if (count % 5 == 0) network.run_for(1ms);
  }
  const std::size_t left_early = network.deliveries.size();
  install(0, false);
  network.run();
  ASSERT_EQ(network.deliveries.size(), kPackets);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(left_early, 0), "left_early");
}

// Router 2 dies. Its other neighbour notices first, so the route to 3 moves before router 1's own link fails.
TEST(QueuedPacket, LeavesAFailedLinkThatItsRouteHadAlreadyLeft) {
  WiredRouters network(3);
  network.connect(1, 3);
  const auto install = [&](PortNumber port_to_egress, std::vector<Address> failed) {
    const auto table = std::make_shared<ForwardingTable>(*network.routers[1].table());
    const auto routes = std::make_shared<RouteTable>(*table->routes);
    (*routes)[3].port = port_to_egress;
    table->routes = routes;
    table->failed_links = std::make_shared<FailedLinks>(std::move(failed));
    network.at(1).install(table);
    network.run_for(5ms);
  };
  network.install();
  install(PortNumber{2}, {});
  network.is_cut = [](int from, int to) { return from == 2 || to == 2; };
  for (int count = 0; count < 2; ++count) {  // The first is lost, and so the second is kept back.
    network.inject(1, ip_packet(flow_between(1, 3), 100));
    network.run_for(100ms);
  }
  install(PortNumber{3}, {});
  ASSERT_TRUE(network.deliveries.empty());
  install(PortNumber{3}, {{RouterId{1}, PortNumber{2}}});
  EXPECT_EQ(network.deliveries.size(), 1);
}

}  // namespace
}  // namespace plantain
