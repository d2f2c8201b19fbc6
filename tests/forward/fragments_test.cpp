// Rule P5: hosts are not left with pieces of datagrams that will never be whole.
#include <gmock/gmock.h>

#include <random>

#include "core/forward/edge_policy.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

constexpr std::size_t kPieceBytes = 1200;

std::vector<Bytes> pieces_of(IpFamily family, std::uint16_t id, std::size_t count) {
  const bool v4 = family == IpFamily::kV4;
  std::vector<Bytes> pieces;
  for (std::size_t n = 0; n < count; ++n) {
    Bytes& piece = pieces.emplace_back(ip_packet(
        flow_between(1, 3, family), kPieceBytes + (v4 ? kIpv4HeaderSize : kIpv6HeaderSize + 8), id));
    const bool has_more = n + 1 < count;
    if (v4) {
      store_be16(&piece[4], id);
      store_be16(&piece[kIpv4FragmentOffset], n * kPieceBytes / 8 | (has_more ? kMoreFragments : 0));
      set_ipv4_checksum(piece);
    } else {
      piece[kIpv6HeaderSize] = std::exchange(piece[6], IPPROTO_FRAGMENT);
      store_be16(&piece[kIpv6HeaderSize + 2], n * kPieceBytes + has_more);
      store<std::uint32_t>(&piece[kIpv6HeaderSize + 4], id);
    }
  }
  return pieces;
}

// What a host would make of the pieces that it was given.
struct Reassembly {
  void take(ByteView packet) { ++pieces[as_fragment(packet).value().datagram]; }
  std::size_t whole(std::size_t count) const {
    return std::ranges::count_if(pieces, [&](const auto& each) { return each.second == count; });
  }
  std::size_t orphans(std::size_t count) const {
    std::size_t total = 0;
    for (const auto& [datagram, held] : pieces) total += held < count ? held : 0;
    return total;
  }

  std::map<std::uint64_t, std::size_t> pieces;
};

class Fragments : public testing::TestWithParam<IpFamily> {};

TEST_P(Fragments, AFullQueueDropsWholeDatagrams) {
  WiredRouters network(3);
  for (const int from : {1, 2}) {
    network.routers[from].ports[from + 1].capacity = from == 1 ? 2.5e6 : 2e6;  // Of 3.1 MB a second.
    network.install();
  }
  for (std::uint16_t id = 0; id < 1000; ++id) {
    for (Bytes& piece : pieces_of(GetParam(), id, 5)) network.inject(1, std::move(piece));
    network.run_for(2ms);
  }
  network.run_for(2s);
  Reassembly host;
  for (const auto& delivery : network.deliveries) host.take(delivery.packet);
  ASSERT_GT(network.drops(1, PacketDrop::kQueueFull), 100U);
  ASSERT_GT(network.drops(2, PacketDrop::kQueueFull), 100U);
  EXPECT_GT(host.whole(5), 500U);
  EXPECT_LT(host.orphans(5), 50U);
}

TEST_P(Fragments, WhereverPiecesAreLostAHostGetsFewOfTheOthersAndEveryWholeDatagram) {
  WiredRouters network(3);
  network.routers[3].edge =
      std::make_shared<EdgePolicy>(EdgePolicy::Settings{}, std::make_shared<RecentDeliveries>(1));
  network.install();
  std::mt19937 random(1);
  std::size_t complete = 0;
  for (std::uint16_t id = 0; id < 2000; ++id) {
    std::vector<Bytes> pieces = pieces_of(GetParam(), id, 3);
    std::ranges::shuffle(pieces, random);
    random() % 2 == 0 ? pieces.pop_back() : void(++complete);
    for (Bytes& piece : pieces) network.inject(1, std::move(piece));
    network.run_for(1ms);
  }
  network.run_for(2 * FragmentGate::kLongestWait + 1s);
  Reassembly host;
  for (const auto& delivery : network.deliveries) host.take(delivery.packet);
  EXPECT_EQ(host.whole(3), complete);
  EXPECT_LE(host.orphans(3), FragmentGate::kMostOnTrust * 11 / 10);
  EXPECT_EQ(network.at(3).counters().packets(PacketTotal::kFragmentsWithheld) + host.orphans(3),
            2 * (2000 - complete));
}

INSTANTIATE_TEST_SUITE_P(Versions, Fragments, testing::Values(IpFamily::kV4, IpFamily::kV6));

struct Gate : testing::Test {
  // Returns how many left.
  std::size_t pass(const Bytes& piece) {
    std::size_t count = 0;
    given_up += gate.pass(piece, as_fragment(piece).value(), now, [&](ByteView) { ++count; });
    return count;
  }
  void use_up_trust() {
    for (std::uint16_t id = 1000; id < 2000; ++id) pass(pieces_of(IpFamily::kV4, id, 2)[0]);
  }

  FragmentGate gate;
  Instant now{1h};
  std::size_t given_up = 0;
};

TEST_F(Gate, DelaysNothingWhileDatagramsAreWholeAndAgainOnceHostsHaveForgottenTheOthers) {
  for (int round = 0; round < 2; ++round) {
    for (std::uint16_t id = 0; id < 1000; ++id) {
      for (const Bytes& piece : pieces_of(IpFamily::kV4, id, 4)) ASSERT_EQ(pass(piece), 1U);
    }
    use_up_trust();
    now += FragmentGate::kKeptByHosts;
  }
}

TEST_F(Gate, NeverJoinsAPieceToALaterDatagramWithTheSameNumber) {
  use_up_trust();
  const std::vector<Bytes> pieces = pieces_of(IpFamily::kV4, 0, 2);
  EXPECT_EQ(pass(pieces[1]), 0U);
  for (std::uint16_t id = 2000; id < 30'000; ++id) pass(pieces_of(IpFamily::kV4, id, 2)[0]);
  EXPECT_EQ(pass(pieces[0]), 0U);
  EXPECT_EQ(pass(pieces[1]), 2U);
  EXPECT_GT(given_up, 25'000U);  // So its memory is bounded too.
}

}  // namespace
}  // namespace plantain
