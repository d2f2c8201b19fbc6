// The steering program, run by the kernel on packets that the test gives it.
#include "runtime/tun/tun_steering.hpp"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "common/base/time.hpp"
#include "runtime/base/bpf_code.hpp"
#include "runtime/tun/tap_frame.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

constexpr std::uint16_t kVxlan = 4789;

struct Steered : testing::TestWithParam<std::tuple<DeviceKind, IpFamily>> {
  void SetUp() override {
    program = load_steering_program(ip_start);
    if (!program && errno == EPERM) GTEST_SKIP() << "needs CAP_BPF";
    ASSERT_TRUE(program) << errno;
  }

  // Of four. The kernel takes an Ethernet header off first.
  unsigned queue_of(const Bytes& packet) const {
    Bytes frame(sizeof(EthernetHeader) + ip_start);
    append_bytes(frame, packet);
    bpf_attr request;
    std::memset(&request, 0, sizeof request);
    request.test.prog_fd = program.get();
    request.test.data_in = reinterpret_cast<std::uintptr_t>(frame.data());
    request.test.data_size_in = frame.size();
    EXPECT_EQ(::syscall(SYS_bpf, BPF_PROG_TEST_RUN, &request, sizeof request), 0);
    return static_cast<std::uint16_t>(request.test.retval) % 4;
  }

  Bytes packet(std::uint16_t from, std::uint16_t to, std::uint8_t protocol = IPPROTO_UDP,
               int sender = 1) const {
    Flow flow = flow_between(sender, 2, std::get<IpFamily>(GetParam()));
    flow.protocol = protocol;
    flow.source_port = from;
    flow.destination_port = to;
    return ip_packet(flow, 200);
  }

  // A later one has other bytes where the ports were.
  static Bytes piece_of(Bytes packet, std::uint16_t id, std::uint16_t position) {
    const std::size_t header = ip_header_size(packet);
    if (position > 0) store<std::uint32_t>(&packet[header], id * 2654435761U);
    if (is_ipv4(packet)) {
      store_be16(&packet[4], id);
      store_be16(&packet[kIpv4FragmentOffset], position == 0 ? kMoreFragments : position);
      return packet;
    }
    std::array<std::uint8_t, 8> extension{std::exchange(packet[6], IPPROTO_FRAGMENT)};
    store_be16(&extension[2], position == 0 ? 1 : position * 8);
    store_be16(&extension[6], id);
    packet.insert(packet.begin() + kIpv6HeaderSize, extension.begin(), extension.end());
    return packet;
  }

  std::size_t queues_used(const std::function<Bytes(std::uint16_t)>& packet_of_flow) const {
    std::set<unsigned> queues;
    for (std::uint16_t flow = 50'000; flow < 50'064; ++flow) queues.insert(queue_of(packet_of_flow(flow)));
    return queues.size();
  }

  int ip_start = link_header_size(std::get<DeviceKind>(GetParam()));
  FileDescriptor program;
};

INSTANTIATE_TEST_SUITE_P(Devices, Steered,
                         testing::Combine(testing::Values(DeviceKind::kTun, DeviceKind::kTap),
                                          testing::Values(IpFamily::kV4, IpFamily::kV6)));

TEST_P(Steered, TcpTunnelsAndQuicGoByTheirPortsAndOtherUdpByItsAddresses) {
  EXPECT_EQ(queues_used([&](auto flow) { return packet(flow, 80, IPPROTO_TCP); }), 4);
  for (const std::uint16_t port : {443, 4754, 4789, 6081})
    EXPECT_EQ(queues_used([&](auto flow) { return packet(flow, port); }), 4) << port;
  EXPECT_EQ(queues_used([&](auto flow) { return packet(443, flow); }), 4);
  EXPECT_EQ(queues_used([&](auto flow) { return packet(flow, 53); }), 1);
}

TEST_P(Steered, GreGoesByItsKeyAndByNothingElse) {
  const auto queues_by_word = [&](std::uint16_t flags, std::size_t place) {
    return queues_used([&](auto flow) {
      Bytes bytes = packet(flags, 0x0800, IPPROTO_GRE);
      store_be16(&bytes[ip_header_size(bytes) + place], flow);
      return bytes;
    });
  };
  EXPECT_EQ(queues_by_word(0x2000, 6), 4);
  EXPECT_EQ(queues_by_word(0xb000, 10), 4);
  EXPECT_EQ(queues_by_word(0xb000, 4), 1) << "a checksum";
  EXPECT_EQ(queues_by_word(0x1000, 6), 1) << "a sequence number";
  EXPECT_EQ(queues_by_word(0x3001, 4), 1) << "PPTP's length";
}

TEST_P(Steered, AFlowsFragmentsKeepToItsQueueHoweverManyTheyAre) {
  for (int sender = 3; sender < 20; ++sender) {
    const Bytes whole = packet(50'000, sender % 4 == 0 ? 53 : kVxlan, IPPROTO_UDP, sender);
    const unsigned queue = queue_of(whole);
    for (std::uint16_t id = 0; id < 100; ++id) {
      for (const Bytes& next : {piece_of(whole, id, 0), piece_of(whole, id, 20), whole})
        ASSERT_EQ(queue_of(next), queue) << sender << " " << id;
    }
  }
}

TEST_P(Steered, AFewFragmentsOfSeveralFlowsMoveNone) {
  for (std::uint16_t first = 0; first < 24; first += 8) {
    std::vector<unsigned> queues;
    for (std::uint16_t id = first; id < first + 8; ++id) {
      queues.push_back(queue_of(packet(id, kVxlan)));
      EXPECT_EQ(queue_of(piece_of(packet(id, kVxlan), id, 0)), queues.back());
    }
    for (std::uint16_t id = first; id < first + 8; ++id)
      EXPECT_EQ(queue_of(piece_of(packet(id, kVxlan), id, 20)), queues[id - first]);
    std::this_thread::sleep_for(25ms);
  }
  EXPECT_EQ(queues_used([&](auto flow) { return packet(flow, kVxlan); }), 4);
}

TEST_P(Steered, ManyGatherTheirPairsFlowsOnOneQueueAndNoOthers) {
  std::set<unsigned> queues;
  for (std::uint16_t id = 0; id < 1000; ++id) {
    const unsigned queue = queue_of(piece_of(packet(id, kVxlan), id, 0));
    ASSERT_EQ(queue_of(piece_of(packet(id, kVxlan), id, 20)), queue);
    if (id >= 500) queues.insert({queue, queue_of(packet(id, kVxlan)), queue_of(packet(id, 53))});
  }
  EXPECT_EQ(queues.size(), 1);
  EXPECT_EQ(queues_used([&](auto flow) { return packet(flow, kVxlan, IPPROTO_UDP, 3); }), 4);
}

}  // namespace
}  // namespace plantain
