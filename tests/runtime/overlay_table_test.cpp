#include "runtime/fib/overlay_table.hpp"

#include <gtest/gtest.h>

#include "runtime/loopback.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kOverlay = 7;

// By whether they throw.
std::map<bool, int> count_routes() {
  std::map<bool, int> counts;
  RouteDump dump(kOverlay, IpFamily::kV4, RouteDump::kLongestBatch);
  for (RouteDump::Batch batch; !batch.is_last;) {
    batch = dump.next();
    for (const RouteMessage& entry : batch.entries) ++counts[entry.routes.front().is_throw];
  }
  return counts;
}

void over_a_thousand_routes(const std::function<void(TableExits&)>& check) {
  std::jthread([&] {
    const char* const fill =
        "for n in $(seq 1000); do echo route add blackhole 10.$((n / 256)).$((n % 256)).0/24 table 100; done"
        " | ip -batch -";
    if (!enter_network_with_mtu(1500) || std::system(fill) != 0)
      GTEST_SKIP() << "needs a network namespace and iproute2";
    TableExits beneath(100, 0);
    ASSERT_TRUE(eventually([&] {
      beneath.update();
      std::vector<IpPrefix> found;
      beneath.copy().list_within({}, found);
      return found.size() == 1000;
    }));
    check(beneath);
  }).join();
}

TEST(OverlayTable, WritesManyThrowsInStepsAndTheirRouteLast) {
  over_a_thousand_routes([](TableExits& beneath) {
    OverlayTable overlay(kOverlay, beneath);
    const IpPrefix outer{{IpFamily::kV4, {10}}, 8};
    overlay.set(outer, WrittenRoute{1});
    EXPECT_LT(count_routes()[true], 500);
    EXPECT_EQ(count_routes()[false], 0);
    for (int step = 0; step < 4; ++step) overlay.mend();
    EXPECT_EQ(count_routes(), (std::map<bool, int>{{false, 1}, {true, 1000}}));
    overlay.set(outer, std::nullopt);
    EXPECT_EQ(count_routes()[false], 0);
    for (int step = 0; step < 4; ++step) overlay.mend();
    EXPECT_TRUE(count_routes().empty());
  });
}

TEST(OverlayTable, NoRouteWaitsForAnothersThrowsNorTwiceForItsOwn) {
  over_a_thousand_routes([](TableExits& beneath) {
    OverlayTable overlay(kOverlay, beneath, 1h);
    const IpPrefix outer{{IpFamily::kV4, {10}}, 8};
    overlay.set(outer, WrittenRoute{1});
    overlay.set({{IpFamily::kV4, {11}}, 8}, WrittenRoute{1});
    EXPECT_EQ(count_routes()[false], 1);
    for (int step = 0; step < 4; ++step) overlay.mend();
    overlay.set(outer, std::nullopt);
    for (int step = 0; step < 4; ++step) overlay.mend();
    EXPECT_EQ(count_routes()[false], 1);
    overlay.set(outer, WrittenRoute{1});
    EXPECT_EQ(count_routes(), (std::map<bool, int>{{false, 2}, {true, 1000}}));
  });
}

}  // namespace
}  // namespace plantain
