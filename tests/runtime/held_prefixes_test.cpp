#include <gtest/gtest.h>

#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/installed_table.hpp"
#include "runtime/loopback.hpp"

namespace plantain {
namespace {

TEST(InstalledTable, HoldsEverythingForABacklogButNotForOnePrefix) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500)) GTEST_SKIP() << "needs a network namespace";
    ForwardingTable forwarding{.self = RouterId{1}};
    forwarding.routes =
        std::make_shared<RouteTable>(RouteTable{{}, {}, {.port = PortNumber{1}, .distance = 1}});
    forwarding.prefixes = std::make_shared<PrefixTable>(std::vector<OwnedPrefix>{}, forwarding.self);
    InstalledTable table(101, forwarding.self, ::if_nametoindex("lo"), false);
    table.set_surroundings({.follows_table = true});
    const auto holds_for = [&](int first, int count) {
      std::vector<OwnedPrefix> added;
      for (int n = first; n < first + count; ++n)
        added.push_back({{{IpFamily::kV4, {10, std::uint8_t(n >> 8), std::uint8_t(n)}}, 24}, RouterId{2}});
      forwarding.prefixes = std::make_shared<PrefixTable>(forwarding.prefixes->changed(added, {}));
      KernelNotices notices(KernelNotices::Topics::kInterfacesAndRoutes);
      table.follow(forwarding);
      table.step();
      bool holds = false;
      notices.read([&](const KernelNotice& notice) {
        const auto* route = std::get_if<RouteMessage>(&notice);
        holds |= route != nullptr && route->table == held_table_of(forwarding.self);
      });
      return holds;
    };
    EXPECT_TRUE(holds_for(0, 1)) << "at the start";
    EXPECT_FALSE(holds_for(1, 1));
    EXPECT_TRUE(holds_for(2, 1000));
  }).join();
}

TEST(InstalledTable, GivesARouteThatReturnsAtOnceAnotherMetricForAWhile) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500)) GTEST_SKIP() << "needs a network namespace";
    ForwardingTable forwarding{.self = RouterId{1}};
    const std::vector<OwnedPrefix> prefixes{{{{IpFamily::kV4, {10}}, 8}, RouterId{2}}};
    forwarding.prefixes = std::make_shared<PrefixTable>(prefixes, forwarding.self);
    InstalledTable table(101, forwarding.self, ::if_nametoindex("lo"), false);
    const auto metric_at = [&](Cost distance) {
      forwarding.routes = std::make_shared<RouteTable>(
          distance != 0 ? RouteTable{{}, {}, {.port = PortNumber{1}, .distance = distance}} : RouteTable{});
      table.follow(forwarding);
      table.step();
      const auto batch = RouteDump(101, IpFamily::kV4, RouteDump::kLongestBatch).next();
      return batch.entries.empty() ? 0 : batch.entries.front().routes.front().metric;
    };
    EXPECT_EQ(metric_at(10), 10U);
    EXPECT_TRUE(eventually([&] { return metric_at(0) == 0 && metric_at(10) == 11; }));
    EXPECT_TRUE(eventually([&] { return metric_at(10) == 10; }));
  }).join();
}

TEST(InstalledTable, LeavesAnIpv6DetourOnlyToAnIgpThatHasARouteForIt) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || std::system("ip tuntap add pl0 mode tun && ip link set pl0 up") != 0)
      GTEST_SKIP() << "needs a network namespace, a TUN device and iproute2";
    ForwardingTable forwarding{.self = RouterId{1}};
    forwarding.routes =
        std::make_shared<RouteTable>(RouteTable{{}, {}, {.port = PortNumber{1}, .distance = 1}});
    const std::vector<OwnedPrefix> prefixes{{{{IpFamily::kV6, {0xfd}}, 16}, RouterId{2}}};
    forwarding.prefixes = std::make_shared<PrefixTable>(prefixes, forwarding.self);
    InstalledTable table(101, forwarding.self, ::if_nametoindex("pl0"), true);
    table.set_surroundings(
        {.is_detour = std::make_shared<DetourTest>([](auto... /*claim*/) { return true; })});
    table.follow(forwarding);
    const auto comes_to = [&](std::size_t routes) {
      return eventually([&] {
        table.step();
        return !table.is_behind() && table.written() == routes;
      });
    };
    EXPECT_TRUE(comes_to(1));
    ASSERT_EQ(std::system("ip link add c0 up type veth peer name c1 && ip link set c1 up"), 0);
    ASSERT_EQ(std::system("ip route add fd00::/16 dev c0"), 0);
    EXPECT_TRUE(comes_to(0));
    ASSERT_EQ(std::system("ip route del fd00::/16"), 0);
    EXPECT_TRUE(comes_to(1));
  }).join();
}

}  // namespace
}  // namespace plantain
