#include <gmock/gmock.h>

#include <set>

#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

struct Customer : testing::Test {
  void expect_refused(const Bytes& packet, PacketDrop reason) {
    const std::uint64_t before = network.drops(1, reason);
    network.inject(1, packet);
    network.flush();
    EXPECT_EQ(network.drops(1, reason), before + 1) << to_string(reason);
    EXPECT_TRUE(network.in_flight.empty());
  }
  WiredRouters network{3};
};

TEST_F(Customer, MayNotSendFromAnotherPrefix) {
  expect_refused(ip_packet(flow_between(2, 3), 100), PacketDrop::kForeignSource);
  expect_refused(ip_packet(flow_between(2, 3, IpFamily::kV6), 100), PacketDrop::kForeignSource);
}

TEST_F(Customer, MayNotInjectARoutersDatagram) {
  network.inject(2, ip_packet(flow_between(2, 1), 100));
  network.flush();
  expect_refused(std::exchange(network.in_flight, {}).front().datagram, PacketDrop::kMalformedIp);
}

TEST_F(Customer, BrokenPacketsAreRefusedWithTheirReason) {
  const Bytes good = ip_packet(flow_between(1, 3), 100);
  const auto with = [&](std::size_t at, std::uint8_t value) {
    Bytes packet = good;
    packet[at] = value;
    if (at != 10) set_ipv4_checksum(packet);
    return packet;
  };
  expect_refused({0x45}, PacketDrop::kMalformedIp);
  expect_refused({good.begin(), good.end() - 1}, PacketDrop::kMalformedIp);
  expect_refused(with(0, 0x44), PacketDrop::kMalformedIp);
  expect_refused(with(0, 0x55), PacketDrop::kMalformedIp);
  expect_refused(with(10, good[10] + 1), PacketDrop::kMalformedIp);
  expect_refused(with(8, 1), PacketDrop::kTtlExpired);
  expect_refused(ip_packet(flow_between(1, 3, IpFamily::kV6), kCustomerMtu + 1), PacketDrop::kTooBig);
  expect_refused(ip_packet(flow_between(1, 9), 100), PacketDrop::kNoPrefix);
}

TEST_F(Customer, APacketForTheSameRouterNeverEntersTheBackbone) {
  network.carry(1, 1);
  EXPECT_THAT(network.visits, testing::ElementsAre(1));
  EXPECT_EQ(network.deliveries.size(), 1);
}

TEST_F(Customer, AnEgressThatLostThePrefixDropsInsteadOfSendingOn) {
  network.routers[2].prefixes = {{prefix("10.2.0.0/16"), RouterId{3}}};
  network.carry(1, 2);
  EXPECT_THAT(network.visits, testing::ElementsAre(1, 2));
  EXPECT_EQ(network.drops(2, PacketDrop::kForeignDestination), 1);
}

TEST_F(Customer, PortsCountPacketsAndBytes) {
  network.carry(1, 3, 333);
  const ForwardCounters& transit = network.at(2).counters();
  EXPECT_EQ(transit.ports[1].bytes_in.value(), 333);
  EXPECT_EQ(transit.ports[3].packets_out.value(), 1);
  EXPECT_EQ(network.at(3).counters().packets(PacketTotal::kDelivered), 1);
}

TEST(Ttl, LoweringItKeepsEveryHeaderChecksumRight) {
  Bytes packet = ip_packet(flow_between(1, 2), 28);
  for (unsigned id = 0; id <= 0xffff; ++id) {
    store_be16(&packet[4], id);
    packet[8] = 2 + id % 254;
    set_ipv4_checksum(packet);
    const Bytes expected = one_hop_later(packet);
    ASSERT_TRUE(lower_ttl(packet));
    ASSERT_EQ(packet, expected);
  }
}

TEST(FlowHash, AllFragmentsOfADatagramHashAlike) {
  Bytes first = ip_packet(flow_between(1, 2), 100);
  Bytes last = first;
  store_be16(&first[6], 0x2000);
  store_be16(&last[6], 10);
  last[21] ^= 1;
  EXPECT_EQ(flow_hash(flow_of(first)), flow_hash(flow_of(last)));

  first = ip_packet(flow_between(1, 2, IpFamily::kV6), 100);
  first[6] = IPPROTO_FRAGMENT;
  last = first;
  last[43] ^= 8;
  last[49] ^= 1;
  EXPECT_EQ(flow_hash(flow_of(first)), flow_hash(flow_of(last)));
}

TEST(FlowHash, FindsPortsBehindIpv6Options) {
  Bytes packet = ip_packet(flow_between(1, 2, IpFamily::kV6), 100);
  packet[6] = IPPROTO_DSTOPTS;
  packet[40] = IPPROTO_TCP;
  packet[41] = 1;
  store_be16(&packet[56], 443);
  EXPECT_EQ(flow_of(packet).source_port, 443);
}

TEST(FlowHash, TunnelsAreToldApartByLabelSpiOrKeyButNotBySequenceNumber) {
  struct Tunnel {
    IpFamily family;
    std::uint8_t protocol, flags;
    std::size_t name, sequence;
  };
  using enum IpFamily;
  for (const Tunnel& tunnel : {Tunnel{kV6, IPPROTO_IPV6, 0, 3, 47},
                               {kV6, IPPROTO_ESP, 0, 43, 47},
                               {kV4, IPPROTO_ESP, 0, 23, 27},
                               {kV4, IPPROTO_GRE, 0x30, 27, 31},
                               {kV6, IPPROTO_GRE, 0xa0, 51, 45}}) {
    Bytes packet = ip_packet(flow_between(1, 2, tunnel.family), 100);
    packet[is_ipv4(packet) ? 9 : 6] = tunnel.protocol;
    store_be16(&packet[ip_header_size(packet)], tunnel.flags << 8);
    std::set<std::uint64_t> hashes;
    for (unsigned value = 0; value < 1024; ++value) {
      packet[tunnel.name] = value / 4;
      packet[tunnel.sequence] = value % 4;
      hashes.insert(flow_hash(packet));
    }
    EXPECT_EQ(hashes.size(), 256) << +tunnel.protocol;
  }
}

TEST(FlowHash, ConsecutivePortsReachEveryBucket) {
  std::set<std::uint64_t> buckets;
  for (Flow flow = flow_between(1, 2); flow.source_port < 1600; ++flow.source_port) {
    buckets.insert(flow_hash(flow_of(ip_packet(flow, 64))) >> 58);
  }
  EXPECT_EQ(buckets.size(), kFlowBuckets);
}

}  // namespace
}  // namespace plantain
