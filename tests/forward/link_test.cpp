#include <gmock/gmock.h>

#include <random>

#include "core/wire/datagram.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

constexpr std::size_t kPackets = 400;

// Injects distinct packets of every size at router 1, and returns what router 2 should deliver.
std::vector<Bytes> send_assorted(WiredRouters& network, std::mt19937& random) {
  std::vector<Bytes> expected;
  for (std::uint32_t i = 0; i < kPackets; ++i) {
    const Flow flow = flow_between(1, 2, i % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6);
    const Bytes packet = ip_packet(flow, 48 + random() % (kCustomerMtu - 47), i);
    network.inject(1, packet);
    expected.push_back(one_hop_later(packet));
    if (random() % 100 == 0) network.flush();
  }
  network.flush();
  return expected;
}

std::vector<Bytes> delivered(const WiredRouters& network) {
  std::vector<Bytes> packets;
  packets.reserve(network.deliveries.size());
  for (const auto& delivery : network.deliveries) packets.push_back(delivery.packet);
  return packets;
}

std::vector<std::string> sorted(const std::vector<Bytes>& packets) {
  std::vector<std::string> all;
  all.reserve(packets.size());
  for (const Bytes& packet : packets) all.emplace_back(packet.begin(), packet.end());
  std::sort(all.begin(), all.end());
  return all;
}

struct Underlay : testing::TestWithParam<std::size_t> {
  Underlay() {
    network.connect(1, 2, GetParam());
    network.install();
  }
  WiredRouters network{2};
  std::mt19937 random{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Capacities, Underlay, testing::Values(1232, 1252, 1372, 1472, 8972, 65'507));

TEST_P(Underlay, CarriesEverySizeIntactAndInOrder) {
  const std::vector<Bytes> expected = send_assorted(network, random);
  for (const auto& next : network.in_flight) EXPECT_LE(next.datagram.size(), GetParam());
  network.run();
  EXPECT_TRUE(delivered(network) == expected);
}

TEST_P(Underlay, ReorderedAndDuplicatedSegmentsDeliverEachPacketOnce) {
  const std::vector<Bytes> expected = send_assorted(network, random);
  const std::size_t segments = network.in_flight.size();
  for (std::size_t i = 0; i < segments; ++i) network.in_flight.push_back(network.in_flight[i]);
  std::shuffle(network.in_flight.begin(), network.in_flight.end(), random);
  network.run();
  EXPECT_TRUE(sorted(delivered(network)) == sorted(expected));
  EXPECT_EQ(network.drops(2, DatagramDrop::kReplayed), segments);
  EXPECT_EQ(network.at(2).arrivals(PortNumber{1}).expected, segments);
  EXPECT_EQ(network.at(2).arrivals(PortNumber{1}).accepted, segments);
}

TEST_P(Underlay, ALostSegmentCostsOnlyThePacketsThatTouchIt) {
  const auto expected = sorted(send_assorted(network, random));
  const std::size_t lost_bytes = network.in_flight[1].datagram.size();
  network.in_flight.erase(network.in_flight.begin() + 1);
  network.run();
  const auto arrived = sorted(delivered(network));
  std::vector<std::string> missing;
  std::set_difference(expected.begin(), expected.end(), arrived.begin(), arrived.end(),
                      std::back_inserter(missing));
  EXPECT_EQ(arrived.size() + missing.size(), kPackets);
  std::size_t missing_bytes = 0;
  for (const std::string& packet : missing) missing_bytes += packet.size();
  EXPECT_LT(missing_bytes, lost_bytes + 2 * kCustomerMtu);
  const DataArrivals arrivals = network.at(2).arrivals(PortNumber{1});
  EXPECT_EQ(arrivals.expected - arrivals.accepted, 1);
}

TEST(Spanning, OrphanedPiecesAreGivenUpAndCountedWhenSlotsRunOut) {
  WiredRouters network(2, {.reassembly_slots = 4});
  for (int i = 0; i < 10; ++i) {
    network.inject(1, ip_packet(flow_between(1, 2), kCustomerMtu));
    network.flush();
    network.in_flight.pop_back();
  }
  network.carry(1, 2, kCustomerMtu);
  EXPECT_EQ(network.deliveries.size(), 1);
  EXPECT_EQ(network.drops(2, PacketDrop::kIncomplete), 7);
}

TEST(Spanning, APieceWaitsASecondForTheRestAndNoLonger) {
  for (const Duration wait : {999ms, 1000ms}) {
    WiredRouters network(2);
    network.inject(1, ip_packet(flow_between(1, 2), kCustomerMtu));
    network.flush();
    network.at(2).receive(network.in_flight.front().datagram);
    network.in_flight.erase(network.in_flight.begin());
    EXPECT_EQ(network.at(2).age_pieces({}), Instant(1s));
    network.at(2).age_pieces(Instant(wait));
    network.run();
    EXPECT_EQ(network.deliveries.size(), wait < 1s ? 1 : 0);
    EXPECT_EQ(network.drops(2, PacketDrop::kIncomplete), wait < 1s ? 0 : 1);
  }
}

struct OneDatagram : testing::Test {
  OneDatagram() {
    network.inject(1, ip_packet(flow_between(1, 2), 100));
    network.flush();
    datagram = network.in_flight.front().datagram;
    network.in_flight.clear();
  }
  WiredRouters network{3};
  Bytes datagram;
};

TEST_F(OneDatagram, NoChangedBitOrShortenedCopyIsAccepted) {
  for (std::size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= 1 << bit % 8;
    network.at(2).receive(changed);
    network.at(2).receive(ByteView(datagram).first(bit / 8));
  }
  std::uint64_t counted = 0;
  network.at(2).counters().datagram_drops.for_each(
      [&](std::string_view, std::uint64_t count) { counted += count; });
  EXPECT_EQ(counted, datagram.size() * 16);
  EXPECT_TRUE(network.deliveries.empty());
  network.at(2).receive(datagram);
  EXPECT_EQ(network.deliveries.size(), 1);
}

TEST_F(OneDatagram, IsRefusedByAnotherRouterAndByALaterSession) {
  network.at(3).receive(datagram);
  network.connect(1, 2);
  network.install();
  network.at(2).receive(datagram);
  EXPECT_EQ(network.drops(2, DatagramDrop::kUnknownSession), 1);
  EXPECT_EQ(network.drops(3, DatagramDrop::kUnknownSession), 1);
}

TEST_F(OneDatagram, CountersAndWindowsSurviveAKeyRollAndAnAbsenceFromTheTable) {
  network.at(2).receive(datagram);
  network.routers[1].ports[2] = network.routers[2].ports[1] = {};
  network.install();
  const NumberedKey next{KeyId{2}, {42}};
  LinkSession sender = session_between(1, 2);
  LinkSession receiver = session_between(2, 1);
  sender.send_key = next;
  receiver.receive_keys.push_back(next);
  network.routers[1].connect(sender);
  network.routers[2].connect(receiver);
  network.carry(1, 2);
  network.at(2).receive(datagram);
  EXPECT_EQ(network.deliveries.size(), 2);
  EXPECT_EQ(network.drops(2, DatagramDrop::kReplayed), 1);
}

TEST_F(OneDatagram, WhatCameBeforeTheSessionWasKnownIsNotLinkLoss) {
  network.carry(1, 2);
  EXPECT_EQ(network.at(2).arrivals(PortNumber{1}).expected, 1);
}

TEST(Workers, ALaneIsAcceptedOnlyByTheWorkerThatHoldsItsWindow) {
  WiredRouters network(2, {.worker = 0, .workers = 2});
  network.carry(1, 2);
  network.carry(2, 1);
  EXPECT_EQ(network.drops(2, DatagramDrop::kWrongWorker), 1);
  ASSERT_EQ(network.deliveries.size(), 1);
  EXPECT_EQ(network.deliveries[0].router, 1);
}

TEST(FaultyNeighbor, AuthenticNonsenseIsCountedAndLeavesTheLinkWorking) {
  WiredRouters network(3);
  network.use_path({1, 2, 3});
  network.install();
  Authenticator signer(session_between(1, 2).send_key.key);
  std::mt19937 random(5);
  for (int round = 0; round < 3000; ++round) {
    for (int i = 0; i < 3; ++i)
      network.inject(1, ip_packet(flow_between(1, 3), i == 0 ? 30 : 30 + random() % 1400));
    network.flush();
    for (auto& [to, datagram] : network.in_flight) {
      datagram[kHeaderSize + random() % std::min<std::size_t>(64, body_of(datagram).size())] = random();
      signer.sign(datagram);
    }
    network.run();
  }
  EXPECT_GT(network.drops(2, PacketDrop::kMalformedRecord), 0);
  EXPECT_GT(network.drops(2, DatagramDrop::kMalformed), 0);
  network.deliveries.clear();
  network.carry(1, 3, kCustomerMtu);
  EXPECT_EQ(network.deliveries.size(), 1);
}

}  // namespace
}  // namespace plantain
