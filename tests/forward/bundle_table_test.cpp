#include "core/forward/bundle_table.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace plantain {
namespace {

constexpr int kFlows = 40'000;

// Routers 1, 2 and 3 in a line. Each of the first two has ports 1 to 4 to the next.
Graph two_bundles() {
  std::vector<Link> links;
  links.reserve(8);
  for (int link = 0; link < 8; ++link) {
    links.push_back({{RouterId(1 + link / 4), PortNumber(1 + link % 4)},
                     {RouterId(2 + link / 4), PortNumber(5 + link % 4)}});
  }
  return {std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}, RouterId{3}}, links),
          EdgeCosts(std::vector<Cost>(16, 10)), std::vector(3, Mode::kLegacy)};
}

std::vector<int> members_taken(const Graph& graph, NodeIndex router, std::array<double, 4> capacities = {},
                               int named = 1) {
  const BundleTable table(graph, router, [&](PortNumber port) { return capacities.at((raw(port) - 1) % 4); });
  std::mt19937_64 hashes(1);
  std::vector<int> ports(kFlows);
  for (int& port : ports) port = raw(table.member_for(hashes(), PortNumber(named), Members::kAll));
  return ports;
}

double share_of(int port, const std::vector<int>& ports) {
  return static_cast<double>(std::ranges::count(ports, port)) / kFlows;
}

TEST(BundleTable, BundlesInARowShareFlowsEvenlyAndIndependently) {
  const std::vector<int> first = members_taken(two_bundles(), 0);
  const std::vector<int> second = members_taken(two_bundles(), 1);
  std::map<std::pair<int, int>, double> shares;
  for (int flow = 0; flow < kFlows; ++flow) shares[{first[flow], second[flow]}] += 1.0 / kFlows;
  ASSERT_EQ(shares.size(), 16);
  for (const auto& [ports, share] : shares) EXPECT_NEAR(share, 1.0 / 16, 0.005);
}

TEST(BundleTable, OnlyTheFlowsOfAMemberThatLeavesMove) {
  for (const std::array<double, 4> capacities : {std::array<double, 4>{}, {10, 10, 10, 40}}) {
    const std::vector<int> before = members_taken(two_bundles(), 0, capacities);
    for (int gone = 1; gone <= 4; ++gone) {
      Graph graph = two_bundles();
      graph.costs.set(gone - 1, gone % 2 == 0 ? kUnusable : 10 + kLossyPenalty);
      const std::vector<int> after = members_taken(graph, 0, capacities, gone % 4 + 1);
      for (int flow = 0; flow < kFlows; ++flow) ASSERT_EQ(after[flow] == before[flow], before[flow] != gone);
    }
  }
}

TEST(BundleTable, SharesFollowCapacitiesOnlyIfAllAreStated) {
  EXPECT_NEAR(share_of(4, members_taken(two_bundles(), 0, {10, 10, 10, 70})), 0.7, 0.01);
  EXPECT_NEAR(share_of(4, members_taken(two_bundles(), 0, {10, 0, 10, 70})), 0.25, 0.01);
}

}  // namespace
}  // namespace plantain
