#include "core/wire/aggregates.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/linkstate/prefix_layout.hpp"
#include "core/wire/advert.hpp"

namespace plantain {
namespace {

IpPrefix draw_prefix(std::mt19937& random) {
  IpAddress address{random() % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6};
  for (std::uint8_t& byte : address.bytes) byte = random();
  const std::uint8_t length = 8 + random() % (address.bits() - 7);
  return {address.masked(length), length};
}

TEST(Aggregates, HoldEveryPrefixAndFitBesideAPartsLinks) {
  std::mt19937 random(1);
  for (const std::size_t count : {0, 3, 30, 3000}) {
    std::vector<IpPrefix> prefixes(count);
    Aggregates aggregates;
    for (IpPrefix& prefix : prefixes) aggregates.add(prefix = draw_prefix(random));
    for (const IpPrefix& prefix : prefixes) {
      const Aggregates::Range* range = aggregates.find(prefix.address);
      ASSERT_NE(range, nullptr);
      EXPECT_TRUE(range->shortest <= prefix.length && prefix.length <= range->longest);
    }
    EXPECT_EQ(Aggregates::decode(aggregates.encode()), aggregates);
    constexpr std::size_t kPorts = kPortSlots - kAggregatesPart * kPortsPerPart;
    EXPECT_LT(aggregates.encode().size() + kPorts * (AdvertLinks::kEntrySize + 1) + 64, kMaxAdvertSize);
  }
}

TEST(Aggregates, AreExactWhileTheyAreFewAndFarApart) {
  Aggregates aggregates;
  for (const char* prefix : {"10.0.1.0/24", "10.0.3.0/25", "10.0.2.0/24", "255.255.255.255/32"})
    aggregates.add(*IpPrefix::parse(prefix));
  for (const char* inside : {"10.0.1.0", "10.0.3.127", "255.255.255.255"})
    EXPECT_NE(aggregates.find(*IpAddress::parse(inside)), nullptr) << inside;
  for (const char* outside : {"10.0.0.255", "10.0.3.128", "a00:100::"})
    EXPECT_EQ(aggregates.find(*IpAddress::parse(outside)), nullptr) << outside;
}

TEST(PrefixLayout, FindsRoomWhenThinlyFilledPartsHaveTakenEveryNumber) {
  constexpr std::uint32_t kEachRound = 16'500 * kPrefixesPerPart;
  PrefixLayout layout;
  std::size_t placed = 0;
  for (std::uint8_t round = 0; round < 4; ++round) {
    PrefixDelta all;
    PrefixDelta most;
    for (std::uint32_t n = 0; n < kEachRound; ++n) {
      all.added.push_back(
          {{IpFamily::kV4, {round, std::uint8_t(n >> 16), std::uint8_t(n >> 8), std::uint8_t(n)}}, 32});
      if (n % kPrefixesPerPart != 0) most.removed.push_back(all.added.back());
    }
    all.groups.assign(kEachRound, PrefixGroup(3 + round));
    layout.learn(all);
    for (placed = 0; layout.has_changes();) {
      for (const auto& [part, edits] : layout.take_slice()) {
        ASSERT_TRUE((AdvertKey{.part = part}.holds_prefixes()));
        placed += edits.size();
      }
    }
    ASSERT_EQ(placed, kEachRound);
    if (round == 3) break;
    for (layout.learn(most); layout.has_changes();) layout.take_slice();
  }
  EXPECT_EQ(layout.part_count(), kLoadPart - kLinkParts);
}

}  // namespace
}  // namespace plantain
