#include "runtime/tun/tun_queue.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "runtime/loopback.hpp"
#include "runtime/tun/tun_device.hpp"
#include "support/resident_bytes.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMss = 1400;

// By the book, sharing nothing with the code under test. 0 if the packet's own checksum is right.
std::uint16_t transport_checksum(ByteView packet, bool pseudo_header_only = false) {
  const std::size_t start = ip_header_size(packet);
  std::uint32_t sum = packet[is_ipv4(packet) ? 9 : 6] + packet.size() - start;
  for (std::size_t at = is_ipv4(packet) ? 12 : 8; at < (pseudo_header_only ? start : packet.size()); ++at) {
    sum += at % 2 == 0 ? packet[at] << 8 : packet[at];
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return pseudo_header_only ? sum : ~sum;
}

// A socket pair stands in for the device.
struct Tun : testing::TestWithParam<IpFamily> {
  Tun() {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    kernel = FileDescriptor(ends[0]);
    queue.emplace(counters);
    queue->replace({.reading = FileDescriptor(ends[1]), .takes_joined_udp = true});
  }

  Bytes segment(std::uint32_t index, std::size_t payload = kMss, std::uint8_t flags = 0x10) {
    Flow flow = flow_between(1, 2, GetParam());
    flow.protocol = IPPROTO_TCP;
    const std::size_t tcp = GetParam() == IpFamily::kV4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    Bytes packet = ip_packet(flow, tcp + 32 + payload, index);
    std::fill_n(&packet[tcp + 4], 28, 0);
    store(&packet[tcp + 4], htonl(0xffff'f000 + index * kMss));
    packet[tcp + 12] = 8 << 4;
    packet[tcp + 13] = flags;
    store_be16(&packet[tcp + 16], transport_checksum(packet));
    if (is_ipv4(packet)) {
      store_be16(&packet[4], 0xfffe + index);
      store_be16(&packet[kIpv4FragmentOffset], kDontFragment);
      set_ipv4_checksum(packet);
    }
    return packet;
  }

  Bytes datagram(std::uint16_t port, std::uint32_t index, std::size_t size = 200) {
    Flow flow = flow_between(1, 2, GetParam());
    flow.source_port = port;
    Bytes packet = ip_packet(flow, size, index);
    const std::size_t udp = ip_header_size(packet);
    store_be16(&packet[udp + 4], size - udp);
    store_be16(&packet[udp + 6], 0);
    store_be16(&packet[udp + 6], transport_checksum(packet));
    if (is_ipv4(packet)) {
      store_be16(&packet[4], 0xfffe + index);
      set_ipv4_checksum(packet);
    }
    return packet;
  }

  void make_busy() {
    deliver({});
    for (std::size_t i = 0; i < TunQueue::kBusyPackets; ++i) deliver({segment(0)});
  }

  std::vector<Bytes> deliver(const std::vector<Bytes>& packets) {
    for (const Bytes& packet : packets) queue->deliver(packet);
    queue->flush(now);
    std::vector<Bytes> frames;
    Bytes frame(70'000);
    for (ssize_t size = 0; (size = ::read(kernel.get(), frame.data(), frame.size())) > 0;) {
      frames.emplace_back(frame.begin(), frame.begin() + size);
    }
    return frames;
  }

  void for_each_accepted(ByteView bytes, absl::FunctionRef<void(ByteView)> visit) {
    if (!queue->offers_tcp_frame()) return visit(bytes);
    ++tcp_frames;
    TcpFrame::parse(bytes).value().for_each_segment(visit);
  }

  std::vector<Bytes> read(const std::vector<Bytes>& frames) {
    std::vector<Bytes> packets;
    for (const Bytes& frame : frames) {
      checked(::write(kernel.get(), frame.data(), frame.size()), "write");
      queue->read([&](ByteView bytes) {
        for_each_accepted(bytes,
                          [&](ByteView packet) { packets.emplace_back(packet.begin(), packet.end()); });
      });
    }
    return packets;
  }

  Instant now{1h};
  std::size_t tcp_frames = 0;
  IoCounters counters;
  FileDescriptor kernel;
  std::optional<TunQueue> queue;
};

INSTANTIATE_TEST_SUITE_P(Families, Tun, testing::Values(IpFamily::kV4, IpFamily::kV6));

TEST_P(Tun, ConsecutiveSegmentsAreJoinedAndCutBackIntoTheSameOnes) {
  std::vector<Bytes> segments;
  segments.reserve(60);
  for (std::uint32_t i = 0; i < 60; ++i) segments.push_back(segment(i));
  segments.push_back(segment(60, kMss, 0x18));
  const std::vector<Bytes> frames = deliver(segments);
  EXPECT_EQ(frames.size(), 2);
  EXPECT_TRUE(read(frames) == segments);
}

TEST_P(Tun, ATapsFramesNameTheEgressOfTheirPackets) {
  queue->replace({.reading = FileDescriptor(::dup(queue->descriptor())), .kind = DeviceKind::kTap});
  const std::vector<std::vector<Bytes>> bursts{
      {datagram(1, 0)}, {datagram(2, 0)}, {datagram(3, 0)}, {segment(0), segment(1)}, {datagram(4, 0)}};
  const std::array<int, 5> routers{7, 7, 300, 9, 0};
  std::vector<std::pair<int, Bytes>> sent;
  for (std::size_t i = 0; i < bursts.size(); ++i) {
    Bytes frame = deliver(bursts[i]).at(0);
    const auto header = load<EthernetHeader>(&frame[sizeof(OffloadHeader)]);
    EXPECT_EQ(header.destination, ethernet_address_naming(RouterId::kNone));
    EXPECT_EQ(load_be16(header.type.data()), GetParam() == IpFamily::kV4 ? 0x0800 : 0x86dd);
    store(&frame[sizeof(OffloadHeader)], ethernet_address_naming(RouterId(routers[i])));
    checked(::write(kernel.get(), frame.data(), frame.size()), "write");
    for (const Bytes& packet : bursts[i]) sent.emplace_back(routers[i], packet);
  }
  std::vector<std::pair<int, Bytes>> found;
  const auto note = [&](MutableByteView packets) {
    for_each_ip_packet(packets, [&](ByteView bytes) {
      for_each_accepted(bytes, [&](ByteView packet) {
        found.emplace_back(raw(queue->named()), Bytes(packet.begin(), packet.end()));
      });
    });
  };
  while (queue->read(note).has_more) continue;
  EXPECT_EQ(found, sent);
}

TEST_P(Tun, AFrameThatEndsShortIsCutSo) {
  Bytes frame = deliver({segment(0), segment(1), segment(2, kMss, 0x18)}).at(0);
  const Bytes last = segment(2, 333, 0x18);
  frame.resize(frame.size() - kMss);
  append_bytes(frame, ByteView(last).last(333));
  const MutableByteView packet = MutableByteView(frame).subspan(sizeof(OffloadHeader));
  set_ip_length(packet);
  store_be16(&packet[ip_header_size(packet) + tcp::kChecksum], transport_checksum(packet, true));
  EXPECT_THAT(read({frame}), testing::ElementsAre(segment(0), segment(1), last));
  EXPECT_EQ(tcp_frames, 1);
}

TEST_P(Tun, ATcpFrameIsWrittenAsItWasReadAndAfterWhatWaited) {
  const Bytes joined = deliver({segment(1), segment(2), segment(3, kMss, 0x18)}).at(0);
  checked(::write(kernel.get(), joined.data(), joined.size()), "write");
  queue->deliver(segment(0));
  queue->read([&](ByteView bytes) { queue->deliver(TcpFrame::parse(bytes).value()); });
  const std::vector<Bytes> written = deliver({});
  ASSERT_EQ(written.size(), 2);
  EXPECT_EQ(written[1], joined);
}

// It may fit a circuit that the others do not.
TEST_P(Tun, AShorterPacketIsNeverJoinedToLongerOnes) {
  make_busy();
  EXPECT_EQ(deliver({segment(0), segment(1), segment(2, 333)}).size(), 2);
  EXPECT_EQ(deliver({datagram(1, 0), datagram(1, 1), datagram(1, 2, 99)}).size(), 2);
}

TEST_P(Tun, SegmentsThatAreSmallerThanTheKernelCutsAreNeverJoined) {
  for (std::uint32_t payload = 1; payload <= 8; ++payload) {
    Bytes next = segment(1, payload);
    const std::size_t start = ip_header_size(next);
    store(&next[start + tcp::kSequence], htonl(0xffff'f000 + payload));
    store_be16(&next[start + tcp::kChecksum], 0);
    store_be16(&next[start + tcp::kChecksum], transport_checksum(next));
    EXPECT_EQ(deliver({segment(0, payload), next}).size(), payload < 8 ? 2 : 1) << payload;
  }
}

TEST_P(Tun, ASegmentWhoseChecksumIsZeroKeepsItsSpelling) {
  for (const std::uint16_t zero : {0, 0xffff}) {
    for (const int place : {0, 1}) {
      std::vector<Bytes> segments{segment(0), segment(1)};
      Bytes& odd = segments[place];
      store_be16(&odd[ip_header_size(odd) + tcp::kChecksum], zero);
      store_be16(&odd[100], 0);
      store_be16(&odd[100], transport_checksum(odd));
      EXPECT_TRUE(read(deliver(segments)) == segments);
    }
  }
}

TEST_P(Tun, EachPacketOfADiscardedFrameIsCounted) {
  for (const Bytes& frame : deliver({segment(0), segment(1), segment(2), datagram(1, 0, 1000)}))
    checked(::write(kernel.get(), frame.data(), frame.size()), "write");
  const TunQueue::Read discarded = queue->discard();
  EXPECT_EQ(discarded.frames, 2);
  EXPECT_FALSE(discarded.has_more);
  EXPECT_EQ(counters(IoEvent::kStale), 4);
}

TEST_P(Tun, AJoinedPacketWhoseChecksumIsNotLeftToTheDeviceIsCutToo) {
  const std::vector<Bytes> segments{segment(0), segment(1), segment(2)};
  Bytes frame = deliver(segments).at(0);
  auto header = load<OffloadHeader>(frame.data());
  frame[sizeof header + header.checksum_start + header.checksum_offset] ^= 1;
  header.flags = header.checksum_start = header.checksum_offset = 0;
  store(frame.data(), header);
  EXPECT_TRUE(read({frame}) == segments);
}

using Ipv6Tun = Tun;
INSTANTIATE_TEST_SUITE_P(Families, Ipv6Tun, testing::Values(IpFamily::kV6));

TEST_P(Ipv6Tun, LongExtensionHeadersAreRepeatedInEachSegment) {
  constexpr std::size_t kOptions = 800;
  const auto with_options = [](Bytes packet) {
    packet.insert(packet.begin() + kIpv6HeaderSize, kOptions, 0);
    packet[kIpv6HeaderSize] = std::exchange(packet[6], IPPROTO_DSTOPTS);
    packet[kIpv6HeaderSize + 1] = kOptions / 8 - 1;
    set_ip_length(packet);
    return packet;
  };
  const Bytes frame = deliver({segment(0), segment(1)}).at(0);
  auto header = load<OffloadHeader>(frame.data());
  header.checksum_start += kOptions;
  Bytes longer = with_options({frame.begin() + sizeof header, frame.end()});
  longer.insert(longer.begin(), bytes_of(header).begin(), bytes_of(header).end());
  EXPECT_THAT(read({longer}), testing::ElementsAre(with_options(segment(0)), with_options(segment(1))));
}

TEST_P(Tun, GapsFlagsAndCorruptSegmentsAreNeverJoined) {
  Bytes corrupt = segment(3);
  corrupt.back() ^= 1;
  const std::vector<Bytes> segments{
      segment(0),      segment(2), corrupt, segment(4, kMss, 0x18), segment(5), segment(6, kMss, 0x11),
      segment(7, 100), segment(8)};
  const std::vector<Bytes> frames = deliver(segments);
  EXPECT_EQ(frames.size(), segments.size());
  EXPECT_TRUE(read(frames) == segments);
}

TEST_P(Tun, DatagramsAreJoinedOnlyWhileTheQueueIsBusyAndCutBackIntoTheSameOnes) {
  std::vector<Bytes> datagrams;
  datagrams.reserve(70);
  for (std::uint32_t i = 0; i < 70; ++i) datagrams.push_back(datagram(1, i, 201));
  EXPECT_EQ(deliver(datagrams).size(), 70);
  make_busy();
  const std::vector<Bytes> frames = deliver(datagrams);
  EXPECT_EQ(frames.size(), 2);
  EXPECT_TRUE(read(frames) == datagrams);
  queue->flush(now += 1s);
  EXPECT_EQ(deliver(datagrams).size(), 70);
}

TEST_P(Tun, ADatagramThatTheKernelWouldChangeIsNeverJoined) {
  make_busy();
  const std::size_t udp = ip_header_size(datagram(1, 0));
  Bytes unsummed = datagram(1, 1);
  store(&unsummed[udp + 6], std::uint32_t{0});
  store_be16(&unsummed[udp + 8], transport_checksum(unsummed));  // So that it still adds up.
  Bytes padded = datagram(1, 1);
  store_be16(&padded[udp + 4], 100);
  store_be16(&padded[udp + 6], 0);
  store_be16(&padded[udp + 6], transport_checksum(padded));
  for (const Bytes& odd : {unsummed, padded})
    EXPECT_EQ(deliver({datagram(1, 0), odd, datagram(1, 2)}).size(), 3);
}

TEST_P(Tun, WhateverBitOfAPacketDiffersItArrivesAsItWas) {
  make_busy();
  for (const auto& run :
       {std::vector{segment(0), segment(1), segment(2)}, {datagram(1, 0), datagram(1, 1), datagram(1, 2)}}) {
    for (std::size_t bit = 0; bit < std::size_t{8} * 80; ++bit) {
      std::vector<Bytes> packets = run;
      Bytes& odd = packets[1];
      odd[bit / 8] ^= 1 << bit % 8;
      if (ip_packet_size(odd) != odd.size() || ip_header_size(odd) < kIpv4HeaderSize) continue;
      if (is_ipv4(odd)) set_ip_length(odd);
      store_be16(&odd[100], 0);
      store_be16(&odd[100], transport_checksum(odd));
      ASSERT_THAT(read(deliver(packets)), testing::UnorderedElementsAreArray(packets)) << bit;
    }
  }
}

TEST_P(Tun, InterleavedFlowsAreJoinedAndEachStaysInOrder) {
  make_busy();
  std::mt19937 random(1);
  std::array<std::uint32_t, 8> counts{};
  std::vector<Bytes> sent;
  for (int i = 0; i < 300; ++i) {
    const std::uint16_t flow = random() % counts.size();
    sent.push_back(datagram(flow, counts[flow]++, random() % 10 == 0 ? 70 + random() % 60 : 100));
  }
  const std::vector<Bytes> frames = deliver(sent);
  std::vector<Bytes> arrived = read(frames);
  for (auto* packets : {&sent, &arrived})
    std::ranges::stable_sort(*packets, {}, [](const Bytes& packet) { return flow_of(packet).source_port; });
  EXPECT_TRUE(arrived == sent);
  std::size_t runs = 1;
  for (std::size_t i = 1; i < sent.size(); ++i)
    runs += sent[i].size() != sent[i - 1].size() || flow_hash(sent[i]) != flow_hash(sent[i - 1]);
  EXPECT_EQ(frames.size(), runs);
}

TEST_P(Tun, NothingPassesAFragment) {
  make_busy();
  Bytes fragment = datagram(1, 7);
  fragment[6] = is_ipv4(fragment) ? kMoreFragments >> 8 : IPPROTO_FRAGMENT;
  const std::vector<Bytes> packets{datagram(1, 0), fragment, datagram(1, 1)};
  EXPECT_TRUE(read(deliver(packets)) == packets);
}

TEST_P(Tun, OrdinaryPacketsAreReadTogetherAndStayBeforeALongOne) {
  const std::vector<Bytes> packets{datagram(1, 0), datagram(2, 0, 77), segment(0), segment(1)};
  for (const Bytes& frame : deliver(packets))
    checked(::write(kernel.get(), frame.data(), frame.size()), "write");
  std::vector<Bytes> accepted;
  const auto note = [&](ByteView bytes) { accepted.emplace_back(bytes.begin(), bytes.end()); };
  EXPECT_EQ(queue->read([&](ByteView bytes) { for_each_accepted(bytes, note); }).frames, 3);
  Bytes both = packets[0];
  append_bytes(both, packets[1]);
  EXPECT_THAT(accepted, testing::ElementsAre(both, packets[2], packets[3]));
}

TEST_P(Tun, OnceThereIsVoiceItPassesLongFramesAndTheRestStayInOrder) {
  Bytes voice = datagram(1, 0);
  store_be16(voice.data(), is_ipv4(voice) ? 0x45b8 : 0x6b80);
  const std::vector<Bytes> bulk{segment(0), segment(1), segment(5), segment(6), datagram(2, 0)};
  std::vector<Bytes> packets = bulk;
  packets.push_back(voice);
  const std::vector<Bytes> frames = deliver(packets);
  queue->flush(now + 1s);  // Voice that was delivered counts too, until then.
  for (const std::ptrdiff_t place : {5, 2}) {
    for (const Bytes& frame : frames) checked(::write(kernel.get(), frame.data(), frame.size()), "write");
    packets.clear();
    const auto note = [&](ByteView packet) { packets.emplace_back(packet.begin(), packet.end()); };
    const auto accept = [&](ByteView bytes) {
      for_each_ip_packet(bytes, [&](ByteView each) { for_each_accepted(each, note); });
    };
    while (queue->read(accept).has_more) continue;
    std::vector<Bytes> expected = bulk;
    expected.insert(expected.begin() + place, voice);
    EXPECT_TRUE(packets == expected) << place;
  }
}

TEST_P(Tun, TheMemoryOfFramesThatWereReadAheadIsFreedThoughVoiceGoesOn) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "under a sanitizer the frames are in the heap";
#endif
  Bytes voice = datagram(1, 0);
  store_be16(voice.data(), is_ipv4(voice) ? 0x45b8 : 0x6b80);
  deliver({voice});
  std::vector<Bytes> segments;
  segments.reserve(40);
  for (std::uint32_t i = 0; i < 40; ++i) segments.push_back(segment(i));
  const Bytes frame = deliver(segments).at(0);
  for (int i = 0; i < 100; ++i) {  // Two come for each that is taken.
    checked(::write(kernel.get(), frame.data(), frame.size()), "write");
    read({frame});
  }
  while (queue->has_read_ahead()) queue->read([](ByteView) {});
  const std::size_t before = resident_bytes();
  now += 1s;
  deliver({voice});
  EXPECT_LT(resident_bytes() + (3 << 20), before);
}

TEST_P(Tun, ASearchForTheQueuesEndKeepsItsOrderAndSaysWhetherItGotThere) {
  std::vector<Bytes> sent;
  for (std::uint32_t i = 0; i < 20; ++i) {
    const Bytes frame = deliver({sent.emplace_back(datagram(1, i))}).at(0);
    checked(::write(kernel.get(), frame.data(), frame.size()), "write");
  }
  std::vector<Bytes> packets;
  const auto accept = [&](ByteView packet) { packets.emplace_back(packet.begin(), packet.end()); };
  EXPECT_FALSE(queue->read_to_the_end(15, accept));
  EXPECT_FALSE(queue->read_to_the_end(10, accept));
  EXPECT_TRUE(queue->read_to_the_end(30, accept));
  EXPECT_EQ(queue->frames_read(), 20U);
  EXPECT_EQ(queue->frames_taken(), 0U);
  while (queue->read(accept).has_more) continue;
  EXPECT_TRUE(packets == sent);
}

TEST_P(Tun, ARejectedJoinedWriteIsRepeatedASegmentAtATime) {
  std::vector<Bytes> segments;
  segments.reserve(3);
  for (std::uint32_t i = 0; i < 3; ++i) segments.push_back(segment(i));
  // A socket refuses a message longer than its buffer, but takes short ones until that is overdrawn.
  const int buffer = 0;
  ::setsockopt(queue->descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer, sizeof buffer);
  segments.push_back(segment(3));
  const std::vector<Bytes> frames = deliver(segments);
  EXPECT_EQ(counters(IoEvent::kTunCoalescingRefused), 1);
  ASSERT_GE(frames.size(), 2);
  EXPECT_EQ(frames.size() + counters(IoEvent::kDeliveryFailed), segments.size());
  segments.resize(frames.size());
  EXPECT_TRUE(read(frames) == segments);
}

TEST_P(Tun, AChecksumLeftToTheDeviceIsFilledIn) {
  Bytes udp = ip_packet(flow_between(1, 2, GetParam()), 101);
  const std::uint16_t start = ip_header_size(udp);
  store_be16(&udp[start + 6], transport_checksum(udp, true));
  Bytes frame;
  append(frame, OffloadHeader{
                    .flags = OffloadHeader::kNeedsChecksum, .checksum_start = start, .checksum_offset = 6});
  append_bytes(frame, udp);
  EXPECT_EQ(transport_checksum(read({frame}).at(0)), 0);
  EXPECT_EQ(counters(IoEvent::kTunChecksumFilled), 1);
}

TEST_P(Tun, AHeaderThatDoesNotFitItsPacketIsCountedAndHarmless) {
  const Bytes good = deliver({segment(0), segment(1)}).at(0);
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    Bytes frame = good;
    frame[random() % 70] = random();
    frame.resize(sizeof(OffloadHeader) + random() % (round % 2 == 0 ? 100 : 2800));
    read({frame});
  }
  EXPECT_GT(counters(IoEvent::kTunMalformed), 0);
  EXPECT_EQ(read({good}).size(), 2);
}

TEST(TunDevice, GetsAQueueThatOutlastsAStall) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || ::access("/dev/net/tun", R_OK | W_OK) != 0)
      GTEST_SKIP() << "needs a TUN device";
    const TunDevice device("customers", 1);
    const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
    ifreq request{.ifr_ifrn = {"customers"}};
    ASSERT_EQ(::ioctl(socket.get(), SIOCGIFTXQLEN, &request), 0);
    EXPECT_EQ(request.ifr_qlen, 2000);
  }).join();
}

}  // namespace
}  // namespace plantain
