#include "runtime/worker/data_plane.hpp"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "core/wire/datagram.hpp"
#include "lab/daemon/lab_wiring.hpp"
#include "lab/emulation/conditions_file.hpp"
#include "runtime/loopback.hpp"
#include "runtime/udp/socket_group.hpp"
#include "support/scratch_folder.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

// Three routers in a line, and one socket that is the customer of them all.
struct Line {
  void start(const DataPlaneSettings& common = {}, bool bundle = false) {
    std::map<int, DataPlaneSettings> settings;
    for (int id = 1; id <= 3; ++id) {
      settings[id] = common;
      settings[id].listen = free_loopback_port();
      if (!underlay.empty()) settings[id].listen.address = ip(underlay);
      access[id] = free_loopback_port();
      settings[id].access = {access[id], customer.local_endpoint(), bundle};
      planes[id] = std::make_unique<DataPlane>(settings[id], rewire);
    }
    for (auto& [id, router] : routers) {
      for (const LinkTerms& port : router.ports) {
        if (!port.session) continue;
        LinkSession session = *port.session;
        session.neighbor_address = settings[raw(session.neighbor)].listen;
        router.connect(session);
      }
      planes[id]->publish(router.table());
    }
  }

  void expect_a_bundle_to_cross() {
    Bytes bundle;
    std::vector<Bytes> expected;
    for (std::uint32_t i = 0; i < 40; ++i) {
      const Bytes packet = ip_packet(flow_between(1, 3), kCustomerMtu - i, i);
      append_bytes(bundle, packet);
      expected.push_back(one_hop_later(packet));
    }
    customer.send(access[1], bundle);
    EXPECT_TRUE(receive_packets(customer, expected.size()) == expected);
  }

  // A plain socket would itself overflow where the tests run under the stock limit.
  SocketGroup take_over_customer() {
    const Endpoint address = customer.local_endpoint();
    customer = UdpSocket(any_loopback_port());
    return SocketGroup(address, {.buffer_bytes = kStockLimit});
  }

  std::string underlay;  // An address, for a line that has a network to itself.
  RewireWorker rewire;
  std::map<int, StaticRouter> routers = static_line(3);
  UdpSocket customer{free_loopback_port()};
  std::map<int, Endpoint> access;
  std::map<int, std::unique_ptr<DataPlane>> planes;
};

struct ThreeDataPlanes : testing::Test, Line {};

TEST_F(ThreeDataPlanes, APlainPacketPerDatagramCrossesAndComesOutTheSameWay) {
  start();
  const Bytes v4 = ip_packet(flow_between(1, 3), kCustomerMtu);
  const Bytes v6 = ip_packet(flow_between(1, 3, IpFamily::kV6), 64);
  customer.send(access[1], v4);
  customer.send(access[1], v6);
  EXPECT_THAT(receive_datagrams(customer, 2), testing::ElementsAre(one_hop_later(v4), one_hop_later(v6)));
  EXPECT_EQ(planes[2]->counters().forwarding.ports[3].packets_out.value(), 2);
  EXPECT_GE(planes[2]->counters().links.at(PortNumber{3}).events(LinkEvent::kDatagramsSent), 2);
}

TEST_F(ThreeDataPlanes, AHeldPacketIsDroppedOrSentOnThoughNoOtherWakesTheWorker) {
  routers[2].route(3, 1);
  start();
  const auto late = routers[2].table();
  routers[2].route(3, 3);
  const auto counters = [&] { return planes[2]->counters().forwarding; };
  const auto gone = [&] {
    return counters().packet_drops(PacketDrop::kTrail) + counters().ports[3].packets_out.value();
  };
  const Bytes packet = ip_packet(flow_between(1, 3), 64);
  // The first gets no table. On a busy machine the table may come too late for others.
  for (std::uint64_t sent = 1; sent < 50 && counters().ports[3].packets_out.value() == 0; ++sent) {
    planes[2]->publish(late);
    customer.send(access[1], packet);
    ASSERT_TRUE(eventually([&] { return counters().packets(PacketTotal::kHeld) == sent; }));
    if (sent > 1) planes[2]->publish(routers[2].table());
    ASSERT_TRUE(eventually([&] { return gone() == sent; }));
  }
  EXPECT_GE(counters().packet_drops(PacketDrop::kTrail), 1);
  EXPECT_THAT(receive_datagrams(customer, 1), testing::ElementsAre(one_hop_later(packet)));
}

TEST_F(ThreeDataPlanes, SeveralWorkersKeepEachFlowInOrder) {
  start({.workers = 3}, true);
  std::vector<UdpSocket> sources;
  sources.reserve(12);
  for (int i = 0; i < 12; ++i) sources.emplace_back(any_loopback_port());
  for (std::uint32_t round = 0; round < 50; ++round) {
    std::map<int, std::vector<Bytes>> expected;
    for (std::uint32_t i = 0; i < 48; ++i) {
      Flow flow = flow_between(1, 3);
      flow.source_port = i % sources.size();
      const Bytes packet = ip_packet(flow, 64 + i * 29, round);
      sources[flow.source_port].send(access[1], packet);
      expected[flow.source_port].push_back(one_hop_later(packet));
    }
    std::map<int, std::vector<Bytes>> arrived;
    for (const Bytes& packet : receive_packets(customer, 48))
      arrived[flow_of(packet).source_port].push_back(packet);
    ASSERT_TRUE(arrived == expected) << "round " << round;
  }
}

TEST_F(ThreeDataPlanes, ABundleCrossesWithoutCoalescingAndWhileWaitingForBatches) {
  start({.udp_gro = false, .batching = Batching::kAlwaysWait}, true);
  expect_a_bundle_to_cross();
}

TEST_F(ThreeDataPlanes, JunkAfterAPacketIsCountedAndCostsNothingElse) {
  start();
  Bytes datagram = ip_packet(flow_between(1, 3), 100);
  datagram.push_back(0xff);
  customer.send(access[1], datagram);
  EXPECT_EQ(receive_packets(customer, 1).at(0).size(), 100);
  EXPECT_EQ(planes[1]->counters().forwarding.packet_drops(PacketDrop::kMalformedIp), 1);
}

TEST_F(ThreeDataPlanes, TheStockSocketBufferLimitIsCountedAndStillCarriesFullBursts) {
  start({.socket_buffer_bytes = kStockLimit}, true);
  for (int burst = 0; burst < 20; ++burst) expect_a_bundle_to_cross();
  EXPECT_EQ(planes[2]->counters().io(IoEvent::kSmallSocketBuffer), 1);
  EXPECT_EQ(planes[2]->counters().io(IoEvent::kSocketOverflow), 0);
}

// While it lives the thread does not run, as if its host had stalled it.
class Stall {
 public:
  explicit Stall(pid_t thread) {
    std::signal(SIGUSR1, [](int) {
      for (is_stalled = true; is_stalled;) ::poll(nullptr, 0, 1);
    });
    ::tgkill(::getpid(), thread, SIGUSR1);
    while (!is_stalled) std::this_thread::yield();
  }
  ~Stall() { is_stalled = false; }

 private:
  static inline std::atomic<bool> is_stalled = false;
};

// Of a line that has just forwarded, by router from 0.
std::vector<pid_t> worker_threads() {
  std::vector<pid_t> threads;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == "data") threads.push_back(std::stoi(task.path().filename()));
  }
  return threads;
}

// The router that stalls, and whether datagrams are coalesced.
struct StockHost : testing::TestWithParam<std::tuple<int, bool>>, Line {};
INSTANTIATE_TEST_SUITE_P(IngressAndTransit, StockHost,
                         testing::Combine(testing::Values(1, 2), testing::Bool()));

// One stock socket holds under 200 of these packets. They leave by the clock: waiting for the router to take
// each would, on a busy host, stretch the stall past the time for which a link queues.
TEST_P(StockHost, AStalledRouterLosesNothingAndKeepsTheOrder) {
  const auto [stalled, udp_gro] = GetParam();
  start({.socket_buffer_bytes = kStockLimit, .udp_gro = udp_gro}, true);
  await_arrival_stamps();
  expect_a_bundle_to_cross();
  SocketGroup sink = take_over_customer();
  std::vector<Bytes> packets;
  std::vector<Bytes> expected;
  for (std::uint32_t i = 0; i < 400; ++i) {
    packets.push_back(ip_packet(flow_between(1, 3), 1400, i));
    expected.push_back(one_hop_later(packets.back()));
  }
  {
    const Stall stall(worker_threads().at(stalled - 1));
    const Instant start = Instant::clock::now();
    UdpSocket source(any_loopback_port());
    for (std::size_t i = 0; i < packets.size(); ++i) {
      std::this_thread::sleep_until(start + i * 100us);
      source.send(access[1], packets[i]);
    }
    std::this_thread::sleep_until(start + 200ms);
  }
  std::vector<Bytes> arrived;
  ReceiveBatch batch(4, kLongestMessage);
  for (Received got;
       arrived.size() < expected.size() && (got.has_more || becomes_readable(sink.descriptor()));) {
    got = sink.receive(batch);
    for (const ReceivedMessage& message : got.messages) {
      for_each_ip_packet(ByteView(message.bytes),
                         [&](ByteView packet) { arrived.emplace_back(packet.begin(), packet.end()); });
    }
  }
  EXPECT_EQ(arrived.size(), expected.size());
  EXPECT_TRUE(arrived == expected);
}

struct NarrowUnderlay : testing::TestWithParam<std::tuple<std::string, int>> {};
INSTANTIATE_TEST_SUITE_P(Mtus, NarrowUnderlay,
                         testing::Combine(testing::Values("127.0.0.1", "::1"), testing::Values(1280, 1400)));

TEST_P(NarrowUnderlay, IsDiscoveredOnceAndLosesNothing) {
  std::jthread([] {
    if (!enter_network_with_mtu(std::get<int>(GetParam()))) GTEST_SKIP() << "needs a network namespace";
    Line line{std::get<std::string>(GetParam())};
    line.start({}, true);
    for (int burst = 0; burst < 5; ++burst) line.expect_a_bundle_to_cross();
    const IoCounters counters = line.planes[1]->counters().io;
    EXPECT_EQ(counters(IoEvent::kMtuLowered), 1);
    EXPECT_EQ(counters(IoEvent::kSegmentationRefused), 1);
  }).join();
}

TEST_F(ThreeDataPlanes, AProbeIsAnsweredToTheControlThread) {
  start();
  planes[1]->send_probe({9, RouterId{3}});
  ASSERT_TRUE(becomes_readable(planes[1]->probe_answer_descriptor()));
  const std::vector<ProbeAnswer> answers = planes[1]->take_probe_answers();
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].token, 9);
  EXPECT_EQ(answers[0].trail.size(), 2);
}

TEST_F(ThreeDataPlanes, TheLabsDelayHoldsPacketsBack) {
  const ScratchFolder folder;
  ConditionsFile conditions = ConditionsFile::create(folder.path() / "links");
  conditions.set(PortNumber{3}, {.delay = 30ms});
  rewire = wire_to_lab(RouterId{1}, {.conditions_file = folder.path() / "links"}).rewire_worker;
  start();
  const Instant sent = Instant::clock::now();
  customer.send(access[1], ip_packet(flow_between(1, 3), 100));
  EXPECT_EQ(receive_datagrams(customer, 1).size(), 1);
  EXPECT_GE(Instant::clock::now() - sent, 30ms);
}

// How often the threads named "data" have gone to sleep, once all of them are asleep.
std::uint64_t worker_sleeps(std::size_t workers) {
  for (;; std::this_thread::yield()) {
    std::uint64_t sleeps = 0;
    std::size_t asleep = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::map<std::string, std::string> status;
      std::ifstream file(task.path() / "status");
      for (std::string key, rest; file >> key >> std::ws && std::getline(file, rest);) status[key] = rest;
      if (status["Name:"] != "data" || status["State:"][0] != 'S') continue;
      sleeps += std::stoull(status["voluntary_ctxt_switches:"]);
      ++asleep;
    }
    if (asleep == workers) return sleeps;
  }
}

TEST_F(ThreeDataPlanes, NewRoutesDoNotWakeAWorker) {
  start();
  const std::shared_ptr<const ForwardingTable> table = routers[2].table();
  planes[2]->publish(table);
  const std::uint64_t before = worker_sleeps(3);
  for (int i = 0; i < 200; ++i) {
    planes[2]->publish(std::make_shared<ForwardingTable>(*table));
    std::this_thread::sleep_for(100us);
  }
  EXPECT_LT(worker_sleeps(3), before + 100);  // Their polls do.
}

TEST_F(ThreeDataPlanes, APollingWorkerForwardsAndSleepsOnceTrafficEnds) {
  start({.batching = Batching::kPoll}, true);
  const std::uint64_t before = worker_sleeps(3);
  expect_a_bundle_to_cross();
  EXPECT_GT(worker_sleeps(3), before);
}

TEST(AccessPort, ListensOnlyOnLoopbackUnlessTold) {
  const DataPlaneSettings settings{.listen = free_loopback_port(),
                                   .access = {{.listen = {ip("0.0.0.0"), 0}}}};
  EXPECT_THAT([&] { DataPlane plane(settings); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("allow_remote")));
}

}  // namespace
}  // namespace plantain
