// A router whose links pass link state but no data yields its packets to a shorter prefix in time (rule T10).
#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

constexpr RouterId kCover{3};
constexpr RouterId kOwner{4};

// Router 0 looks on, 1 is the hub, 2 has a prefix that covers all, and 3 has address 0.
struct HalfWorking : testing::TestWithParam<Duration> {
  void start(FakeNetwork& net) const {
    net.rewrite = [delay = GetParam()](Flight& flight) {
      if (flight.from == 3 || flight.to == 3) flight.due += delay;
    };
    net[2].settings.prefixes = only("10.0.0.0/8");
    net[3].settings.prefixes = numbered_prefixes(0, 1);
    net.start_all();
    net.run(5s);
  }
  static bool is_data_beside_hub(const Flight& flight) {
    return flight.channel == Channel::kData && flight.from + flight.to == 4;
  }
  static void expect_cover_within(Duration limit, FakeNetwork& net) {
    const auto is_covered = [&] { return owner_seen_by(net[0], 0) == kCover; };
    EXPECT_LE(net.run_until(is_covered, 5s) / 1ms, limit / 1ms);
    EXPECT_EQ(net.run_until([&] { return !is_covered(); }, 3s), 3s);
  }
};

INSTANTIATE_TEST_SUITE_P(ShortAndLong, HalfWorking, testing::Values(0ms, 50ms, 150ms, 280ms, 299ms));

TEST_P(HalfWorking, ARouterThatRestartsBehindItsOnlyLinkIsGivenUpWhenItSaysSo) {
  for (const bool says_goodbye : {false, true}) {
    FakeNetwork net(4, {{0, 1}, {1, 2}, {1, 3}});
    start(net);
    if (says_goodbye) net[3].plane->leave(net.now());
    net.lose = is_data_beside_hub;
    net.start(3, {.reserved = net[3].reserved});
    ASSERT_EQ(owner_seen_by(net[0], 0), kOwner);
    // The handshake and the wait for an answer, or else the wait for late data; and then the news.
    expect_cover_within(std::max<Duration>(2 * GetParam() + 800ms, 1300ms) + GetParam() + 200ms, net);
  }
}

TEST_P(HalfWorking, ARouterThatLosesItsLastSoundLinkIsNotTakenToHaveStopped) {
  FakeNetwork net(4, {{0, 1}, {1, 2}, {1, 3}, {2, 3}});
  net.lose = is_data_beside_hub;
  start(net);
  ASSERT_EQ(owner_seen_by(net[0], 0), kOwner);
  net[3].plane->set_carrier(PortNumber{2}, false, net.now());
  expect_cover_within(GetParam() + 100ms, net);
}

}  // namespace
}  // namespace plantain
