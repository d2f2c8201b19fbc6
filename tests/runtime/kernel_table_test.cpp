#include "runtime/fib/kernel_table.hpp"

#include <gmock/gmock.h>

#include <cstdlib>

#include "runtime/loopback.hpp"

namespace plantain {
namespace {

bool change_route(const std::string& change) {
  return std::system(("ip route " + change + " dev lo table 100").c_str()) == 0;
}

TEST(KernelTable, PrefixesOverTheLimitWaitForRoom) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) || !change_route("add 10.1.0.0/16"))
      GTEST_SKIP() << "needs a network namespace and iproute2";
    KernelTable table(100, 2, [](const GroupSet&) {});
    std::set<std::string> advertised;
    const auto comes_to = [&](const std::set<std::string>& wanted, bool is_over_limit) {
      return eventually([&] {
        const KernelTable::Changes changes = table.update();
        for (const IpPrefix& prefix : changes.removed) advertised.erase(to_string(prefix));
        for (const IpPrefix& prefix : changes.added) advertised.insert(to_string(prefix));
        return advertised == wanted && table.is_over_limit() == is_over_limit;
      });
    };
    ASSERT_TRUE(change_route("add 10.2.0.0/16"));
    ASSERT_TRUE(comes_to({"10.1.0.0/16", "10.2.0.0/16"}, false));
    ASSERT_TRUE(change_route("add 10.0.0.0/16"));
    ASSERT_TRUE(comes_to({"10.1.0.0/16", "10.2.0.0/16"}, true));
    ASSERT_TRUE(change_route("del 10.1.0.0/16"));
    EXPECT_TRUE(comes_to({"10.0.0.0/16", "10.2.0.0/16"}, false));
  }).join();
}

}  // namespace
}  // namespace plantain
