#include <gmock/gmock.h>

#include <random>

#include "core/forward/checksum.hpp"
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
}

TEST_P(Underlay, LostSegmentsAreRepairedAndNoPieceIsGivenUp) {
  const auto expected = sorted(send_assorted(network, random));
  std::erase_if(network.in_flight, [count = 0](const auto&) mutable { return ++count % 2 == 0; });
  network.run_for(500ms);
  EXPECT_TRUE(sorted(delivered(network)) == expected);
  EXPECT_EQ(network.drops(2, PacketDrop::kIncomplete), 0);
}

TEST(Spanning, APieceThatItsSenderGaveUpIsCountedAtBothEnds) {
  WiredRouters network(2);
  network.inject(1, ip_packet(flow_between(1, 2), kCustomerMtu));
  network.flush();
  network.in_flight.pop_back();
  network.is_cut = [](int, int) { return true; };
  network.run_for(1100ms);
  network.is_cut = [](int, int) { return false; };
  for (int i = 0; i < 10; ++i) network.carry(1, 2, kCustomerMtu);
  EXPECT_EQ(network.deliveries.size(), 10);
  EXPECT_EQ(network.drops(1, PacketDrop::kUnacknowledged), 1);
  EXPECT_EQ(network.drops(2, PacketDrop::kIncomplete), 1);
}

Bytes with_tos(Bytes packet, std::uint8_t tos) {
  if (!is_ipv4(packet)) return store_be16(packet.data(), 0x6000 | tos << 4), packet;
  packet[1] = tos;
  store_be16(&packet[10], 0);
  store(&packet[10], internet_checksum(ByteView(packet).first(kIpv4HeaderSize)));
  return packet;
}

TEST(OuterHeader, HasTheClassesDscpAndIsEcnCapableOnlyIfAllItsPacketsAre) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const auto outer_of = [&](const std::vector<std::uint8_t>& inner) {
      WiredRouters network(2);
      for (const std::uint8_t tos : inner)
        network.inject(1, with_tos(ip_packet(flow_between(1, 2, family), 100), tos));
      network.flush();
      std::vector<int> outer;
      outer.reserve(network.in_flight.size());
      for (const auto& next : network.in_flight) outer.push_back(next.tos);
      return outer;
    };
    EXPECT_THAT(outer_of({0, 0xb8}), testing::ElementsAre(0xb8, 0));
    EXPECT_THAT(outer_of({0xba, 0xc2}), testing::ElementsAre(0xba));
    EXPECT_THAT(outer_of({2, 0}), testing::ElementsAre(0));
  }
}

TEST(OuterHeader, ItsCongestionMarkReachesTheCustomerOrDropsAPacketThatCannotCarryIt) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    WiredRouters network(3);
    const Bytes packet = ip_packet(flow_between(1, 3, family), kCustomerMtu);
    for (const std::uint8_t tos : {2, 0}) {
      network.inject(1, with_tos(packet, tos));
      network.flush();
      network.in_flight.front().tos |= kCongestionExperienced;
      network.run();
    }
    EXPECT_THAT(delivered(network),
                testing::ElementsAre(one_hop_later(with_tos(packet, kCongestionExperienced))));
    EXPECT_EQ(network.drops(3, PacketDrop::kQueueFull), 1);
  }
}

TEST(OuterHeader, ItsEct1ReplacesOnlyEct0) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    for (const std::uint8_t inner : {0, 1, 2, 3}) {
      WiredRouters network(3);
      const Bytes packet = ip_packet(flow_between(1, 3, family), 100);
      network.inject(1, with_tos(packet, inner));
      network.flush();
      network.in_flight.front().tos = kEct1;
      network.run();
      EXPECT_THAT(delivered(network),
                  testing::ElementsAre(one_hop_later(with_tos(packet, inner == kEct0 ? kEct1 : inner))));
    }
  }
}

TEST(OuterHeader, ALinkThatMarksWhatIsNotEcnCapableCostsOnlyOnePacket) {
  WiredRouters network(3);
  for (int packet = 0; packet < 30; ++packet) {
    network.inject(1, ip_packet(flow_between(1, 3), 100));
    network.flush();
    network.in_flight.front().tos |= kCongestionExperienced;
    network.run_for(500ms);
  }
  EXPECT_EQ(network.deliveries.size(), 29);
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
  network.run_for(1100ms);
  network.at(2).receive(datagram);
  EXPECT_EQ(network.drops(2, DatagramDrop::kUnknownSession), 1);
  EXPECT_EQ(network.drops(3, DatagramDrop::kUnknownSession), 1);
}

TEST_F(OneDatagram, CountersAndWindowsSurviveAKeyRoll) {
  network.at(2).receive(datagram);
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

TEST_F(OneDatagram, ASessionThatHasEndedIsNeverTakenUpAgain) {
  const LinkTerms ended = std::exchange(network.routers[1].ports[2], {});
  network.install();
  network.run_for(2s);
  network.routers[1].ports[2] = ended;
  network.install();
  network.inject(1, ip_packet(flow_between(1, 2), 100));
  network.flush();
  EXPECT_TRUE(network.in_flight.empty());
}

TEST(Workers, ALaneIsAcceptedOnlyByTheWorkerThatHoldsItsWindow) {
  WiredRouters sender(2, {.links = {.worker = 1, .workers = 2}});
  WiredRouters receiver(2, {.links = {.worker = 0, .workers = 2}});
  sender.inject(1, ip_packet(flow_between(1, 2), 100));
  sender.flush();
  receiver.at(2).receive(sender.in_flight.front().datagram);
  EXPECT_EQ(receiver.drops(2, DatagramDrop::kWrongWorker), 1);
  sender.run();
  EXPECT_EQ(sender.deliveries.size(), 1);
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
    for (auto& [to, datagram, tos] : network.in_flight) {
      datagram[kHeaderSize + random() % std::min<std::size_t>(64, body_of(datagram).size())] = random();
      signer.sign(datagram);
    }
    network.run();
  }
  EXPECT_GT(network.drops(2, PacketDrop::kMalformedRecord), 0);
  EXPECT_GT(network.drops(2, DatagramDrop::kMalformed), 0);
  network.run_for(3s);
  network.deliveries.clear();
  network.carry(1, 3, kCustomerMtu);
  EXPECT_EQ(network.deliveries.size(), 1);
}

}  // namespace
}  // namespace plantain
