#include "lab/sim/route_watch.hpp"

#include <gtest/gtest.h>

namespace plantain::sim {
namespace {

constexpr RouterId kSelf{1};
constexpr RouterId kEgress{2};
constexpr RouterId kStretchEnd{3};

// The route to the egress has been by ports 1, 2 and now 3. The one to the stretch's end is by port 4.
RouteWatch watch_of(Mode mode) {
  RouteWatch watch;
  for (const PortNumber port : {PortNumber{1}, PortNumber{2}, PortNumber{3}, PortNumber{3}}) {
    const RouteTable routes{{}, {}, {.port = port, .previous_port = PortNumber{1}}, {.port = PortNumber{4}}};
    watch.note_installed({.self = kSelf, .mode = mode, .routes = std::make_shared<RouteTable>(routes)});
  }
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

TEST(RouteWatch, HoldsALegacyRouterToItsPresentAndPreviousRoutes) {
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kEgress}), (std::vector{2, 3}));
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kStretchEnd, PortNumber{5}}), (std::vector{2, 3, 4}));
  EXPECT_EQ(allowed_ports(Mode::kLegacy, {kSelf, PortNumber{5}}), (std::vector{2, 3, 5}));
}

TEST(RouteWatch, HoldsAnUpgradedRouterToThemOnlyWithADowngradedPacket) {
  EXPECT_EQ(allowed_ports(Mode::kMultipath, {kEgress}).size(), 5);
  EXPECT_EQ(allowed_ports(Mode::kMultipath, {kStretchEnd}, Downgrade::kOffPath), (std::vector{2, 3}));
}

}  // namespace
}  // namespace plantain::sim
