// Rule P10. Two networks get the same segments, one singly and one as a frame, and nobody may see a
// difference.
#include <gmock/gmock.h>

#include <random>

#include "core/forward/ecn.hpp"
#include "core/forward/edge_policy.hpp"
#include "core/forward/tcp_frame.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

struct Train {
  std::size_t segments = 45;
  std::size_t payload = 1428;
  std::uint32_t first = 0;
  std::uint8_t ttl = 64;
  std::uint8_t ecn = 0;
  int from = 1;
  int to = 4;
};

struct Frames : testing::TestWithParam<IpFamily> {
  Frames() {
    change([](WiredRouters& network) {
      for (auto& [id, router] : network.routers) {
        router.edge = std::make_shared<EdgePolicy>(EdgePolicy::Settings{.source_check = SourceCheck::kOff},
                                                   std::make_shared<RecentDeliveries>(id));
      }
    });
  }

  template <typename Change>
  void change(Change apply) {
    for (WiredRouters* network : {&singly, &whole}) apply(*network), network->install();
  }

  // So many of the run's segments from `index` on, under one header.
  static Bytes packet_of(const Train& run, std::size_t index, std::size_t count) {
    Flow flow = flow_between(run.from, run.to, GetParam());
    flow.protocol = IPPROTO_TCP;
    const std::size_t start = GetParam() == IpFamily::kV4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    Bytes packet = ip_packet(flow, start + 32 + count * run.payload);
    const std::size_t offset = (run.first + index) * run.payload;
    for (std::size_t at = 0; at < count * run.payload; ++at) packet[start + 32 + at] = (offset + at) % 251;
    store(&packet[start + tcp::kSequence], htonl(0xffff'f000 + offset));
    packet[start + tcp::kDataOffset] = 8 << 4;
    packet[start + tcp::kFlags] = tcp::kAck | (index + count == run.segments ? tcp::kPush : 0);
    packet[ttl_offset(packet)] = run.ttl;
    if (is_ipv4(packet)) {
      store_be16(&packet[kIpv4IdOffset], 0xfffe + run.first + index);
      store_be16(&packet[kIpv4FragmentOffset], kDontFragment);
    }
    set_ecn(packet, run.ecn);
    set_ip_length(packet);
    store_be16(&packet[start + tcp::kChecksum], 0);
    store(&packet[start + tcp::kChecksum],
          internet_checksum(ByteView(packet).subspan(start),
                            pseudo_header_sum(packet, IPPROTO_TCP, packet.size() - start)));
    return packet;
  }

  static Bytes frame_of(const Train& run) {
    Bytes frame = packet_of(run, 0, run.segments);
    EXPECT_EQ(TcpFrame::make(frame, run.payload).value().segments(), run.segments);
    return frame;
  }

  void offer(const Train& run, int at = 1) {
    for (std::size_t i = 0; i < run.segments; ++i) singly.inject(at, packet_of(run, i, 1));
    Bytes frame = frame_of(run);
    whole.at(at).inject_frame(frame);
  }

  static std::map<std::string, std::uint64_t> counters_of(WiredRouters& network) {
    std::map<std::string, std::uint64_t> all;
    for (const auto& [id, router] : network.routers) {
      const ForwardCounters& counters = network.at(id).counters();
      const auto note = [&, at = id](std::string_view name, std::uint64_t value) {
        if (value != 0 && name != "sent_in_frames") all[fmt::format("{} {}", at, name)] += value;
      };
      counters.packets.for_each(note);
      counters.packet_drops.for_each(note);
      counters.downgrades.for_each(note);
      note("passed on", counters.passed_on.value());
      for (std::size_t port = 0; const PortTraffic& each : counters.ports) {
        for (int kind = 0;
             const Counter& counter : {each.packets_in, each.bytes_in, each.packets_out, each.bytes_out})
          note(fmt::format("port {}.{}", port, kind++), counter.value());
        ++port;
      }
      for (const auto& demand : counters.demands.by_egress()) {
        note("demand", demand.packets.value());
        note("demand's bytes", demand.bytes.value());
      }
    }
    return all;
  }

  static std::vector<std::pair<int, Bytes>> deliveries_of(const WiredRouters& network) {
    std::vector<std::pair<int, Bytes>> all;
    all.reserve(network.deliveries.size());
    for (const auto& delivery : network.deliveries) all.emplace_back(delivery.router, delivery.packet);
    return all;
  }

  void expect_alike(std::size_t deliveries, std::size_t frames, Duration time = 400ms) {
    for (WiredRouters* network : {&singly, &whole})
      network->run(), network->run_for(time), std::ranges::sort(network->visits);
    EXPECT_EQ(whole.deliveries.size(), deliveries);
    EXPECT_EQ(whole.frames_delivered, frames);
    EXPECT_TRUE(deliveries_of(whole) == deliveries_of(singly));
    EXPECT_EQ(counters_of(whole), counters_of(singly));
    EXPECT_EQ(whole.visits, singly.visits);
  }

  // Of the link from router 2 to router 3.
  template <typename Change>
  void change_session(Change apply) {
    change([&](WiredRouters& network) {
      network.connect(2, 3);
      LinkSession session = *network.routers[2].ports[3].session;
      apply(session);
      network.routers[2].connect(session);
    });
  }

  std::size_t count_marked() const {
    return std::ranges::count_if(whole.deliveries, [](const WiredRouters::Delivery& delivery) {
      return (tos_of(delivery.packet) & kEcnBits) == kCongestionExperienced;
    });
  }

  WiredRouters singly{4};
  WiredRouters whole{4};
};

INSTANTIATE_TEST_SUITE_P(Families, Frames, testing::Values(IpFamily::kV4, IpFamily::kV6));

TEST_P(Frames, CrossWholeAndCountAsTheirSegments) {
  change([](WiredRouters& network) { network.use_path({1, 2, 3, 4}); });
  offer({});
  offer({.segments = 2, .first = 45});
  offer({.segments = 127, .payload = 512, .first = 1000});
  offer({.to = 1});
  expect_alike(45 + 2 + 127 + 45, 4);
  EXPECT_EQ(whole.at(2).counters().packets(PacketTotal::kSentInFrames), 45 + 2 + 127);
}

TEST_P(Frames, KeepTheirPlaceAmongTheirFlowsPackets) {
  for (std::uint32_t first = 0; first < 30; first += 3) {
    offer({.segments = 2, .first = first});
    change([&](WiredRouters& network) { network.inject(1, packet_of({.first = first + 2}, 0, 1)); });
  }
  expect_alike(30, 10);
}

TEST_P(Frames, AreCutBeforeAnOlderRouter) {
  change_session([](LinkSession& session) { session.capabilities &= ~kTakesFrames; });
  offer({});
  expect_alike(45, 0);
}

TEST_P(Frames, AreCutBeforeSmallDatagrams) {
  change_session([](LinkSession& session) { session.datagram_capacity = 512; });
  offer({});
  expect_alike(45, 0);
}

TEST_P(Frames, CrossTheLargestDatagrams) {
  change_session([](LinkSession& session) { session.datagram_capacity = 65'507; });
  for (const std::uint32_t first : {0, 45, 90}) offer({.first = first});
  expect_alike(135, 3);
}

TEST_P(Frames, AreCutBeforeASlowLink) {
  change([](WiredRouters& network) { network.routers[2].ports[3].capacity = 100e6 / 8; });
  offer({});
  expect_alike(45, 0);
}

TEST_P(Frames, AreCutBeforeALossyLink) {
  std::mt19937 random(1);
  whole.is_cut = [&](int from, int to) { return from == 2 && to == 3 && random() % 20 == 0; };
  for (std::uint32_t first = 0; first < 2000; first += 2) {
    if (first == 1500) whole.frames_delivered = 0;
    offer({.segments = 2, .first = first});
    whole.run_for(1ms);
  }
  whole.run_for(400ms);
  EXPECT_EQ(whole.deliveries.size(), 2000);
  EXPECT_EQ(whole.frames_delivered, 0);
}

TEST_P(Frames, AreCutWhenTheirTrailHasNoMoreRoom) {
  WiredRouters line(120);
  Bytes frame = frame_of({.segments = 127, .payload = 513, .ttl = 2, .to = 120});
  line.at(1).inject_frame(frame);
  line.run();
  EXPECT_EQ(line.deliveries.size(), 127);
  EXPECT_EQ(line.frames_delivered, 0);
}

TEST_P(Frames, AreJoinedInAnyOrderAndOnlyOnce) {
  offer({});
  std::mt19937 random(1);
  for (int hop = 0; hop < 3; ++hop) {
    whole.flush();
    const auto copies = whole.in_flight;
    whole.in_flight.insert(whole.in_flight.end(), copies.begin(), copies.end());
    std::ranges::shuffle(whole.in_flight, random);
    whole.cross_in(0ms);
  }
  expect_alike(45, 1);
}

TEST_P(Frames, WaitForTheRepairOfAnyDatagram) {
  for (std::uint32_t lost = 0; lost < 45; ++lost) {
    WiredRouters pair(2);
    Bytes frame = frame_of({.to = 2});
    pair.at(1).inject_frame(frame);
    pair.flush();
    pair.in_flight.erase(pair.in_flight.begin() + lost);
    pair.run_for(100ms);
    ASSERT_EQ(pair.deliveries.size(), 45) << lost;
  }
}

TEST_P(Frames, ThatALinkGivesUpCountAsTheirSegments) {
  change([](WiredRouters& network) { network.is_cut = [](int from, int /*to*/) { return from == 2; }; });
  offer({});
  expect_alike(0, 0, 2s);
  EXPECT_EQ(whole.drops(2, PacketDrop::kUnacknowledged), 45);
}

TEST_P(Frames, ThatNeverLeftAreTakenBack) {
  change([](WiredRouters& network) { network.connect(1, 3); });
  offer({.segments = 10});
  change([](WiredRouters& network) {
    network.routers[1].ports[2] = {};
    network.routers[1].route(4, 3);
  });
  expect_alike(10, 0);
  EXPECT_EQ(whole.at(1).counters().packets(PacketTotal::kTakenBack), 10);
}

TEST_P(Frames, AreDowngradedAsTheirSegments) {
  change([](WiredRouters& network) {
    network.use_path({1, 2, 9, 4});
    network.routers.erase(9);
  });
  offer({});
  expect_alike(45, 1);
  EXPECT_EQ(whole.at(2).counters().downgrades(Downgrade::kPortDown), 45);
}

TEST_P(Frames, AreDroppedAsTheirSegments) {
  change([](WiredRouters& network) { network.routers[3].route(4, 0); });
  offer({});
  expect_alike(0, 0);
  EXPECT_EQ(whole.drops(3, PacketDrop::kNoRoute), 45);
}

TEST_P(Frames, AreRefusedAsTheirSegments) {
  offer({.segments = 3, .ttl = 1});
  offer({.segments = 3, .to = 77});
  offer({.segments = 3, .payload = 3000});
  expect_alike(9, 0);  // Errors.
}

TEST_P(Frames, AreKnownByEachSegmentThatComesBack) {
  offer({});
  for (const int at : {4, 2}) {
    for (std::size_t i = 0; i < 45; ++i)
      change([&](WiredRouters& network) { network.run(), network.inject(at, packet_of({.ttl = 62}, i, 1)); });
  }
  whole.run();
  EXPECT_EQ(whole.drops(4, PacketDrop::kHandedBack), 90);
}

TEST_P(Frames, LoseOnlyTheSegmentsThatHaveComeBack) {
  for (const int at : {4, 2}) {
    const std::uint32_t first = at * 100;
    whole.inject(1, packet_of({.first = first}, 30, 1));
    whole.run();
    whole.deliveries.clear();
    Bytes frame = frame_of({.first = first, .ttl = 62, .to = 4});
    const std::uint64_t before = whole.drops(4, PacketDrop::kHandedBack);
    whole.at(at).inject_frame(frame);
    whole.run();
    EXPECT_EQ(whole.drops(4, PacketDrop::kHandedBack), before + 1);
    EXPECT_EQ(std::ranges::count(whole.deliveries, 4, &WiredRouters::Delivery::router), 44);
  }
}

TEST_P(Frames, ThatTheirSenderRepeatsAreDeliveredAgain) {
  offer({});
  offer({});
  expect_alike(90, 2);
}

TEST_P(Frames, PassOnAsManyMarksAsTheirDatagramsGot) {
  offer({.ecn = kEct0});
  whole.flush();
  for (const int index : {3, 20, 21}) whole.in_flight.at(index).tos |= kCongestionExperienced;
  whole.run();
  EXPECT_EQ(whole.deliveries.size(), 45);
  EXPECT_EQ(count_marked(), 3);
}

TEST_P(Frames, LoseOneSegmentToASignal) {
  whole.at(2).set_standing_wait(1s);
  for (std::uint32_t first = 0; first < 4500; first += 45) offer({.first = first}), whole.run();
  const std::uint64_t signalled = whole.at(2).counters().packets(PacketTotal::kSignalled);
  EXPECT_THAT(signalled, testing::AllOf(testing::Ge(60), testing::Le(4500 / 64)));
  EXPECT_EQ(whole.deliveries.size(), 4500 - signalled);
}

TEST_P(Frames, NeedEqualSegmentsWithPlainHeaders) {
  const Bytes good = frame_of({.segments = 4});
  const std::size_t start = ip_header_size(good);
  const auto is_taken_with = [&](std::size_t at, std::uint8_t value) {
    Bytes frame = good;
    frame[at] = value;
    set_ip_length(frame);
    return TcpFrame::parse(frame).has_value();
  };
  EXPECT_TRUE(is_taken_with(start + tcp::kChecksum, 2));
  for (const int count : {0, 1, 5, 12}) EXPECT_FALSE(is_taken_with(start + tcp::kChecksum, count)) << count;
  for (const int flags : {0x00, 0x11, 0x12, 0x14, 0x30, 0x90})
    EXPECT_FALSE(is_taken_with(start + tcp::kFlags, flags));
  EXPECT_FALSE(is_taken_with(start + tcp::kDataOffset, 4 << 4));
  EXPECT_FALSE(is_taken_with(6, 0));  // It may be fragmented, or has an extension header.
  for (std::size_t size = 0; size < 100; ++size) EXPECT_FALSE(TcpFrame::parse(ByteView(good).first(size)));
}

}  // namespace
}  // namespace plantain
