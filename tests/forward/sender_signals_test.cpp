// Rule P7.
#include <gtest/gtest.h>
#include <netinet/in.h>

#include "core/forward/ecn.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

constexpr std::size_t kPackets = 1000;

// The router that has the queue.
struct Signals : testing::TestWithParam<int> {
  void carry(Duration wait, std::uint8_t protocol, std::uint8_t ecn, std::size_t size = kCustomerMtu) {
    network.at(GetParam()).set_standing_wait(wait);
    Flow flow = flow_between(1, 3);
    flow.protocol = protocol;
    Bytes packet = ip_packet(flow, size);
    set_ecn(packet, ecn);
    network.deliveries.clear();
    for (std::size_t i = 0; i < kPackets; ++i) network.inject(1, packet);
    network.run();
    lost = kPackets - network.deliveries.size();
    marked = std::ranges::count_if(network.deliveries, [](const WiredRouters::Delivery& delivery) {
      return (tos_of(delivery.packet) & kEcnBits) == kCongestionExperienced;
    });
  }

  WiredRouters network{3};
  std::size_t lost = 0;
  std::size_t marked = 0;
};

INSTANTIATE_TEST_SUITE_P(Routers, Signals, testing::Values(1, 2, 3));

TEST_P(Signals, TcpLosesAFewPacketsWhileAQueueStands) {
  carry(1s, IPPROTO_TCP, 0);
  EXPECT_EQ(lost, kPackets / 64);
  EXPECT_EQ(network.at(GetParam()).counters().packets(PacketTotal::kSignalled), lost);
  carry(0s, IPPROTO_TCP, 0);
  EXPECT_EQ(lost, 0);
}

TEST_P(Signals, WhatCanCarryAMarkIsMarkedInstead) {
  for (const std::uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP}) {
    carry(1s, protocol, kEct0);
    EXPECT_EQ(lost, 0);
    EXPECT_GE(marked, kPackets / 64);
  }
}

TEST_P(Signals, TcpIsSparedWhileAFloodKeepsTheQueueStanding) {
  network.at(GetParam()).set_standing_wait(1s);
  Flow flow = flow_between(1, 3);
  for (std::size_t i = 0; i < kPackets; ++i) {
    flow.protocol = i % 5 == 4 ? IPPROTO_TCP : IPPROTO_UDP;
    network.inject(1, ip_packet(flow, kCustomerMtu));
  }
  network.run();
  EXPECT_EQ(network.deliveries.size(), kPackets);
}

TEST_P(Signals, TcpLosesItsShareThoughItTakesStrictTurnsWithUdp) {
  network.at(GetParam()).set_standing_wait(20ms);
  Flow flow = flow_between(1, 3);
  for (std::size_t i = 0; i < 8 * kPackets; ++i) {
    flow.protocol = i % 2 == 0 ? IPPROTO_TCP : IPPROTO_UDP;
    network.inject(1, ip_packet(flow, kCustomerMtu));
    if (i % 100 == 99) network.run();
  }
  EXPECT_NEAR(8.0 * kPackets - network.deliveries.size(), 4.0 * kPackets / 64, 20);
}

TEST_P(Signals, TcpInsideATunnelLosesAFewToo) {
  network.at(GetParam()).set_standing_wait(1s);
  constexpr std::size_t kVxlanHeaders = 50;
  for (const std::uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP}) {
    Flow inner = flow_between(7, 8);
    inner.protocol = protocol;
    Bytes packet = ip_packet(flow_between(1, 3), kCustomerMtu);
    std::fill(&packet[28], &packet[kVxlanHeaders], 0);
    packet[28] = packet[kVxlanHeaders - 2] = 8;
    std::ranges::copy(ip_packet(inner, kCustomerMtu - kVxlanHeaders), &packet[kVxlanHeaders]);
    network.deliveries.clear();
    for (std::size_t i = 0; i < kPackets; ++i) network.inject(1, packet);
    network.run();
    EXPECT_EQ(kPackets - network.deliveries.size(), protocol == IPPROTO_TCP ? kPackets / 64 : 0);
  }
}

TEST_P(Signals, PlainUdpAndAcknowledgementsAreSpared) {
  carry(1s, IPPROTO_UDP, 0);
  EXPECT_EQ(lost + marked, 0);
  carry(1s, IPPROTO_TCP, 0, 64);
  EXPECT_EQ(lost + marked, 0);
}

}  // namespace
}  // namespace plantain
