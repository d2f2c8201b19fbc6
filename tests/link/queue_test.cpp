// Rule L7: a queue drops only what the link has no room for, and the classes' weights hold between workers.
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

// The workers at each end.
class Queues : public testing::TestWithParam<unsigned> {
 protected:
  Queues() {
    tell_capacity(pair.ends[0], 20);
    settle(pair);
  }

  void stall_receiver_thrice(const std::vector<Flow>& flows) {
    for (int stall = 0; stall < 3; ++stall) {
      play(pair, flows, 300ms);
      pair.ends[1].paused_until = pair.now + 200ms;
      play(pair, flows, 2500ms);
    }
  }

  double delivered_mbps(std::uint8_t tos, Instant from, Duration time) const {
    double bits = 0;
    for (const TwoEnds::Packet& packet : pair.packets) {
      if (packet.tos == tos && packet.sent >= from && packet.sent < from + time)
        bits += 8.0 * static_cast<double>(packet.size) * packet.arrivals;
    }
    return bits / static_cast<double>(time / 1us);
  }

  TwoEnds pair{1, {GetParam(), GetParam()}};
};

TEST_P(Queues, DropNoBurstThatTheLinkHasRoomFor) {
  for (const int clump : {60, 150, 700}) {
    play(pair, {{.mbps = 15, .clump = clump}}, 3s);
    EXPECT_EQ(lost_since(pair, {}), 0) << clump;
  }
}

TEST_P(Queues, DropNoBurstSoonAfterAnOverload) {
  play(pair, {{40}}, 2s);
  const Instant calm = pair.now + 1s;
  play(pair, {{.mbps = 12, .clump = 200}}, 3s);
  EXPECT_EQ(lost_since(pair, calm), 0);
}

TEST_P(Queues, SpareAStallsBacklogThatDrainsSlowly) {
  stall_receiver_thrice({{.mbps = 16.4, .clump = 10}});
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(Queues, SpareABacklogThatFurtherStallsAddTo) {
  stall_hosts(pair, 1, 40ms);
  for (int time = 0; time < 3; ++time) stall_receiver_thrice({{.mbps = 16, .clump = 10}});
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(Queues, SpareTheLightestClassWhileTheOthersDrain) {
  std::vector<Flow> flows;
  flows.reserve(kTrafficClasses);
  for (std::size_t index = 0; index < kTrafficClasses; ++index)
    flows.push_back({3.8, 1000, outer_tos(TrafficClass(index))});
  stall_receiver_thrice(flows);
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(Queues, LetALightClassesBurstWaitOutItsLifetime) {
  play(pair, {{14}}, 500ms);
  for (int packet = 0; packet < 480; ++packet) pair.send(1000, outer_tos(TrafficClass::kLowerEffort));
  play(pair, {{14}}, 1500ms);
  EXPECT_EQ(lost_since(pair, {}), 0);
  EXPECT_GT(pair.delay_quantile(1, {}, outer_tos(TrafficClass::kLowerEffort)), 800ms);
}

TEST_P(Queues, AreShortUnderOverloadAndLetOneWorkersVoicePass) {
  const std::vector<Flow> flows{{40}, {.mbps = 8, .tos = kVoiceTos, .worker = GetParam() - 1}};
  play(pair, flows, 1500ms);
  const Instant steady = pair.now;
  play(pair, flows, 2s);
  EXPECT_EQ(lost_since(pair, {}, kVoiceTos), 0);
  EXPECT_LT(pair.delay_quantile(0.99, steady, kVoiceTos), 10ms);
  EXPECT_LT(pair.delay_quantile(0.5, steady), 100ms);
  EXPECT_GT(delivered_mbps(0, steady, 2s), 9.5);
}

TEST_P(Queues, ShareAFullLinkByWeight) {
  constexpr std::uint8_t kAssured = outer_tos(TrafficClass::kAssured);
  const std::vector<Flow> flows{{30}, {.mbps = 30, .tos = kAssured, .worker = GetParam() - 1}};
  play(pair, flows, 1500ms);
  const Instant steady = pair.now;
  play(pair, flows, 2s);
  pair.run_for(1s);
  EXPECT_NEAR(delivered_mbps(kAssured, steady, 2s) / delivered_mbps(0, steady, 2s), 4, 0.6);
}

INSTANTIATE_TEST_SUITE_P(Link, Queues, testing::Values(1, 4, 16));

}  // namespace
}  // namespace plantain
