#include "runtime/fib/followed_table.hpp"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <cstdio>

#include "runtime/fib/capture.hpp"
#include "runtime/loopback.hpp"

namespace plantain {
namespace {

constexpr int kRoutesOfEachFamily = 3000;

bool run_ip(const std::string& lines) {
  std::FILE* const ip = ::popen("ip -batch -", "w");
  if (ip == nullptr) return false;
  const bool is_written = std::fputs(lines.c_str(), ip) >= 0;
  return ::pclose(ip) == 0 && is_written;
}

std::string change(std::string_view verb, std::string_view prefix) {
  return fmt::format("route {} blackhole {} table 100\n", verb, prefix);
}

// The default routes come by notice, long before their turn. Removals make Linux pass over IPv6 routes.
std::string churn(int step) {
  return change("replace", "0.0.0.0/0") + change(step % 2 == 0 ? "add" : "del", "fd01::/48") +
         change(step % 2 == 0 ? "add" : "del", "fd02::/48") + change("replace", "::/0");
}

TEST(FollowedTable, AFirstReadingUnderChurnOffersEachRouteEarlyAndNeverAShorterOne) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || !run_ip(""))
      GTEST_SKIP() << "needs a network namespace and iproute2";
    std::vector<IpPrefix> prefixes;
    std::string lines;
    for (int i = 0; i < kRoutesOfEachFamily; ++i) {
      for (const auto& text :
           {fmt::format("10.{}.{}.0/24", i / 256, i % 256), fmt::format("fd20:{:x}::/48", i)}) {
        prefixes.push_back(IpPrefix::parse(text).value());
        lines += change("add", text);
      }
    }
    ASSERT_TRUE(run_ip(lines));
    FollowedTable table(100, RouterId{1});
    std::size_t offered_early = 0;
    for (int step = 0; !table.exits().is_whole(); ++step) {
      ASSERT_LT(step, 1000);
      ASSERT_TRUE(run_ip(churn(step)));
      table.update(0);
      std::size_t offered = 0;
      for (const auto& [address, length] : prefixes) {
        const ExitTable::Match match = table.exits().find(address);
        if (table.exits().may_lack(address, match.exits != nullptr ? match.length + 1 : 0)) continue;
        ASSERT_EQ(match.length, length) << to_string(address) << " at step " << step;
        ++offered;
      }
      if (!table.exits().is_whole()) offered_early = offered;
    }
    EXPECT_GT(offered_early, prefixes.size() * 99 / 100);
  }).join();
}

// The routes that matter come after many others, and a rule of the operator's would hide them all.
void with_long_table(const std::function<void()>& test) {
  std::jthread([&] {
    if (!enter_network_with_mtu(1500) || !run_ip("tuntap add pl0 mode tun\nlink set pl0 up\n"))
      GTEST_SKIP() << "needs a network namespace, a TUN device and iproute2";
    std::string lines =
        "link add c0 up type veth peer name far0\nlink set far0 up\n"
        "route add default dev c0 table 7\nrule add lookup 7\n";
    for (int i = 0; i < 20'000; ++i) {
      lines += change("add", fmt::format("10.{}.{}.0/24", i / 256, i % 256)) +
               change("add", fmt::format("fd20:{:x}::/48", i));
    }
    for (const char* prefix : {"200.0.0.0/8", "200.1.0.0/16", "fd30::/16", "fd30:1::/32"})
      lines += fmt::format("route add {} dev c0 table 100\n", prefix);
    ASSERT_TRUE(run_ip(lines + change("add", "200.3.0.0/16") + change("add", "fd30:3::/32")));
    // A late notice of a carrier would make the table forget its answers.
    ASSERT_TRUE(eventually([] {
      return kernel_interface("c0").value().is_running() && kernel_interface("far0").value().is_running();
    }));
    Capture(RouterId{1}, {.circuits = {"c0"}}, {.follow_table = 100}).keep(::if_nametoindex("pl0"));
    test();
  }).join();
}

// The first few steps of a reading, while packets come for the address.
ExitTable read_a_little(const IpAddress& address) {
  FollowedTable table(100, RouterId{1});
  for (int step = 0; step < 12; ++step) {
    table.update(::if_nametoindex("pl0"));
    EXPECT_TRUE(table.exits().may_lack(address, 0));
    std::this_thread::sleep_for(10ms);
  }
  return table.exits();
}

TEST(FollowedTable, ARefusedDestinationIsServedLongBeforeTheReadingReachesIt) {
  // A length of 0 stands for no route.
  const std::map<std::string, unsigned> lengths{{"200.1.0.1", 16}, {"200.2.0.1", 8},  {"200.3.0.1", 16},
                                                {"201.0.0.1", 0},  {"fd30:1::1", 32}, {"fd30:2::1", 16},
                                                {"fd30:3::1", 32}, {"fd31::1", 0}};
  with_long_table([&] {
    for (const auto& [text, length] : lengths) {
      SCOPED_TRACE(text);
      const IpAddress address = IpAddress::parse(text).value();
      const ExitTable exits = read_a_little(address);
      EXPECT_EQ(exits.find(address).length, length);
      EXPECT_FALSE(exits.may_lack(address, length + 1, ExitTable::Lack::kExit));
      EXPECT_EQ(exits.may_lack(address, length + 1), length == 0);
    }
  });
}

// A known issue: a look-up finds only the longest prefix.
TEST(FollowedTable, StillHasNoRouteToFallBackOnUntilTheReadingReachesIt) {
  with_long_table([] {
    const IpAddress address{IpFamily::kV4, {200, 1, 0, 1}};
    const ExitTable exits = read_a_little(address);
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(exits.may_lack(address, 9)), "may_lack");
  });
}

// A known issue: a look-up names no source.
TEST(FollowedTable, StillPassesOverARouteBySourceUntilTheReadingReachesIt) {
  with_long_table([] {
    ASSERT_TRUE(run_ip("route add fd30:4::/32 from fd99::/16 dev c0 table 100\n"));
    const IpAddress address = IpAddress::parse("fd30:4::1").value();
    const ExitTable exits = read_a_little(address);
    EXPECT_NONFATAL_FAILURE(
        EXPECT_TRUE(exits.may_lack(address, 17, ExitTable::Lack::kExit) || exits.find(address).length == 32),
        "may_lack");
  });
}

TEST(FollowedTable, LetsNoFloodedPrefixHideAnUnreadBlackHole) {
  with_long_table([] {
    const IpAddress address{IpFamily::kV4, {200, 3, 0, 1}};
    const ExitTable exits = read_a_little(address);
    EXPECT_TRUE(exits.may_lack(address, 9, ExitTable::Lack::kExit) || exits.find(address).length == 16);
  });
}

}  // namespace
}  // namespace plantain
