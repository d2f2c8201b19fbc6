#include <gmock/gmock.h>
#include <netinet/in.h>

#include <map>
#include <set>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "lab/scenario/network_state.hpp"
#include "lab/traffic/test_packet.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;

Scenario with_traffic(std::size_t routers, TrafficSettings traffic) {
  Scenario scenario{.topology = Topology("test"), .traffic = std::move(traffic)};
  for (std::size_t i = 0; i < routers; ++i) scenario.topology.add_router({std::to_string(i)});
  return scenario;
}

std::vector<PacketPlan> packets_until(const TrafficModel& model, Duration end) {
  std::vector<PacketPlan> plans;
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    const std::uint64_t count = model.count_due(stream, end);
    for (std::uint64_t number = 0; number < count; ++number)
      plans.push_back(model.describe(packet_id(stream, number)));
  }
  return plans;
}

Bytes bytes_of(const PacketPlan& plan, Duration sent = {}) {
  Bytes packet(plan.size);
  write_test_packet(plan, sent, packet);
  return packet;
}

TEST(TrafficModel, SendsExactlyTheStatedNumberOfFiveTuples) {
  const TrafficModel model(with_traffic(30, {.flows = 50'000, .pps = 110'000, .sweep_pps = 0}));
  std::set<std::tuple<IpAddress, IpAddress, int, int>> tuples;
  const std::vector<PacketPlan> plans = packets_until(model, 1s);
  for (const PacketPlan& plan : plans) {
    const Flow flow = flow_of(bytes_of(plan));
    tuples.insert({flow.source, flow.destination, flow.source_port, flow.destination_port});
  }
  EXPECT_NEAR(plans.size(), 110'000, 60);
  EXPECT_EQ(tuples.size(), 50'000);
}

std::map<RouterPair, double> packets_by_pair(TrafficSettings traffic) {
  traffic.flows = 10'000;
  traffic.pps = 22'000;
  traffic.sweep_pps = 0;
  std::map<RouterPair, double> counts;
  for (const PacketPlan& plan : packets_until(TrafficModel(with_traffic(4, traffic)), 100ms)) {
    ++counts[{plan.source, plan.destination}];
  }
  return counts;
}

TEST(TrafficModel, PairsGetTheSharesOfTheMatrixEvenInAShortTime) {
  const auto has = [](RouterIndex source, RouterIndex destination, double packets) {
    return testing::Pair(RouterPair{source, destination}, testing::DoubleNear(packets, 8));
  };
  EXPECT_THAT(packets_by_pair({.weights = {1, 0, 2, 3}}),
              ElementsAre(has(0, 2, 200), has(0, 3, 300), has(2, 0, 200), has(2, 3, 600), has(3, 0, 300),
                          has(3, 2, 600)));
  EXPECT_THAT(packets_by_pair({.pairs = {{0, 2}, {3, 2}}, .weights = {1, 0, 2, 3}}),
              ElementsAre(has(0, 2, 550), has(3, 2, 1650)));
  EXPECT_THAT(packets_by_pair({.demands = {{{1, 3}, 5}, {{1, 0}, 1}, {{2, 1}, 3}, {{1, 3}, 2}}}),
              ElementsAre(has(1, 0, 200), has(1, 3, 1400), has(2, 1, 600)));
}

TEST(TrafficModel, WithAMatrixEveryFlowIsActiveAndZipfSkewsThoseOfAPair) {
  const TrafficModel model(
      with_traffic(3, {.flows = 600, .pps = 120'000, .weights = {1, 1, 1}, .sweep_pps = 0}));
  std::map<RouterPair, std::map<std::uint64_t, double>> packets;
  for (const PacketPlan& plan : packets_until(model, 1s))
    ++packets[{plan.source, plan.destination}][plan.flow];
  ASSERT_EQ(packets.size(), 6);
  for (const auto& [pair, by_flow] : packets) {
    EXPECT_EQ(by_flow.size(), 100);
    // Its turns, and 1 / H(100) of the pair's other half.
    EXPECT_NEAR(by_flow.begin()->second, 100 + 10'000 / 5.19, 150);
  }
}

TEST(TrafficModel, TracedProbesMeetEveryOneOfTheirFlows) {
  const TrafficModel model(
      with_traffic(2, {.probes = {{0, 1}}, .probe_flows = 400, .sweep_pps = 0, .probes_traced = 0.2}));
  std::set<std::uint64_t> flows;
  for (const PacketPlan& plan : packets_until(model, 2s)) {
    if (plan.traced) flows.insert(plan.flow);
  }
  EXPECT_EQ(flows.size(), 400);
}

TEST(TrafficModel, PairsAndFlowsFollowZipfsLaw) {
  const TrafficModel model(with_traffic(30, {.flows = 100'000, .pps = 200'000, .sweep_pps = 0}));
  std::map<RouterPair, double> flows_by_pair;
  std::map<std::pair<RouterIndex, std::uint64_t>, double> packets_by_flow;
  for (const PacketPlan& plan : packets_until(model, 1s)) {
    if (plan.kind == StreamKind::kRound) ++flows_by_pair[{plan.source, plan.destination}];
    if (plan.kind == StreamKind::kPopular) ++packets_by_flow[{plan.source, plan.flow}];
  }
  const auto expect_zipf = [](const auto& counts) {
    std::vector<double> sorted;
    sorted.reserve(counts.size());
    for (const auto& entry : counts) sorted.push_back(entry.second);
    std::sort(sorted.rbegin(), sorted.rend());
    for (const int rank : {2, 10, 100}) EXPECT_NEAR(sorted[0] / sorted[rank - 1], rank, rank * 0.15);
  };
  expect_zipf(flows_by_pair);
  expect_zipf(packets_by_flow);
}

TEST(TrafficModel, ListedPairsGetAllTheBulkAndTheSweepVisitsTheRest) {
  const TrafficModel model(
      with_traffic(20, {.flows = 3, .pps = 1000, .zipf = 0, .pairs = {{1, 2}, {1, 3}, {4, 1}}}));
  std::map<RouterPair, int> bulk;
  std::set<RouterPair> swept;
  for (const PacketPlan& plan : packets_until(model, 4s)) {
    ASSERT_NE(plan.source, plan.destination);
    if (is_bulk(plan.kind)) ++bulk[{plan.source, plan.destination}];
    if (plan.kind == StreamKind::kSweep) swept.insert({plan.source, plan.destination});
  }
  EXPECT_EQ(bulk.size(), 3);
  EXPECT_NEAR((bulk[{4, 1}]), 1333, 2);
  EXPECT_EQ(swept.size(), 20 * 19);
}

TEST(TrafficModel, AnOverloadSpeedsUpTheBulkButNotTheProbes) {
  Scenario scenario = with_traffic(2, {.flows = 10, .pps = 1000, .probes = {{0, 1}}, .probe_pps = 100});
  scenario.events = {{.at = 1s, .kind = EventKind::kOverload, .factor = 5},
                     {.at = 2s, .kind = EventKind::kOverload}};
  const TrafficModel model(scenario);
  std::map<std::pair<std::int64_t, bool>, int> counts;
  for (const PacketPlan& plan : packets_until(model, 3s)) {
    if (plan.kind != StreamKind::kSweep) ++counts[{model.due(plan.id) / 1s, is_bulk(plan.kind)}];
  }
  EXPECT_EQ(counts.size(), 6);
  for (const auto& [key, count] : counts) {
    EXPECT_NEAR(count, !key.second ? 100 : key.first == 1 ? 5000 : 1000, 4);
  }
}

TEST(TrafficModel, NothingIsSentInARestAndNothingIsMadeUpAfterIt) {
  Scenario scenario = with_traffic(2, {.flows = 10,
                                       .pps = 1000,
                                       .probes = {{0, 1}},
                                       .sweep_pps = 100,
                                       .rests = {{0s, 1s}, {2s, 3s}, {3s, 5s}}});
  scenario.events = {{.at = 4s, .kind = EventKind::kOverload, .factor = 5}};
  const TrafficModel model(scenario);
  std::map<std::int64_t, int> counts;
  for (const PacketPlan& plan : packets_until(model, 6s)) ++counts[model.due(plan.id) / 1s];
  EXPECT_EQ(counts.size(), 2);
  EXPECT_NEAR(counts[1], 2100, 8);
  EXPECT_NEAR(counts[5], 6100, 8);
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream)
    EXPECT_EQ(model.count_due(stream, 2500ms), model.count_due(stream, 5s));
}

TEST(TrafficModel, SampledProbesStillShowEveryFlow) {
  const TrafficModel model(with_traffic(2, {.probes = {{0, 1}}, .sweep_pps = 0, .probes_traced = 1.0 / 16}));
  std::multiset<std::uint64_t> flows;
  for (const PacketPlan& plan : packets_until(model, 1s)) {
    if (plan.traced) flows.insert(plan.flow);
  }
  EXPECT_LT(flows.size(), 70);
  EXPECT_EQ(std::set(flows.begin(), flows.end()).size(), 64);
}

TEST(TestPacket, HasARightUdpChecksumAtEverySize) {
  for (std::uint16_t size = kSmallestTestPacket; size <= kLargestTestPacket; ++size) {
    for (std::uint64_t flow = 0; flow < 8; ++flow) {
      const Bytes packet =
          bytes_of({.id = size * 8 + flow, .destination = 1, .flow = flow, .size = size}, 1s);
      const bool v4 = is_ipv4(packet);
      const ByteView udp = ByteView(packet).subspan(v4 ? kIpv4HeaderSize : kIpv6HeaderSize);
      const ByteView addresses = ByteView(packet).subspan(v4 ? 12 : 8, v4 ? 8 : 32);
      ASSERT_EQ(internet_checksum(udp, add_words(addresses, htons(IPPROTO_UDP) + htons(udp.size()))), 0)
          << size;
    }
  }
}

TEST(TestPacket, IsSoundIpBetweenTheRightPrefixesAndAnyChangedByteIsNoticed) {
  const TrafficModel model(with_traffic(300, {.flows = 100, .pps = 100, .sweep_pps = 0}));
  std::set<IpFamily> families;
  for (const PacketPlan& plan : packets_until(model, 1s)) {
    Bytes packet = bytes_of(plan, 2h);
    ASSERT_TRUE(lower_ttl(packet) && is_well_formed_ip(packet));
    const IpFamily family = source_of(packet).family;
    families.insert(family);
    EXPECT_TRUE(lab_prefix(plan.source, family).contains(source_of(packet)));
    EXPECT_TRUE(lab_prefix(plan.destination, family).contains(destination_of(packet)));
    EXPECT_EQ(read_test_packet(model, packet, 2h + 3ms).value_or(ReceivedPacket{}).sent, 2h);

    for (std::size_t at = 0; at < packet.size(); ++at) {
      Bytes changed = packet;
      changed[at] ^= 4;
      const bool is_hop_limit = family == IpFamily::kV6 && at == 7;
      ASSERT_EQ(read_test_packet(model, changed, 2h).has_value(), is_hop_limit) << at;
    }
  }
  EXPECT_EQ(families.size(), 2);
}

}  // namespace
}  // namespace plantain
