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
  std::tuple<int, Cost, RouterId> best{1, 0, RouterId::kNone};
  for (const auto& [prefix, owner, group] : covering) {
    if (owner != kSelf && routes[raw(owner)].port == PortNumber::kNone) continue;
    best = std::min(best, {-prefix.length, owner == kSelf ? 0 : routes[raw(owner)].distance + 1, owner});
  }
  return std::get<RouterId>(best);
}

void expect_same_in_a_batch(const PrefixTable& table, std::vector<Bytes> packets, const RouteTable& routes) {
  std::array<PrefixTable::Admission, kLookupBatch> found;
  table.look_up(std::vector<MutableByteView>(packets.begin(), packets.end()), routes, found.data());
  for (std::size_t i = 0; i < packets.size(); ++i) {
    EXPECT_EQ(found[i].owns_source, table.owns(source_of(packets[i])));
    EXPECT_EQ(found[i].egress, table.egress_for(destination_of(packets[i]), routes));
  }
}

// Some are claimed again, by the same owner or another, and some lie in the same byte as an earlier one.
std::vector<OwnedPrefix> draw_prefixes(std::mt19937& random, std::size_t count) {
  std::vector<OwnedPrefix> prefixes;
  while (prefixes.size() < count) {
    const IpAddress address = draw_address(random);
    const std::uint8_t length = random() % (address.bits() + 1);
    IpPrefix prefix{address.masked(length), length};
    if (!prefixes.empty() && random() % 2 == 0)
      prefix = prefixes[prefixes.size() - 1 - random() % 2 % prefixes.size()].prefix;
    if (prefix.length > 0 && random() % 2 == 0) {
      prefix.address.bytes[(prefix.length - 1) / 8] = random();
      prefix.address = prefix.address.masked(prefix.length);
    }
    prefixes.push_back({prefix, RouterId(1 + random() % 7)});
  }
  return prefixes;
}

// A table, and the same as a plain list.
struct Model {
  PrefixTable table{{}, kSelf};
  std::vector<OwnedPrefix> prefixes;
  RouterId withholding{};

  Model changed_at_random(std::mt19937& random, std::size_t size) const {
    Model next = *this;
    const std::vector<OwnedPrefix> added =
        draw_prefixes(random, random() % 3 == 0 ? random() % size : random() % 3);
    next.prefixes.insert(next.prefixes.end(), added.begin(), added.end());
    std::shuffle(next.prefixes.begin(), next.prefixes.end(), random);
    const std::size_t held = next.prefixes.size();
    const std::size_t kept =
        random() % 3 == 0 ? random() % (held + 1) : held - std::min<std::size_t>(held, 1);
    next.withholding = RouterId(1 + random() % 16);
    PrefixOwners owners = table.owners();
    owners.set_standing(withholding, {});
    owners.set_standing(next.withholding, {.groups = {.withholding = true}});
    next.table = table.changed(added, std::span(next.prefixes).subspan(kept)).with_owners(owners);
    next.prefixes.resize(kept);
    return next;
  }

  void expect_agreement(std::mt19937& random) const {
    RouteTable routes(8);
    for (std::size_t router = 0; router < routes.size(); ++router)
      routes[router] = {.port = PortNumber(random() % 3), .distance = random() % 3};
    std::vector<Bytes> packets;
    for (int lookup = 0; lookup < 100; ++lookup) {
      const bool at_edge = !prefixes.empty() && lookup % 2 == 0;
      const IpAddress address =
          at_edge ? prefixes[random() % prefixes.size()].prefix.address : draw_address(random);
      std::vector<OwnedPrefix> covering;
      std::ranges::copy_if(prefixes, std::back_inserter(covering), [&](const OwnedPrefix& owned) {
        return owned.owner != withholding && owned.prefix.contains(address);
      });
      ASSERT_EQ(table.egress_for(address, routes), slow_egress(covering, routes)) << to_string(address);
      ASSERT_EQ(table.owns(address), std::ranges::count(covering, kSelf, &OwnedPrefix::owner) > 0);
      packets.push_back(ip_packet({address, address}, 48));
      if (packets.size() == kLookupBatch) expect_same_in_a_batch(table, std::exchange(packets, {}), routes);
    }
  }
};

TEST(PrefixTable, AgreesWithALinearSearchThroughChangesThatLeaveOlderTablesAlone) {
  std::mt19937 random(1);
  for (int round = 0; round < 30; ++round) {
    std::vector<Model> models(1);
    for (int change = 0; change < 20; ++change) {
      models.push_back(models.back().changed_at_random(random, round % 3 == 0 ? 1500 : 60));
    }
    for (const Model& model : models) model.expect_agreement(random);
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
