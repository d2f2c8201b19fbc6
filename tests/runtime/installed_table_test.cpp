#include "runtime/fib/installed_table.hpp"

#include <gtest/gtest.h>

#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/border_table.hpp"
#include "runtime/loopback.hpp"

namespace plantain {
namespace {

TEST(BorderTable, GivesARouteThatReturnsAtOnceAnotherMetricForAWhile) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || std::system("ip tuntap add pl0 mode tap && ip link set pl0 up") != 0)
      GTEST_SKIP() << "needs a network namespace, a TAP device and iproute2";
    ForwardingTable forwarding{.self = RouterId{1}};
    forwarding.routes =
        std::make_shared<RouteTable>(RouteTable{{}, {}, {.port = PortNumber{1}, .distance = 10}});
    BorderTable table(RouterId{1}, ::if_nametoindex("pl0"));
    const auto metric_with = [&](std::size_t claims) {
      const std::vector<OwnedPrefix> prefixes(claims, {{{IpFamily::kV4, {10}}, 8}, RouterId{2}});
      forwarding.prefixes = std::make_shared<PrefixTable>(prefixes, forwarding.self);
      table.follow(forwarding);
      table.step();
      const auto batch = RouteDump(kMainTable, IpFamily::kV4, RouteDump::kLongestBatch).next();
      return batch.entries.empty() ? 0 : batch.entries.front().routes.front().metric;
    };
    EXPECT_EQ(metric_with(1), 10U);
    EXPECT_TRUE(eventually([&] { return metric_with(0) == 0 && metric_with(1) == 11; }));
    EXPECT_TRUE(eventually([&] { return metric_with(1) == 10; }));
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
    InstalledTable table(forwarding.self, ::if_nametoindex("pl0"));
    table.avoid(std::make_shared<DetourTest>([](auto... /*claim*/) { return true; }));
    table.follow(forwarding);
    const auto comes_to = [&](std::size_t routes) {
      return eventually([&] {
        table.step();
        return !table.is_behind() && table.writer().written() == routes;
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
