#include <gtest/gtest.h>

#include <random>

#include "core/forward/edge_policy.hpp"
#include "core/forward/icmp.hpp"
#include "core/link/arq/bundler.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

TEST(PackedPlace, HoldsEveryPlaceThatTheSmallestDatagramsCanGive) {
  for (std::uint16_t back = 1; back <= kMostDatagramsBack; ++back) {
    for (std::size_t offset = sizeof(RecordHeader) + (back - 1) * kLeastRoom; offset < kMaxRecordSize;
         ++offset) {
      for (const std::size_t continued : {std::size_t{1}, kMaxRecordSize - offset}) {
        const StreamPlace place{std::uint16_t(continued), std::uint16_t(offset), back};
        ASSERT_EQ(PackedPlace(place).unpacked(), place);
      }
    }
  }
}

TEST(PackedPlace, OfASmallRecordIsAsTheLastReleaseWritesIt) {
  Bytes bytes;
  append(bytes, PackedPlace({0x123, 0xabc, 7}));
  EXPECT_EQ(bytes, (Bytes{0x23, 0x01, 0xbc, 0x7a}));
}

struct Jumbos : testing::Test {
  void connect(int a, int b, std::size_t capacity) {
    for (const auto& [self, neighbor] : {std::pair(a, b), std::pair(b, a)}) {
      LinkSession session = session_between(self, neighbor, generation);
      session.datagram_capacity = capacity;
      network.routers[self].connect(session);
    }
    ++generation;
  }

  // Router 1 believes that router 3 takes `believed`.
  void install(std::uint16_t believed = kLargestJumbo, std::uint16_t taken = kLargestJumbo) {
    for (auto& [id, router] : network.routers) {
      auto table = std::make_shared<ForwardingTable>(*router.table());
      table->edge =
          std::make_shared<EdgePolicy>(EdgePolicy::Settings{}, std::make_shared<RecentDeliveries>(id));
      if (id == 1)
        table->packet_limits =
            std::make_shared<PacketLimits>(PacketLimits{kLargestJumbo, {0, 0, 0, believed}});
      if (id == 3) table->packet_limits = std::make_shared<PacketLimits>(PacketLimits{taken});
      network.at(id).install(table);
    }
  }

  void send(Bytes packet) {
    network.deliveries.clear();
    network.inject(1, std::move(packet));
    network.run();
  }

  static Bytes ipv4_packet(std::size_t size, std::uint16_t flags) {
    Bytes packet = ip_packet(flow_between(1, 3), size);
    store_be16(&packet[kIpv4FragmentOffset], flags);
    set_ip_length(packet);
    return packet;
  }

  void expect_limit(std::size_t mtu) {
    for (const Bytes& packet :
         {ip_packet(flow_between(1, 3, IpFamily::kV6), mtu + 1), ipv4_packet(9000, kDontFragment)}) {
      send(packet);
      ASSERT_EQ(network.deliveries.size(), 1);
      const auto& [router, error, mark] = network.deliveries[0];
      EXPECT_EQ(router, 1);
      ASSERT_TRUE(is_icmp_error(error));
      EXPECT_EQ(load_be16(&error[ip_header_size(error) + 6]), mtu);
    }
    const Bytes whole = ipv4_packet(9000, 0);
    send(whole);
    Bytes joined(whole.begin(), whole.begin() + kIpv4HeaderSize);
    for (const auto& [router, piece, mark] : network.deliveries) {
      EXPECT_EQ(router, 3);
      EXPECT_LE(piece.size(), mtu);
      append_bytes(joined, ByteView(piece).subspan(kIpv4HeaderSize));
    }
    EXPECT_EQ(joined, whole);
  }

  WiredRouters network{3};
  std::uint8_t generation = 2;
};

TEST_F(Jumbos, CrossLinksOfAnySizeWholeThoughDatagramsAreLostAndShuffled) {
  std::mt19937 random(1);
  for (const std::size_t capacity :
       {kSmallestDatagram, std::size_t{1472}, std::size_t{8972}, std::size_t{65'507}}) {
    connect(1, 2, capacity);
    connect(2, 3, capacity);
    install();
    std::vector<Bytes> expected;
    network.deliveries.clear();
    for (int i = 0; i < 200; ++i) {
      const Bytes packet =
          ip_packet(flow_between(1, 3), i % 2 == 0 ? kLargestJumbo : 64 + random() % 9153, random());
      expected.push_back(one_hop_later(packet));
      network.inject(1, packet);
      if (i % 10 != 9) continue;
      network.flush();
      std::ranges::shuffle(network.in_flight, random);
      if (i == 99) network.in_flight.pop_back();
      network.run_for(50ms);
    }
    std::vector<Bytes> delivered;
    delivered.reserve(expected.size());
    for (const auto& delivery : network.deliveries) delivered.push_back(delivery.packet);
    EXPECT_TRUE(std::ranges::is_permutation(delivered, expected)) << capacity;
  }
}

TEST_F(Jumbos, TheIngressKeepsToWhatTheEgressTakes) {
  connect(1, 2, 1472);
  connect(2, 3, 1472);
  install(4000);
  expect_limit(4000);
  EXPECT_EQ(network.drops(1, PacketDrop::kTooBig), 2);
}

TEST_F(Jumbos, AnEgressThatHasJustLoweredItsLimitAnswersOrCuts) {
  connect(1, 2, 1472);
  connect(2, 3, 1472);
  install(kLargestJumbo, 2000);
  expect_limit(2000);
  EXPECT_EQ(network.drops(3, PacketDrop::kTooBig), 2);
}

}  // namespace
}  // namespace plantain
