#include <gmock/gmock.h>

#include "core/forward/no_egress.hpp"
#include "core/forward/prefix_table.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

ForwardCounters read(const Forwarder& forwarder) {
  ForwardCounters total;
  total.add(forwarder.counters());
  return total;
}

TEST(TrafficNotes, OnlyTheIngressCountsADemand) {
  WiredRouters network(3);
  for (const std::size_t size : {100, 300}) network.carry(1, 3, size);
  network.carry(1, 2, 70);
  const auto demands = read(network.at(1)).demands.by_egress();
  EXPECT_EQ(demands.at(2).bytes.value(), 70);
  EXPECT_EQ(demands.at(3).bytes.value(), 400);
  EXPECT_EQ(demands.at(3).packets.value(), 2);
  EXPECT_TRUE(read(network.at(2)).demands.by_egress().empty());
}

TEST(TrafficNotes, EachReadingBringsAFewExamplesOfEachReason) {
  WiredRouters network(3);
  const auto lose = [&](int from, int to, int count) {
    for (int i = 0; i < count; ++i) network.inject(1, ip_packet(flow_between(from, to), 100));
  };
  lose(1, 9, 1000);
  lose(2, 3, 1);
  const std::vector<LossSample> first = read(network.at(1)).samples.latest();
  ASSERT_EQ(first.size(), 4);
  EXPECT_EQ(first[0].drop, PacketDrop::kNoPrefix);
  EXPECT_EQ(first[0].destination, flow_between(1, 9).destination);
  EXPECT_EQ(first[0].destination_port, flow_between(1, 9).destination_port);
  EXPECT_EQ(first[3].drop, PacketDrop::kForeignSource);

  for (int to = 10; to < 40; ++to) {
    lose(1, to, 10);
    const std::vector<LossSample> latest = read(network.at(1)).samples.latest();
    EXPECT_EQ(std::ranges::count(latest, flow_between(1, to).destination, &LossSample::destination), 3);
    EXPECT_LE(latest.size(), 24);
  }
}

TEST(NoEgress, APartitionAWithdrawalAndARestartHaveReasonsOfTheirOwn) {
  constexpr RouterId kSelf{1};
  constexpr RouterId kOwner{3};
  const auto reason = [&](const std::function<void(PrefixOwners&)>& edit) {
    PrefixOwners owners;
    edit(owners);
    const PrefixTable prefixes({{prefix("10.3.0.0/16"), kOwner}}, kSelf);
    return why_no_egress({.self = kSelf,
                          .routes = std::make_shared<RouteTable>(),
                          .prefixes = std::make_shared<PrefixTable>(prefixes.with_owners(owners))},
                         flow_between(1, 3).destination);
  };
  using enum PacketDrop;
  using Owners = PrefixOwners&;
  EXPECT_EQ(reason([](Owners) {}), kUnreachable);
  EXPECT_EQ(reason([&](Owners all) { all.set_standing(kOwner, {{.withholding = true}}); }), kNoPrefix);
  EXPECT_EQ(reason([&](Owners all) { all.stopped.insert(kOwner); }), kRestarting);
  EXPECT_EQ(reason([&](Owners all) { all.set_standing(kOwner, {.is_expected = true}); }), kRestarting);
  EXPECT_EQ(reason([](Owners all) { all.start.is_waiting = true; }), kRestarting);
}

// A router that has restarted reaches its neighbours a moment before their prefixes are in its table.
TEST(NoEgress, AnAddressThatANewcomerMayOwnIsWaitedFor) {
  constexpr RouterId kSelf{1};
  const IpAddress destination = flow_between(1, 3).destination;
  const auto beside_newcomer = [&](std::shared_ptr<const Aggregates> aggregates) {
    PrefixOwners owners;
    owners.newcomers = {{RouterId{3}, std::move(aggregates)}};
    const PrefixTable prefixes(std::vector<OwnedPrefix>{}, kSelf);
    return ForwardingTable{.self = kSelf,
                           .routes = std::make_shared<RouteTable>(),
                           .prefixes = std::make_shared<PrefixTable>(prefixes.with_owners(owners))};
  };
  const auto only = [](const char* range) {
    auto aggregates = std::make_shared<Aggregates>();
    aggregates->add(prefix(range));
    return aggregates;
  };
  EXPECT_EQ(why_no_egress(beside_newcomer(nullptr), destination), PacketDrop::kRestarting);
  EXPECT_TRUE(is_egress_coming(beside_newcomer(nullptr), destination, RouterId::kNone));
  EXPECT_EQ(why_no_egress(beside_newcomer(only("10.3.0.0/16")), destination), PacketDrop::kRestarting);
  EXPECT_EQ(why_no_egress(beside_newcomer(only("10.4.0.0/16")), destination), PacketDrop::kNoPrefix);
}

}  // namespace
}  // namespace plantain
