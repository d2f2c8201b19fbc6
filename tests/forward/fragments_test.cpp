// Rule P5: a full queue drops whole datagrams, and otherwise fragments pass like any packet.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "core/forward/edge_policy.hpp"
#include "core/forward/fragment_fates.hpp"
#include "core/forward/fragment_order.hpp"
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

TEST_P(Fragments, AFullQueueDropsWholeDatagramsThoughHundredsInterleave) {
  constexpr std::size_t kSenders = 300;
  constexpr std::size_t kPieces = 5;
  WiredRouters network(3);
  network.routers[1].ports[2].capacity = 5e6;  // Of 6.2 MB a second.
  network.install();
  std::mt19937 random(1);
  std::vector<std::vector<Bytes>> unsent(kSenders);
  for (std::uint16_t id = 0, sent = 0; sent < 4000 * kPieces;) {
    std::vector<Bytes>& pieces = unsent[random() % kSenders];
    if (pieces.empty() && id < 4000) pieces = pieces_of(GetParam(), id++, kPieces);
    if (pieces.empty()) continue;
    network.inject(1, pieces.front());
    pieces.erase(pieces.begin());
    if (++sent % 5 == 0) network.run_for(1ms);
  }
  network.run_for(2s);
  Reassembly host;
  for (const auto& delivery : network.deliveries) host.take(delivery.packet);
  ASSERT_GT(network.drops(1, PacketDrop::kQueueFull), 1000U);
  EXPECT_GT(host.whole(kPieces), 2800U);
  EXPECT_EQ(host.orphans(kPieces), 0U);
}

std::vector<Bytes> pieces_of_udp(IpFamily family, std::uint16_t id, std::size_t count) {
  std::vector<Bytes> pieces = pieces_of(family, id, count);
  store_be16(&pieces[0][pieces[0].size() - kPieceBytes + 4], count * kPieceBytes);
  return pieces;
}

TEST_P(Fragments, ABurstFromManySendersGetsAsManyWholeDatagramsThroughAsTheQueueHolds) {
  constexpr std::size_t kPieces = 25;
  for (const std::size_t senders : {15, 40, 100}) {
    WiredRouters network(3);
    network.routers[1].ports[2].capacity = 1.25e6;  // Half a second holds 20.
    network.install();
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      for (std::size_t id = 0; id < senders; ++id)
        network.inject(1, pieces_of_udp(GetParam(), id, kPieces)[piece]);
      network.run_for(4ms);
    }
    network.run_for(2s);
    Reassembly host;
    for (const auto& delivery : network.deliveries) host.take(delivery.packet);
    EXPECT_GE(host.whole(kPieces), std::min<std::size_t>(senders, 19)) << senders;
    EXPECT_EQ(host.orphans(kPieces), 0U) << senders;
  }
}

TEST_P(Fragments, FirstPiecesWhoseRestNeverComesTakeNoRoom) {
  WiredRouters network(3);
  network.routers[1].ports[2].capacity = 1.25e6;
  network.install();
  for (std::uint16_t id = 0; id < 500; ++id) {
    network.inject(1, pieces_of_udp(GetParam(), id, 50)[0]);
    network.run_for(2ms);
  }
  EXPECT_EQ(network.deliveries.size(), 500U);
}

// A host tells a stale piece from a new datagram's by how many came between them, so none may be held back.
TEST_P(Fragments, WhateverWasLostBeforeEachPieceLeavesAtOnce) {
  WiredRouters network(3);
  network.routers[3].edge =
      std::make_shared<EdgePolicy>(EdgePolicy::Settings{}, std::make_shared<RecentDeliveries>(1));
  network.install();
  std::mt19937 random(1);
  for (std::uint16_t number = 0; number < 2000; ++number) {
    std::vector<Bytes> pieces = pieces_of(GetParam(), number % 700, 3);
    std::ranges::shuffle(pieces, random);
    if (random() % 2 == 0) pieces.pop_back();
    for (Bytes& piece : pieces) {
      network.deliveries.clear();
      network.inject(1, piece);
      network.run_for(1ms);
      lower_ttl(piece);
      ASSERT_EQ(network.deliveries.size(), 1U) << number;
      ASSERT_EQ(network.deliveries[0].packet, piece) << number;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Versions, Fragments, testing::Values(IpFamily::kV4, IpFamily::kV6));

TEST(FragmentAdmission, StillUnderestimatesTheFirstBurstOfDatagramsThatStateNoSize) {
  constexpr std::size_t kPieces = 25;
  WiredRouters network(3);
  network.routers[1].ports[2].capacity = 1.25e6;
  network.install();
  const auto orphans_of_burst = [&](std::uint16_t first_id) {
    for (std::size_t place = 0; place < kPieces; ++place) {
      for (std::uint16_t sender = 0; sender < 60; ++sender) {
        Bytes piece = pieces_of(IpFamily::kV4, first_id + sender, kPieces)[place];
        piece[9] = IPPROTO_ESP;
        set_ipv4_checksum(piece);
        network.inject(1, piece);
      }
      network.run_for(4ms);
    }
    network.run_for(3s);
    Reassembly host;
    for (const auto& delivery : std::exchange(network.deliveries, {})) host.take(delivery.packet);
    EXPECT_GE(host.pieces.size(), 19U);
    return host.orphans(kPieces);
  };
  const std::size_t of_first = orphans_of_burst(0);
  EXPECT_EQ(orphans_of_burst(100), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(of_first, 0U), "of_first");
}

TEST(FragmentOrder, RepairsOnTwoLinksLeaveEveryPieceInItsPlace) {
  WiredRouters network(3);
  std::mt19937 random(1);
  std::vector<Bytes> sent;
  for (std::uint16_t id = 0; id < 600; ++id) {
    for (Bytes& piece : pieces_of(IpFamily::kV4, id, 3)) {
      network.inject(1, piece);
      lower_ttl(piece);
      sent.push_back(piece);
      network.flush();
    }
    for (const auto& next : std::exchange(network.in_flight, {})) {
      if (random() % 20 != 0) network.at(next.to).receive(next.datagram);
    }
    if (id % 50 == 0) network.run_for(10ms);
  }
  network.run_for(500ms);
  ASSERT_EQ(network.deliveries.size(), sent.size());
  for (std::size_t n = 0; n < sent.size(); ++n) ASSERT_EQ(network.deliveries[n].packet, sent[n]) << n;
}

TEST(FragmentOrder, PiecesBehindARepairThatNeverComesLeaveInTimeAndHoldUpNoOtherPacket) {
  WiredRouters network(3);
  network.inject(1, ip_packet(flow_between(1, 3), 100));
  network.flush();
  network.in_flight.clear();
  for (const Bytes& piece : pieces_of(IpFamily::kV4, 1, 3)) network.inject(1, piece);
  network.inject(1, ip_packet(flow_between(1, 3), 200));
  network.flush();
  network.is_cut = [](int from, int to) { return from + to == 3; };
  network.run();
  EXPECT_EQ(network.deliveries.size(), 1U);
  network.run_for(FragmentOrder::kLongestWait);
  EXPECT_EQ(network.deliveries.size(), 4U);
}

TEST(FragmentOrder, APieceThatHasWaitedOnAnEarlierLinkWaitsLessAndPassesNoOther) {
  FragmentOrder order;
  std::uint64_t passed = 0;
  const auto pass = [&](ByteView, const Crossing& crossing) { EXPECT_EQ(crossing.begins_in, ++passed); };
  const Instant start{1h};
  order.hold({}, {.begins_in = 1}, true, start, pass);
  order.hold({}, {.begins_in = 2}, true, start, pass, 300ms);
  order.hold({}, {.begins_in = 3}, true, start, pass);
  EXPECT_EQ(order.age(start, pass), start + 100ms);
  EXPECT_EQ(order.age(start + 100ms, pass), start + FragmentOrder::kLongestWait);
  EXPECT_EQ(passed, 2U);
}

TEST(FragmentOrder, PiecesWaitForARepairOnEveryLinkIfTheyStillArriveWithinASecond) {
  for (int links = 2; links <= 6; ++links) {
    for (const Duration in_fibre : {200ms, 300ms, 400ms, 500ms}) {
      const Duration round_trip = 2 * in_fibre / links;
      const Duration repair = round_trip + 5ms;
      const Instant start{1h};
      const auto pass = [](ByteView, const Crossing&) {};
      Duration waited{};
      for (int link = 0; link < links; ++link) {
        FragmentOrder order;
        order.hold({}, {.begins_in = 1}, true, start, pass, waited, round_trip);
        const Instant deadline = order.age(start, pass);
        if (deadline != kNever) waited += std::min(deadline - start, repair);
      }
      if (in_fibre <= 300ms) {
        EXPECT_EQ(waited, links * repair) << links << " links, " << in_fibre / 1ms << " ms";
      } else if (links == 2) {
        EXPECT_LE(waited + in_fibre, 1010ms) << in_fibre / 1ms << " ms";
      }
    }
  }
}

// Linux then gives the repaired piece's datagram up. Waiting would make all the others over a second late.
TEST(FragmentOrder, StillLetsPiecesPassARepairOnASecondLongLink) {
  FragmentOrder order;
  std::size_t passed_the_gap = 0;
  const auto pass = [&](ByteView, const Crossing&) { ++passed_the_gap; };
  const Instant start{1h};
  const Duration round_trip = 400ms;
  for (std::uint64_t counter = 2; counter < 100; ++counter)
    order.hold({}, {.begins_in = counter}, true, start, pass, round_trip, round_trip);
  order.age(start + round_trip, pass);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(passed_the_gap, 64U), "passed_the_gap");
}

TEST(FragmentOrder, WhatWaitedForARepairLeavesInNoBurst) {
  FragmentOrder order;
  std::uint64_t passed = 1;
  const auto pass = [&](ByteView, const Crossing& crossing) { EXPECT_EQ(crossing.begins_in, ++passed); };
  Instant now{1h};
  for (std::uint64_t counter = 2; counter < 210; ++counter, now += 1ms) {
    const std::uint64_t before = passed;
    const Crossing crossing{.begins_in = counter, .progress = {.settled = counter < 100 ? 0 : counter}};
    order.must_hold(crossing) ? order.hold({}, crossing, true, now, pass) : pass({}, crossing);
    order.release(crossing.progress, now, pass);
    ASSERT_LE(passed - before, 2U);
  }
  EXPECT_EQ(passed, 209U);
}

TEST(FragmentOrder, ItsMemoryIsBoundedAndItDropsNothing) {
  FragmentOrder order;
  const Bytes record(1000);
  std::uint64_t passed = 0;
  const auto pass = [&](ByteView, const Crossing& crossing) { EXPECT_EQ(crossing.begins_in, ++passed); };
  for (std::uint64_t held = 1; held <= 50'000; ++held) {
    order.hold(record, {.begins_in = held}, held < 50'000, Instant{1h}, pass);
    ASSERT_LE((held - passed) * record.size(), FragmentOrder::kMostBytes);
  }
  EXPECT_EQ(passed, 50'000U);
}

TEST(FragmentFates, AFateLastsForOneGenerationOfTimeOrOfOtherDatagrams) {
  for (const bool by_time : {false, true}) {
    FragmentFates fates;
    std::uint64_t datagram = 0;
    fates.note({datagram, 0, 8}, false);
    Instant due = fates.age(Instant{1h});
    for (const std::optional<bool> expected : {std::optional(false), std::optional<bool>()}) {
      if (by_time) {
        due = fates.age(due);
      } else {
        for (std::size_t i = 0; i < FragmentFates::kLargestGeneration; ++i)
          fates.note({++datagram, 0, 8}, true);
      }
      EXPECT_EQ(fates.was_queued({0, 8, 16, true}), expected);
    }
    EXPECT_EQ(due == kNever, by_time);
  }
}

}  // namespace
}  // namespace plantain
