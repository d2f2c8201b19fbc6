#include "core/forward/prefix_table.hpp"

#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "support/ip_packets.hpp"

namespace plantain {
namespace {

constexpr RouterId kSelf{1};

// Few distinct bytes, so that prefixes nest, touch and lie at both ends of the address space.
IpAddress draw_address(std::mt19937& random) {
  constexpr std::array<std::uint8_t, 7> kBytes{0, 0, 1, 10, 128, 255, 255};
  IpAddress address{random() % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6};
  for (unsigned i = 0; i < address.bits() / 8; ++i) {
    address.bytes[i] = random() % 10 == 0 ? random() : kBytes[random() % kBytes.size()];
  }
  return address;
}

RouterId slow_egress(const std::vector<OwnedPrefix>& covering, const RouteTable& routes) {
  std::tuple<int, float, RouterId> best{1, 0, RouterId::kNone};
  for (const auto& [prefix, owner] : covering) {
    if (owner != kSelf && routes[raw(owner)].port == PortNumber::kNone) continue;
    best = std::min(best, {-prefix.length, owner == kSelf ? -1 : routes[raw(owner)].distance, owner});
  }
  return std::get<RouterId>(best);
}

void expect_same_in_a_batch(const PrefixTable& table, std::vector<Bytes> packets, const RouteTable& routes) {
  std::array<PrefixTable::Admission, kLookupBatch> found;
  table.look_up(std::vector<MutableByteView>(packets.begin(), packets.end()), found.data());
  for (std::size_t i = 0; i < packets.size(); ++i) {
    EXPECT_EQ(found[i].source, table.right_to(source_of(packets[i])));
    EXPECT_EQ(table.egress_for(found[i].destination, routes),
              table.egress_for(destination_of(packets[i]), routes));
  }
}

TEST(PrefixTable, AgreesWithALinearSearch) {
  std::mt19937 random(1);
  for (int round = 0; round < 150; ++round) {
    RouteTable routes(8);
    for (DefaultRoute& route : routes)
      route = {.port = PortNumber(random() % 3), .distance = float(random() % 3)};
    std::vector<OwnedPrefix> prefixes(round % 10 == 0 ? round * 10 : round % 40);
    for (OwnedPrefix& owned : prefixes) {
      const IpAddress address = draw_address(random);
      const std::uint8_t length = random() % (address.bits() + 1);
      owned = {{address.masked(length), length}, RouterId(1 + random() % 7)};
    }
    const PrefixTable table(prefixes, kSelf);
    std::vector<Bytes> packets;
    for (int lookup = 0; lookup < 300; ++lookup) {
      const bool at_edge = !prefixes.empty() && lookup % 3 == 0;
      const IpAddress address =
          at_edge ? prefixes[random() % prefixes.size()].prefix.address : draw_address(random);
      std::vector<OwnedPrefix> covering;
      int longest = -1;
      int longest_own = -1;
      for (const OwnedPrefix& owned : prefixes) {
        if (!owned.prefix.contains(address)) continue;
        covering.push_back(owned);
        longest = std::max<int>(longest, owned.prefix.length);
        if (owned.owner == kSelf) longest_own = std::max<int>(longest_own, owned.prefix.length);
      }
      ASSERT_EQ(table.egress_for(address, routes), slow_egress(covering, routes)) << to_string(address);
      ASSERT_EQ(table.right_to(address) == AddressRight::kSend, longest_own >= 0 && longest_own == longest);
      ASSERT_EQ(table.right_to(address) != AddressRight::kNone, longest_own >= 0);
      packets.push_back(ip_packet({address, address}, 48));
      if (packets.size() == kLookupBatch) expect_same_in_a_batch(table, std::exchange(packets, {}), routes);
    }
  }
}

TEST(PrefixTable, FallsToACoveringPrefixWhenNoOwnerIsReachable) {
  const PrefixTable table({{prefix("10.1.0.0/16"), RouterId{200}}, {prefix("0.0.0.0/0"), RouterId{2}}},
                          kSelf);
  RouteTable routes(3);
  EXPECT_EQ(table.egress_for(ip("10.1.2.3"), routes), RouterId::kNone);
  routes[2].port = PortNumber{1};
  EXPECT_EQ(table.egress_for(ip("10.1.2.3"), routes), RouterId{2});
  EXPECT_EQ(table.egress_for(ip("a01:203::"), routes), RouterId::kNone);
}

}  // namespace
}  // namespace plantain
