// Rule P3, and the duties of a router to its customers.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <ranges>
#include <thread>

#include "core/forward/checksum.hpp"
#include "core/forward/edge_policy.hpp"
#include "core/forward/fragments.hpp"
#include "core/forward/icmp.hpp"
#include "forward/wired_routers.hpp"
#include "support/resident_bytes.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

IpAddress address(std::string_view text) { return IpAddress::parse(text).value(); }

Bytes packet_between(std::string_view source, std::string_view destination, std::size_t size = 100) {
  return ip_packet({address(source), address(destination), IPPROTO_UDP, 1000, 80}, size);
}

Bytes with_ttl(Bytes packet, std::uint8_t ttl) {
  packet[ttl_offset(packet)] = ttl;
  set_ip_length(packet);
  return packet;
}

Bytes error_about(const Bytes& packet, const IpAddress& source) {
  IcmpBuffer buffer;
  const ByteView error = write_icmp_error(IcmpError::kTooBig, packet, source, kCustomerMtu, buffer);
  return {error.begin(), error.end()};
}

struct Edge : testing::Test {
  Edge() {
    for (const int id : {1, 2, 3}) set_policy(id, {});
  }

  void set_policy(int id, const EdgePolicy::Settings& settings) {
    network.routers[id].edge = std::make_shared<EdgePolicy>(settings, std::make_shared<RecentDeliveries>(id));
    network.install();
  }

  void advertise(int owner, std::string_view text) {
    for (auto& [id, router] : network.routers) router.prefixes.push_back({prefix(text), RouterId(owner)});
    network.install();
  }

  // Returns the routers that delivered something.
  std::vector<int> offer(int id, Bytes packet) {
    network.deliveries.clear();
    network.inject(id, std::move(packet));
    network.run();
    std::vector<int> routers;
    routers.reserve(network.deliveries.size());
    for (const auto& delivery : network.deliveries) routers.push_back(delivery.router);
    return routers;
  }

  Bytes delivered() const { return network.deliveries.at(0).packet; }

  WiredRouters network{3};
};

TEST_F(Edge, WithTheCheckOffAnyRoutableSourceEntersButNothingEntersTwice) {
  for (const int id : {1, 3}) set_policy(id, {.source_check = SourceCheck::kOff});
  EXPECT_THAT(offer(1, packet_between("127.0.0.1", "10.3.0.1")), IsEmpty());
  EXPECT_THAT(offer(2, packet_between("203.0.113.1", "10.3.0.1")), IsEmpty());
  ASSERT_THAT(offer(1, packet_between("203.0.113.1", "10.3.0.1")), ElementsAre(3));
  EXPECT_THAT(offer(3, delivered()), IsEmpty());
}

TEST_F(Edge, ASourceIsFeasibleUnderAnyOwnPrefixWhoeverHasALongerOne) {
  advertise(2, "10.1.77.0/24");
  EXPECT_THAT(offer(1, packet_between("10.1.77.1", "10.3.0.1")), ElementsAre(3));
  EXPECT_THAT(offer(1, packet_between("10.2.0.1", "10.3.0.1")), IsEmpty());
  advertise(1, "0.0.0.0/0");
  EXPECT_THAT(offer(1, packet_between("10.2.0.1", "10.3.0.1")), ElementsAre(3));
}

TEST_F(Edge, AFlowsNextPacketFollowsANewTable) {
  EXPECT_THAT(offer(1, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(3));
  advertise(2, "10.3.0.0/24");
  EXPECT_THAT(offer(1, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(2));
}

TEST_F(Edge, ExtraSourcesMayNest) {
  set_policy(1, {.extra_sources = {prefix("20.1.0.0/16"), prefix("20.0.0.0/8"), prefix("30.0.0.0/8")}});
  for (const auto* source : {"20.0.0.0", "20.1.0.1", "20.255.255.255", "30.0.0.1"}) {
    EXPECT_THAT(offer(1, packet_between(source, "10.3.0.1")), ElementsAre(3)) << source;
  }
  for (const auto* source : {"19.255.255.255", "21.0.0.0", "31.0.0.0"}) {
    EXPECT_THAT(offer(1, packet_between(source, "10.3.0.1")), IsEmpty()) << source;
  }
}

TEST_F(Edge, AnErrorFromAStrangeAddressEntersOnlyIfItIsAboutAPacketForThisRouter) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const IpAddress link = address(family == IpFamily::kV4 ? "198.51.100.2" : "2001:db8:ffff::2");
    Bytes error = error_about(ip_packet(flow_between(3, 1, family), 1500), link);
    EXPECT_THAT(offer(1, error), ElementsAre(3));
    EXPECT_THAT(offer(1, error_about(ip_packet(flow_between(3, 2, family), 100), link)), IsEmpty());
    error[ip_header_size(error) - 1] ^= 2;  // No longer for the quoted packet's sender.
    EXPECT_THAT(offer(1, with_ttl(error, 64)), IsEmpty());
  }
}

TEST_F(Edge, LocalAndGroupAddressesAreNeitherForwardedNorAnswered) {
  for (const auto* all : {"0.0.0.0/0", "::/0"}) advertise(1, all);
  for (const std::string odd :
       {"0.0.0.0", "127.0.0.1", "169.254.1.1", "224.0.0.5", "239.1.1.1", "255.255.255.255", "::", "::1",
        "::ffff:10.3.0.1", "fe80::1", "febf::1", "ff02::1"}) {
    const auto* plain = address(odd).family == IpFamily::kV4 ? "169.253.0.1" : "fec0::1";
    EXPECT_THAT(offer(1, packet_between(odd, plain)), IsEmpty()) << odd;
    EXPECT_THAT(offer(1, packet_between(plain, odd)), IsEmpty()) << odd;
    EXPECT_THAT(offer(1, packet_between(plain, plain)), ElementsAre(1));
  }
  EXPECT_EQ(network.drops(1, PacketDrop::kUnroutable), 24);
}

TEST_F(Edge, WhatTheHostSaysToItsOwnLinkIsNoLoss) {
  EXPECT_THAT(offer(1, packet_between("fe80::1", "ff02::2")), IsEmpty());
  EXPECT_THAT(offer(1, packet_between("::", "ff02::16")), IsEmpty());
  EXPECT_EQ(network.drops(1, PacketDrop::kUnroutable), 0);
  EXPECT_THAT(offer(1, packet_between("fe80::1", "ff05::2")), IsEmpty());
  EXPECT_EQ(network.drops(1, PacketDrop::kUnroutable), 1);
}

TEST_F(Edge, ADeliveredPacketCannotComeBackThoughItsDestinationHasMoved) {
  advertise(3, "0.0.0.0/0");
  ASSERT_THAT(offer(1, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(3));
  const Bytes handed_back = delivered();
  advertise(2, "10.3.0.0/24");
  network.stall_for(1h);  // A stall is no excuse.
  EXPECT_THAT(offer(3, handed_back), ElementsAre(1));
  EXPECT_TRUE(is_icmp_error(delivered()));
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 1);
  EXPECT_THAT(offer(3, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(2));
  network.run_for(5s);
  EXPECT_THAT(offer(3, handed_back), ElementsAre(2));
}

TEST_F(Edge, LocalTrafficGoesOnWhileWhatComesBackIsRefused) {
  const Flow flow = flow_between(1, 1);
  Flow other = flow;
  ++other.source_port;
  for (int round = 0; round < 3; ++round) {
    offer(1, with_ttl(ip_packet(other, 100), 255));
    offer(1, ip_packet(flow, 100));
    offer(1, delivered());
  }
  EXPECT_EQ(network.at(1).counters().packets(PacketTotal::kAdmitted), 6);
  EXPECT_EQ(network.drops(1, PacketDrop::kHandedBack), 3);
}

Bytes packet_from(std::uint32_t number, int to) {
  Flow flow = flow_between(1, to);
  store(flow.source.bytes.data(), number);
  return ip_packet(flow, 64);
}

TEST(RecentDeliveries, ItGrowsToHoldAFloodAndSparesAllOtherPackets) {
  RecentDeliveries deliveries(1);
  for (std::uint32_t i = 0; i < 20'000; ++i) deliveries.add(packet_from(i, 2), true);
  for (std::uint32_t i = 0; i < 20'000; ++i) {
    ASSERT_TRUE(deliveries.is_handed_back(packet_from(i, 2)));
    ASSERT_FALSE(deliveries.is_handed_back(packet_from(i, 3)));
    ASSERT_FALSE(deliveries.is_handed_back(packet_from(20'000 + i, 2)));
  }
}

TEST(RecentDeliveries, MillionsFromSeveralWorkersAreAllKnownAndNoFreshPacketIsRefused) {
  constexpr std::uint32_t kWorkers = 3;
#ifdef PLANTAIN_SANITIZED
  constexpr std::uint32_t kPackets = 100'000;  // ThreadSanitizer keeps a clock for each entry.
#else
  constexpr std::uint32_t kPackets = 4'500'000;
#endif
  RecentDeliveries deliveries(1);
  const auto deliver_share = [&](std::uint32_t worker) {
    Bytes packet = packet_from(0, 2);
    for (std::uint32_t i = worker; i < kPackets; i += kWorkers) {
      store(&packet[kIpv4SourceOffset], i);
      deliveries.add(packet, true);
    }
  };
  {
    std::array<std::jthread, kWorkers> workers;
    for (std::uint32_t i = 0; i < kWorkers; ++i) workers[i] = std::jthread(deliver_share, i);
  }
  Bytes packet = packet_from(0, 2);
  for (std::uint32_t i = 0; i < 2 * kPackets; i += 101) {
    store(&packet[kIpv4SourceOffset], i);
    ASSERT_EQ(deliveries.is_handed_back(packet), i < kPackets) << i;
  }
}

TEST(RecentDeliveries, TheMemoryOfABurstIsGivenBackThoughATrickleGoesOn) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "under a sanitizer the tables are in the heap";
#endif
  for (const std::uint32_t trickle : {0, 500}) {
    RecentDeliveries deliveries(1);
    const std::size_t before = resident_bytes();
    for (std::uint32_t i = 0; i < 600'000; ++i) deliveries.add(packet_from(i, 2), true);
    ASSERT_GT(resident_bytes(), before + (4 << 20));
    for (std::uint32_t tick = 0; tick < 40 && !deliveries.empty(); ++tick) {
      for (std::uint32_t i = 0; i < trickle; ++i) deliveries.add(packet_from(tick * trickle + i, 3), true);
      deliveries.age(Instant{} + tick * RecentDeliveries::kTick);
    }
    EXPECT_LT(resident_bytes(), before + (2 << 20)) << trickle;
  }
}

TEST(RecentDeliveries, NothingReturnsOrGoesEarlyWhenTheTicksComeRound) {
  RecentDeliveries deliveries(1);
  constexpr std::uint32_t kFlood = 3000;
  for (std::uint32_t i = 0; i < kFlood; ++i) deliveries.add(packet_from(i, 2), true);
  int returned = 0;
  int gone_early = 0;
  for (std::uint32_t tick = 0; tick < UINT16_MAX + 30; ++tick) {
    deliveries.age(Instant{} + tick * RecentDeliveries::kTick);
    deliveries.add(packet_from(tick, 3), true);
    if (tick < UINT16_MAX - 30) continue;
    gone_early += !deliveries.is_handed_back(packet_from(tick - RecentDeliveries::kTicksKept, 3));
    for (std::uint32_t i = 0; i < kFlood; ++i) returned += deliveries.is_handed_back(packet_from(i, 2));
  }
  EXPECT_EQ(returned, 0);
  EXPECT_EQ(gone_early, 0);
}

TEST(RecentDeliveries, ABurstIsAllKnownThoughAnotherWorkerFreesTheLastOnesMemory) {
  RecentDeliveries deliveries(1);
  Instant now{};
  const auto tick = [&] { deliveries.age(now += RecentDeliveries::kTick); };
  constexpr std::uint32_t kBurst = 3000;
  for (std::uint32_t first = 0; first < 40 * kBurst; first += kBurst) {
    for (unsigned i = 0; i < RecentDeliveries::kTicksKept; ++i) tick();
    const std::jthread other_worker(tick);
    for (std::uint32_t i = 0; i < kBurst; ++i) deliveries.add(packet_from(first + i, 2), true);
    for (std::uint32_t i = 0; i < kBurst; ++i)
      ASSERT_TRUE(deliveries.is_handed_back(packet_from(first + i, 2)));
  }
}

struct WayBack : Edge {
  WayBack() { advertise(1, "0.0.0.0/0"); }

  // Of a packet that its customer keeps for 900 ms, and then hands in at another router.
  std::size_t copies_after(Duration in_ingress, Duration in_fibre, Duration in_transit) {
    EXPECT_THAT(offer(2, packet_between("10.2.0.1", "10.3.0.1")), ElementsAre(3));
    Bytes back = delivered();
    network.deliveries.clear();
    network.run_for(900ms + in_ingress + in_fibre + in_transit);
    network.at(1).inject(back, in_ingress);
    network.flush();
    for (const auto& next : std::exchange(network.in_flight, {}))
      network.at(next.to).receive_burst(next.datagram, next.datagram.size(), next.tos, in_transit);
    network.run_for(3s);
    return network.deliveries.size();
  }
};

TEST_F(WayBack, BringsNoCopyHoweverLongItWaitsToBeRead) {
  for (const Duration in_ingress : {0ms, 150ms, 500ms, 800ms}) {
    for (const Duration in_transit : {0ms, 150ms, 500ms, 700ms, 950ms})
      EXPECT_EQ(copies_after(in_ingress, 0ms, in_transit), 0U) << in_ingress / 1ms << ' ' << in_transit / 1ms;
  }
  EXPECT_EQ(network.drops(1, PacketDrop::kTooLate), 0U);
  EXPECT_EQ(network.drops(2, PacketDrop::kTooLate), 6U);
}

TEST_F(WayBack, BringsNoCopyThoughALinkOnItIsSilentForAWhile) {
  std::vector<Bytes> back;
  for (std::size_t size = 100; size < 130; ++size) {
    EXPECT_THAT(offer(2, packet_between("10.2.0.1", "10.3.0.1", size)), ElementsAre(3));
    back.push_back(delivered());
    network.run_for(10ms);
  }
  network.deliveries.clear();
  network.run_for(650ms);
  network.is_cut = [](int from, int to) { return from + to == 3; };
  for (const Bytes& packet : back) {
    network.inject(1, packet);
    network.run_for(10ms);
  }
  network.is_cut = [](int, int) { return false; };
  network.run_for(1s);
  EXPECT_EQ(network.deliveries.size(), 0U);
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), back.size());
}

struct LongWayBack : WayBack {
  // The same, but where each link takes so long to cross.
  std::size_t copies_over(Duration one_way) {
    const auto run_for = [&](Duration time) {
      for (Duration spent{}; spent < time; spent += one_way) network.cross_in(one_way);
    };
    for (std::size_t size = 101; size < 160; ++size) {  // The links measure themselves.
      network.inject(1, packet_between("10.1.0.1", "10.3.0.1", size));
      network.inject(3, packet_between("10.3.0.1", "10.1.0.1", size));
      network.cross_in(one_way);
    }
    run_for(3s);
    network.deliveries.clear();
    network.inject(2, packet_between("10.2.0.1", "10.3.0.1"));
    network.cross_in(one_way);
    const Bytes back = delivered();
    network.deliveries.clear();
    run_for(1s / one_way * one_way);
    network.inject(1, back);
    run_for(5s);
    return network.deliveries.size();
  }
};

TEST_F(LongWayBack, BringsNoCopyThoughItIsLongInFibre) {
  EXPECT_EQ(copies_over(100ms), 0U);
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 1U);
}

TEST_F(LongWayBack, BringsNoCopyThoughItTakesOverASecond) {
  EXPECT_EQ(copies_over(900ms), 0U);
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 1U);
}

TEST_F(LongWayBack, DropsWhatIsOlderThanTheEgressRemembers) {
  EXPECT_EQ(copies_over(1600ms), 0U);
  EXPECT_GT(network.drops(3, PacketDrop::kTooLate), 0U);
}

TEST_F(WayBack, BringsNoCopyThoughEachOfItsLinksIsSilentInTurn) {
  for (const Duration silence : {300ms, 500ms, 600ms, 700ms, 750ms}) {
    network.run_for(4s);
    EXPECT_THAT(offer(2, packet_between("10.2.0.1", "10.3.0.1")), ElementsAre(3));
    const Bytes back = delivered();
    network.deliveries.clear();
    network.run_for(990ms);
    for (const int near : {1, 2}) {
      network.is_cut = [near](int from, int to) { return from + to == 2 * near + 1; };
      if (near == 1) network.inject(1, back);
      network.run_for(silence);
    }
    network.is_cut = [](int, int) { return false; };
    network.run_for(1s);
    EXPECT_EQ(network.deliveries.size(), 0U) << silence / 1ms;
  }
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 5U);
}

TEST_F(Edge, APacketIsKnownForAboutAsMuchLongerAsItHasWaited) {
  advertise(1, "0.0.0.0/0");
  const auto is_delivered_again = [&](Duration kept, Duration waited) {
    network.run_for(3s);
    EXPECT_THAT(offer(2, packet_between("10.2.0.1", "10.3.0.1")), ElementsAre(3));
    Bytes again = delivered();
    network.deliveries.clear();
    network.run_for(kept + waited);
    network.at(1).inject(again, waited);
    network.run();
    return !network.deliveries.empty();
  };
  for (Duration waited = 50ms; waited <= 900ms; waited += 50ms)
    EXPECT_FALSE(is_delivered_again(990ms, waited)) << waited / 1ms;
  for (const Duration waited : {50ms, 120ms, 200ms}) EXPECT_TRUE(is_delivered_again(1300ms, waited));
}

TEST_F(Edge, AnIdleEgressWakesForEachTickOfItsMemory) {
  EXPECT_THAT(offer(1, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(3));
  network.run_for(590ms);
  EXPECT_LE(network.at(3).advance(), Instant{1h} + 600ms);
}

TEST_F(Edge, ASendersExactRepeatsAllArrive) {
  advertise(3, "10.1.0.0/16");
  for (const int ingress : {1, 1, 3, 3, 1, 3})
    EXPECT_THAT(offer(ingress, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(3));
}

TEST_F(Edge, FreshPacketsEnterWhateverTheTtlOfTheirPairsOthers) {
  advertise(3, "10.1.0.0/16");
  Bytes packet = packet_between("10.1.0.1", "10.3.0.1");
  for (const int ttl : {255, 64, 128, 10, 9}) {
    for (const int ingress : {1, 3}) {
      ++packet.back();
      EXPECT_THAT(offer(ingress, with_ttl(packet, ttl)), ElementsAre(3));
    }
  }
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 0);
}

TEST(RecentDeliveries, AHighTtlIsForgottenThoughThePacketIsRepeatedWithALowOne) {
  RecentDeliveries deliveries(1);
  const Bytes packet = packet_between("10.1.0.1", "10.3.0.1");
  deliveries.add(with_ttl(packet, 254), true);
  for (unsigned tick = 0; tick <= RecentDeliveries::kTicksKept; ++tick) {
    EXPECT_TRUE(deliveries.is_handed_back(with_ttl(packet, 64)));
    deliveries.add(with_ttl(packet, 63), true);
    deliveries.age(Instant{} + tick * RecentDeliveries::kTick);
  }
  EXPECT_FALSE(deliveries.is_handed_back(with_ttl(packet, 64)));
  EXPECT_TRUE(deliveries.is_handed_back(with_ttl(packet, 63)));
}

TEST(RecentDeliveries, AThirdTtlIsKeptForItsSecondAndKeepsNoOtherForLong) {
  RecentDeliveries once(1);
  RecentDeliveries repeated(1);
  const Bytes packet = packet_between("10.1.0.1", "10.3.0.1");
  const std::array<std::uint8_t, 3> ttls{254, 127, 63};
  for (unsigned tick = 0; tick < 3 * RecentDeliveries::kTicksKept; ++tick) {
    if (tick < ttls.size()) once.add(with_ttl(packet, ttls[tick]), true);
    repeated.add(with_ttl(packet, ttls[std::min(tick, 2U)]), true);
    EXPECT_EQ(once.is_handed_back(with_ttl(packet, 63)), tick <= 2 + RecentDeliveries::kTicksKept);
    for (RecentDeliveries* each : {&once, &repeated}) each->age(Instant{} + tick * RecentDeliveries::kTick);
  }
  EXPECT_FALSE(repeated.is_handed_back(with_ttl(packet, 64)));
}

TEST(RecentDeliveries, APacketIsKnownForAsMuchLongerAsTheRoutersInputsLag) {
  for (const auto& [lag, known_for] : {std::pair(0ms, 1000ms), {650ms, 1700ms}, {60'000ms, 2500ms}}) {
    RecentDeliveries deliveries(1);
    deliveries.add(packet_from(1, 2), true);
    for (Duration time = RecentDeliveries::kTick; time < 4s; time += RecentDeliveries::kTick) {
      deliveries.age(Instant{time}, lag);
      EXPECT_EQ(deliveries.is_handed_back(packet_from(1, 2)), time <= known_for) << time / 1ms;
    }
  }
}

TEST(RecentDeliveries, OnlyAPacketThatHasWaitedIsKnownForLonger) {
  RecentDeliveries deliveries(1);
  const Bytes back = with_ttl(packet_from(1, 2), 5);
  deliveries.add(with_ttl(back, 7), false);
  for (Duration time = RecentDeliveries::kTick; time < 4s; time += RecentDeliveries::kTick) {
    deliveries.age(Instant{time});
    for (const Duration delay : {0s, 1s, 2s})
      EXPECT_EQ(deliveries.fall_in_ttl(deliveries.print(back), delay), time <= 1s + delay ? 2U : 0U)
          << time / 1ms;
  }
}

TEST(RecentDeliveries, AMiddleFragmentIsKnownByItsBytesHoweverItIsCut) {
  const Bytes whole = ip_packet({address("10.1.0.1"), address("10.3.0.1"), IPPROTO_UDP, 1000, 80}, 4000);
  Bytes other = whole;
  for (std::size_t at = kIpv4HeaderSize; at < other.size(); ++at) ++other[at];
  for (std::size_t mtu = 576; mtu <= kCustomerMtu; mtu += 44) {
    RecentDeliveries deliveries(1);
    for_each_fragment(whole, kCustomerMtu, [&](ByteView piece) { deliveries.add(piece, true); });
    for_each_fragment(other, mtu, [&](ByteView piece) {
      const Fragment place = as_fragment(piece).value();
      EXPECT_FALSE(place.begin != 0 && !place.is_last && deliveries.is_handed_back(piece)) << mtu;
    });
    for_each_fragment(whole, mtu,
                      [&](ByteView piece) { EXPECT_TRUE(deliveries.is_handed_back(piece)) << mtu; });
  }
}

std::vector<Bytes> pieces_of(const Bytes& whole, std::size_t mtu) {
  std::vector<Bytes> pieces;
  for_each_fragment(whole, mtu, [&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  return pieces;
}

// Two hosts behind a NAT use one number, and all but their first fragments are the same bytes.
TEST_F(Edge, AFreshDatagramArrivesInAnyOrderThoughItsLaterFragmentsWereJustDelivered) {
  advertise(3, "10.1.0.0/16");
  const auto pieces_from = [](std::uint16_t port, std::uint8_t ttl) {
    const Bytes whole = ip_packet({address("10.1.0.1"), address("10.3.0.1"), IPPROTO_UDP, port, 80}, 4000);
    return pieces_of(with_ttl(whole, ttl), kCustomerMtu);
  };
  for (const int ingress : {1, 3}) {
    std::array order{0, 1, 2};
    do {
      network.run_for(3s);
      for (const Bytes& piece : pieces_from(1000, 128)) ASSERT_THAT(offer(1, piece), ElementsAre(3));
      network.deliveries.clear();
      for (const int piece : order) {
        network.inject(ingress, pieces_from(1001, 64).at(piece));
        network.run_for(20ms);
      }
      ASSERT_EQ(network.deliveries.size(), 3U) << ingress << ": " << testing::PrintToString(order);

      for (const auto& delivery : std::exchange(network.deliveries, {}))
        network.inject(ingress, delivery.packet);
      network.run_for(200ms);
      for (const auto& delivery : network.deliveries)
        ASSERT_EQ(first_protocol(delivery.packet), IPPROTO_ICMP);
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_F(Edge, ALaterFragmentThatComesBackWithoutItsFirstIsDropped) {
  advertise(3, "10.1.0.0/16");
  for (const Bytes& piece : pieces_of(packet_between("10.1.0.1", "10.3.0.1", 4000), kCustomerMtu))
    ASSERT_THAT(offer(1, piece), ElementsAre(3));
  const Bytes back = delivered();
  network.deliveries.clear();
  network.run_for(990ms);  // It is forgotten during its wait.
  for (const int ingress : {1, 3}) network.inject(ingress, back);
  network.run_for(200ms);
  EXPECT_THAT(network.deliveries, IsEmpty());
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 2U);
}

FileDescriptor file_of(const RecentDeliveries& deliveries) {
  return FileDescriptor(::dup(deliveries.file().get()));
}

TEST(RecentDeliveries, TheNextLifeKnowsAllThatTheLastDidForAsLong) {
  constexpr std::uint32_t kPackets = 300'000;  // In tables of several sizes.
  std::optional<RecentDeliveries> last(std::in_place, 1, FileDescriptor());
  EXPECT_FALSE(last->is_inherited());
  for (std::uint32_t i = 0; i < kPackets; ++i) last->add(packet_from(i, 2), true);
  FileDescriptor file = file_of(*last);
  last.reset();

  RecentDeliveries next(2, std::move(file));
  EXPECT_TRUE(next.is_inherited());
  const auto known = [&](std::uint8_t kind) {
    return std::ranges::count_if(std::views::iota(0U, kPackets),
                                 [&](std::uint32_t i) { return next.is_handed_back(packet_from(i, kind)); });
  };
  Instant now{1h};
  for (unsigned tick = 0; tick < RecentDeliveries::kTicksKept; ++tick)
    next.age(now += RecentDeliveries::kTick);
  EXPECT_EQ(known(2), kPackets);
  EXPECT_EQ(known(3), 0);
  for (unsigned tick = 0; tick < 25; ++tick) next.age(now += RecentDeliveries::kTick);
  EXPECT_EQ(known(2), 0);
  struct stat status {};
  ::fstat(next.file().get(), &status);
  EXPECT_LT(status.st_blocks * 512, 64 << 10);
}

TEST(RecentDeliveries, AFileOfAnotherLayoutIsNotUsed) {
  RecentDeliveries last(1, FileDescriptor());
  last.add(packet_from(1, 2), true);
  ASSERT_EQ(::pwrite(last.file().get(), "\xff", 1, 0), 1);
  RecentDeliveries next(1, file_of(last));
  EXPECT_FALSE(next.is_inherited());
  EXPECT_FALSE(next.is_handed_back(packet_from(1, 2)));
  EXPECT_FALSE(RecentDeliveries(1, make_memory_file("empty", 0)).is_inherited());
}

// Rule P8. Router 3 restarts.
struct Restarting : Edge {
  void hear_goodbye(int id) {
    StaticRouter& router = network.routers[id];
    router.routes[3].port = PortNumber::kNone;
    router.owners.stopped.insert(RouterId{3});
    router.owners.set_standing(RouterId{3}, {.is_expected = true});
    network.install();
  }

  void hear_return(int id) {
    network.routers[id].route(3, id + 1);
    network.routers[id].owners = {};
    network.install();
    network.run();
  }

  void send(std::size_t size) {
    network.inject(1, packet_between("10.1.0.1", "10.3.0.1", size));
    network.run_for(10ms);
  }

  std::vector<std::size_t> sizes_delivered() const {
    std::vector<std::size_t> sizes;
    sizes.reserve(network.deliveries.size());
    for (const auto& delivery : network.deliveries) sizes.push_back(delivery.packet.size());
    return sizes;
  }
};

TEST_F(Restarting, ItsPacketsWaitInTransitAndAtTheirIngressAndArriveInOrder) {
  hear_goodbye(2);
  send(100);
  send(101);
  hear_goodbye(1);
  send(102);
  send(103);
  network.run_for(700ms);
  EXPECT_THAT(network.deliveries, IsEmpty());
  hear_return(2);
  hear_return(1);
  send(104);
  EXPECT_THAT(sizes_delivered(), ElementsAre(100, 101, 102, 103, 104));
  for (const auto& delivery : network.deliveries)
    EXPECT_EQ(delivery.packet[ttl_offset(delivery.packet)], delivered()[ttl_offset(delivered())]);
  EXPECT_EQ(network.at(1).counters().ports[0].packets_in.value(), 5U);
}

TEST_F(Restarting, IfItStaysAwayNobodyIsToldThatItIsUnreachable) {
  hear_goodbye(2);
  send(100);
  hear_goodbye(1);
  send(101);
  network.run_for(830ms);
  EXPECT_EQ(network.drops(2, PacketDrop::kNoRoute), 1U);
  EXPECT_EQ(network.drops(1, PacketDrop::kRestarting), 1U);
  network.routers[1].owners.set_standing(RouterId{3}, {});
  network.install();
  send(102);
  EXPECT_EQ(network.drops(1, PacketDrop::kRestarting), 2U);
  hear_return(2);
  hear_return(1);
  EXPECT_THAT(network.deliveries, IsEmpty());
}

TEST_F(Restarting, ItsPacketsWaitOnUntilItHasReadTheKernelsTable) {
  for (auto& [id, router] : network.routers) {
    for (OwnedPrefix& each : router.prefixes) each.group = PrefixGroup{1};
  }
  hear_goodbye(2);
  send(100);
  network.run_for(500ms);
  send(101);
  network.routers[2].route(3, 3);
  network.routers[2].owners.set_standing(RouterId{3}, {{.awaited = true}});
  network.install();
  network.run_for(400ms);
  EXPECT_THAT(network.deliveries, IsEmpty());
  hear_return(2);
  EXPECT_THAT(sizes_delivered(), ElementsAre(101));
  EXPECT_EQ(network.drops(2, PacketDrop::kRestarting), 1U);
}

TEST_F(Restarting, WhatHasWaitedInVainGoesToNoShorterPrefix) {
  advertise(2, "0.0.0.0/0");
  hear_goodbye(1);
  send(100);
  network.routers[1].owners.set_standing(RouterId{3}, {});
  network.install();
  send(101);
  EXPECT_THAT(sizes_delivered(), ElementsAre(101));
  EXPECT_EQ(network.drops(1, PacketDrop::kRestarting), 1U);
}

TEST_F(Restarting, AReturnedPacketIsKnownHoweverLongItWaited) {
  advertise(1, "0.0.0.0/0");
  ASSERT_THAT(offer(2, packet_between("10.2.0.1", "10.3.0.1")), ElementsAre(3));
  const Bytes back = delivered();
  network.run_for(900ms);
  hear_goodbye(1);
  EXPECT_THAT(offer(1, back), IsEmpty());
  network.run_for(750ms);
  hear_return(1);
  EXPECT_THAT(network.deliveries, IsEmpty());
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 1U);
}

TEST_F(Restarting, WhatFindsNoRoomToWaitIsDropped) {
  hear_goodbye(1);
  constexpr std::uint64_t kSent = 10'000;
  for (std::uint64_t i = 0; i < kSent; ++i) network.inject(1, packet_between("10.1.0.1", "10.3.0.1", 1500));
  const std::uint64_t held = network.at(1).counters().packets(PacketTotal::kHeld);
  EXPECT_NEAR(held * 1500.0, 8 << 20, 200'000);
  EXPECT_EQ(network.drops(1, PacketDrop::kRestarting), kSent - held);
}

TEST(RecentDeliveries, KnowsADatagramWholeAndInFragments) {
  for (const std::uint8_t protocol : {IPPROTO_UDP, IPPROTO_TCP, IPPROTO_GRE}) {
    const Bytes whole = ip_packet({address("10.1.0.1"), address("10.3.0.1"), protocol, 1000, 80}, 4000);
    std::vector<Bytes> pieces;
    for_each_fragment(whole, kCustomerMtu,
                      [&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
    RecentDeliveries of_whole(1);
    RecentDeliveries of_pieces(1);
    of_whole.add(whole, true);
    for (Bytes& piece : pieces) {
      of_pieces.add(piece, true);
      EXPECT_TRUE(of_whole.is_handed_back(piece));
      EXPECT_TRUE(of_pieces.is_handed_back(piece));
      ++piece[5];  // Of another datagram.
      EXPECT_EQ(of_whole.is_handed_back(piece), protocol == IPPROTO_TCP && !is_later_fragment(piece));
    }
    EXPECT_TRUE(of_pieces.is_handed_back(whole));
  }
}

std::array<Bytes, 2> cut_in_two(const Bytes& whole, std::uint16_t place, std::uint8_t ipv6_id) {
  const auto piece = [&](std::uint16_t from, std::size_t size) {
    const std::size_t header = ip_header_size(whole);
    Bytes bytes(whole.begin(), whole.begin() + header);
    if (is_ipv4(whole)) {
      store_be16(&bytes[kIpv4FragmentOffset], from == 0 ? kMoreFragments : from / 8);
    } else {
      bytes.resize(header + 8, ipv6_id);
      bytes[header] = std::exchange(bytes[6], IPPROTO_FRAGMENT);
      store_be16(&bytes[header + 2], from == 0 ? 1 : from);
    }
    std::copy_n(whole.begin() + header + from, size, std::back_inserter(bytes));
    set_ip_length(bytes);
    return bytes;
  };
  return {piece(0, place), piece(place, whole.size() - ip_header_size(whole) - place)};
}

TEST_F(Edge, NoFragmentComesBackThoughItsDatagramWasCutAnew) {
  for (const int border : {2, 3}) {
    for (const auto* all : {"0.0.0.0/0", "::/0"}) advertise(border, all);
    for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
      network.run_for(5s);
      const Bytes whole = ip_packet(flow_between(1, 3, family), 2000);
      for (const Bytes& piece : cut_in_two(whole, 1400, 1)) EXPECT_THAT(offer(1, piece), ElementsAre(3));
      for (const Bytes& piece : cut_in_two(with_ttl(whole, 10), 1200, 2))
        EXPECT_THAT(offer(border, piece), testing::Not(testing::Contains(3)));
    }
  }
}

TEST_F(Edge, AFreshDatagramArrivesThoughItEndsAsADeliveredOneDid) {
  Bytes whole = ip_packet(flow_between(1, 3, IpFamily::kV6), 2000);
  for (const int ttl : {64, 10}) {
    ++whole[kIpv6HeaderSize];
    for (const Bytes& piece : cut_in_two(with_ttl(whole, ttl), 1400, ttl))
      EXPECT_THAT(offer(1, piece), ElementsAre(3));
  }
}

TEST_F(Edge, FreshFragmentsEnterOnceThoughAnotherSenderBehindTheirNatHasUsedTheirNumber) {
  ASSERT_THAT(offer(1, with_ttl(ip_packet(flow_between(1, 1), 1000, 1), 128)), ElementsAre(1));
  for (const Bytes& piece : cut_in_two(ip_packet(flow_between(1, 1), 2000, 2), 1400, 0)) {
    ASSERT_THAT(offer(1, piece), ElementsAre(1));
    offer(1, delivered());
  }
  EXPECT_EQ(network.at(1).counters().packets(PacketTotal::kDelivered), 3);
  EXPECT_EQ(network.drops(1, PacketDrop::kHandedBack), 2);
}

TEST(RecentDeliveries, KnowsEveryPieceHoweverItIsCutButNoOtherDatagramsLast) {
  for (std::size_t size = 1000; size < 1040; ++size) {
    for (std::size_t mtu = 300; mtu < size; mtu += 8) {
      RecentDeliveries deliveries(1);
      const Bytes delivered = ip_packet(flow_between(1, 3), size, 1);
      deliveries.add(delivered, true);
      std::vector<Bytes> pieces;
      const auto keep = [&](ByteView piece) { pieces.emplace(pieces.begin(), piece.begin(), piece.end()); };
      for_each_fragment(delivered, mtu, keep);
      for (const Bytes& piece : std::exchange(pieces, {})) ASSERT_TRUE(deliveries.is_handed_back(piece));
      for_each_fragment(ip_packet(flow_between(1, 3), size + 8, 2), mtu, keep);
      for (const Bytes& piece : pieces) ASSERT_FALSE(deliveries.is_handed_back(piece));
    }
  }
}

TEST(RecentDeliveries, KnowsTcpSegmentsThatWereJoined) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    Flow flow = flow_between(1, 3, family);
    flow.protocol = IPPROTO_TCP;
    const auto segment = [&](std::size_t size, std::uint8_t sequence) {
      Bytes packet = ip_packet(flow, size);
      const auto tcp = std::span(packet).subspan(ip_header_size(packet));
      std::fill_n(&tcp[4], 16, 0);
      tcp[7] = sequence;
      tcp[12] = 5 << 4;
      tcp[16] = size;  // The checksum.
      return packet;
    };
    RecentDeliveries deliveries(1);
    deliveries.add(segment(200, 1), true);
    EXPECT_TRUE(deliveries.is_handed_back(segment(3000, 1)));
    EXPECT_FALSE(deliveries.is_handed_back(segment(200, 2)));
  }
}

TEST_F(Edge, APacketThatIsHandedInAtAnotherRouterIsNotDeliveredAgain) {
  advertise(2, "0.0.0.0/0");
  ASSERT_THAT(offer(1, packet_between("10.1.0.1", "10.3.0.1")), ElementsAre(3));
  EXPECT_THAT(offer(2, delivered()), IsEmpty());
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 1);
}

TEST_F(Edge, ABurstIsDeliveredWholeAndInOrderButForACopyThatHasGoneRoundWithinIt) {
  std::vector<Bytes> expected;
  for (std::size_t i = 0; i < 100; ++i) {
    Bytes packet = ip_packet(flow_between(1, 3, i % 3 == 0 ? IpFamily::kV6 : IpFamily::kV4),
                             i < 30 ? 1500 - i : 64 + i, i);
    network.inject(1, packet);
    if (i % 10 == 0) network.inject(1, with_ttl(packet, 10));
    lower_ttl(packet);
    expected.push_back(packet);
  }
  for (const int router : {2, 3}) {
    network.flush();
    Bytes burst;
    const std::size_t segment_size = network.in_flight.front().datagram.size();
    for (const auto& next : std::exchange(network.in_flight, {})) append_bytes(burst, next.datagram);
    network.at(router).receive_burst(burst, segment_size, 0, {});
  }
  ASSERT_EQ(network.deliveries.size(), expected.size());
  for (std::size_t i = 0; i < expected.size(); ++i) ASSERT_EQ(network.deliveries[i].packet, expected[i]) << i;
  EXPECT_EQ(network.drops(3, PacketDrop::kHandedBack), 10);
}

TEST(PrefixCover, LeavesOutWhatItHoldsWholeOrInParts) {
  const PrefixCover cover({prefix("10.1.128.0/18"), prefix("10.1.0.0/17"), prefix("10.1.192.0/18"),
                           prefix("10.2.1.0/24"), prefix("10.2.2.0/24"), prefix("fd00::/8"),
                           prefix("fd00::/16")});
  EXPECT_THAT(
      cover.not_covered({prefix("10.0.0.0/8"), prefix("10.1.0.0/16"), prefix("10.1.5.0/24"),
                         prefix("10.2.0.0/22"), prefix("10.2.2.0/24"), prefix("10.2.3.0/24"),
                         prefix("fc00::/7"), prefix("fd77::/32")}),
      ElementsAre(prefix("10.0.0.0/8"), prefix("10.2.0.0/22"), prefix("10.2.3.0/24"), prefix("fc00::/7")));
}

TEST_F(Edge, ErrorsAreLimitedByKindAndNeverAboutErrorsOrLaterFragments) {
  const Bytes lost = packet_between("10.1.0.1", "10.9.0.1");
  Bytes fragment = lost;
  store_be16(&fragment[kIpv4FragmentOffset], 8);
  EXPECT_THAT(offer(1, with_ttl(fragment, 64)), IsEmpty());
  EXPECT_THAT(offer(1, error_about(packet_between("10.9.0.1", "10.1.0.1"), address("10.1.0.1"))), IsEmpty());

  std::size_t told = 0;
  for (int i = 0; i < 500; ++i) told += offer(1, lost).size();
  EXPECT_EQ(told, IcmpAllowance::kPerRefill);
  EXPECT_THAT(offer(1, with_ttl(packet_between("10.1.0.1", "10.3.0.1"), 1)), ElementsAre(1));
  network.give_up();
  EXPECT_THAT(offer(1, lost), ElementsAre(1));
}

TEST_F(Edge, ALongIpv4PacketIsFragmentedUnlessItForbidsThat) {
  Bytes packet = packet_between("10.1.0.1", "10.3.0.1", 4000);
  store_be16(&packet[kIpv4FragmentOffset], kDontFragment);
  EXPECT_THAT(offer(1, with_ttl(packet, 64)), ElementsAre(1));
  EXPECT_EQ(delivered().size(), 576);

  store_be16(&packet[kIpv4FragmentOffset], 0);
  ASSERT_THAT(offer(1, with_ttl(packet, 64)), ElementsAre(3, 3, 3));
  Bytes joined;
  for (const auto& [router, piece, mark] : network.deliveries) {
    EXPECT_TRUE(is_well_formed_ip(piece));
    EXPECT_EQ(load_be16(&piece[kIpv4FragmentOffset]),
              joined.size() / 8 | (piece.size() == kCustomerMtu ? kMoreFragments : 0));
    joined.insert(joined.end(), piece.begin() + kIpv4HeaderSize, piece.end());
  }
  EXPECT_EQ(joined, Bytes(packet.begin() + kIpv4HeaderSize, packet.end()));
}

}  // namespace
}  // namespace plantain
