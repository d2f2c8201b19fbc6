#include "lab/sim/route_checker.hpp"

#include <gtest/gtest.h>

#include "core/routing/recent_costs.hpp"

namespace plantain::sim {
namespace {

constexpr RouterId kSelf{1};
constexpr RouterId kEgress{2};
constexpr RouterId kStretchEnd{3};

// Five links lead to the egress. Port 1's was the cheapest long ago, port 2's until just now, and port 3's
// is. The route to the stretch's end is by port 4.
RouteChecker watch_of(Mode mode) {
  std::vector<Link> links;
  for (int port = 1; port <= 5; ++port)
    links.push_back({{kSelf, PortNumber(port)}, {kEgress, PortNumber(port)}});
  Graph graph{std::make_shared<GraphShape>(std::vector{kSelf, kEgress}, links),
              EdgeCosts(std::vector<Cost>{1, 2, 3, 4, 5, 1, 2, 3, 4, 5})};
  static const std::set<Address> no_trouble;
  RouteChecker watch(no_trouble);
  const auto install = [&](PortNumber port, Duration at) {
    const RouteTable routes{{}, {}, {.port = port}, {.port = PortNumber{4}}};
    const auto costs = std::make_shared<RecentCosts>(RecentCosts{std::make_shared<Graph>(graph)});
    watch.note_installed(
        std::make_shared<ForwardingTable>(ForwardingTable{.self = kSelf,
                                                          .mode = mode,
                                                          .routes = std::make_shared<RouteTable>(routes),
                                                          .recent_costs = costs}),
        Instant(at));
  };
  install(PortNumber{1}, 0s);
  graph.costs.set(0, 9);
  install(PortNumber{2}, 1s);
  graph.costs.set(1, 9);
  install(PortNumber{3}, 4s);
  return watch;
}

std::vector<int> allowed_ports(Mode mode, Address to, Downgrade mark = Downgrade::kNone) {
  std::vector<int> ports;
  for (int port = 1; port <= 5; ++port) {
    if (watch_of(mode).allows({.egress = kEgress, .out_port = PortNumber(port), .to = to, .mark_out = mark}))
      ports.push_back(port);
  }
  return ports;
}

TEST(RouteChecker, HoldsALegacyRouterToItsPresentAndRecentRoutes) {
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kEgress}), (std::vector{2, 3}));
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kStretchEnd, PortNumber{5}}), (std::vector{4}));
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kSelf, PortNumber{5}}), (std::vector{5}));
}

TEST(RouteChecker, HoldsAnUpgradedRouterToThemUnlessItFollowsAPath) {
  EXPECT_EQ(allowed_ports(Mode::kMultipath, {kStretchEnd, PortNumber{5}}).size(), 5);
  EXPECT_EQ(allowed_ports(Mode::kMultipath, {kEgress}), (std::vector{2, 3}));
  EXPECT_EQ(allowed_ports(Mode::kMultipath, {kStretchEnd}, Downgrade::kOffPath), (std::vector{2, 3}));
}

TEST(RouteChecker, AllowsNoOtherWayOfEqualCostButABundlesWhileNothingChanges) {
  const std::vector<Link> links{{{kSelf, PortNumber{1}}, {kEgress, PortNumber{1}}},
                                {{kSelf, PortNumber{2}}, {kStretchEnd, PortNumber{1}}},
                                {{kStretchEnd, PortNumber{2}}, {kEgress, PortNumber{2}}},
                                {{kSelf, PortNumber{3}}, {kEgress, PortNumber{3}}}};
  const Graph graph{std::make_shared<GraphShape>(std::vector{kSelf, kEgress, kStretchEnd}, links),
                    EdgeCosts(std::vector<Cost>{2, 1, 2, 2, 1, 2, 1, 1})};
  const std::set<Address> no_trouble;
  RouteChecker watch(no_trouble);
  watch.note_installed(
      std::make_shared<ForwardingTable>(ForwardingTable{
          .self = kSelf,
          .routes = std::make_shared<RouteTable>(RouteTable{{}, {}, {.port = PortNumber{1}}}),
          .recent_costs = std::make_shared<RecentCosts>(RecentCosts{std::make_shared<Graph>(graph)})}),
      Instant(0s));
  EXPECT_TRUE(watch.allows({.egress = kEgress, .out_port = PortNumber{1}, .to = {kEgress}}));
  EXPECT_FALSE(watch.allows({.egress = kEgress, .out_port = PortNumber{2}, .to = {kEgress}}));
  EXPECT_TRUE(watch.allows({.egress = kEgress, .out_port = PortNumber{3}, .to = {kEgress}}));
  EXPECT_FALSE(watch.allows({.egress = kEgress, .out_port = PortNumber{3}, .to = {kSelf, PortNumber{1}}}));
}

}  // namespace
}  // namespace plantain::sim
