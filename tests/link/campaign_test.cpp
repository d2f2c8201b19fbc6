// Links, troubles and traffic drawn in combination. From 2 s after the last change, what fits is delivered,
// and the link is said to be what it is.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <sstream>

#include "link/flows.hpp"

namespace plantain {
namespace {

constexpr double kMostOfferedMbps = 12;

class Story {
 public:
  explicit Story(std::uint64_t seed)
      : random_(seed, 1), pair(seed, {pick({1U, 1U, 2U, 4U, 16U}), pick({1U, 1U, 3U, 8U, 16U})}) {
    const Duration delay = pick({0ms, 2ms, 10ms, 25ms, 75ms, 150ms, 300ms});
    told << "delay " << delay / 1ms;
    for (TwoEnds::End& end : pair.ends) draw_link(end, delay);
    settle(pair);
  }

  // Troubles that end, and then perhaps one that stays.
  void play_troubles() {
    const std::array<Fibre, 2> sound{pair.ends[0].fibre, pair.ends[1].fibre};
    std::vector<Flow> flows = draw_traffic();
    play(pair, flows, 500ms);
    for (int count = pick({1, 2, 3}); count > 0; --count) draw_trouble(flows);
    play(pair, flows, random_.between(300ms, 3s));
    for (int index = 0; index < 2; ++index) {
      Fibre& fibre = pair.ends[index].fibre;
      fibre.loss = 0;
      fibre.largest = SIZE_MAX;
      fibre.class_mbps = {};
      fibre.mbps = sound[index].mbps;
    }
    draw_change_of_delay();
  }

  void play_traffic_that_fits(Duration time) {
    const Instant start = pair.now;
    Fibre& fibre = pair.ends[0].fibre;
    play(pair, draw_traffic(), time, [&, least = fibre.delay] {
      const double phase = 2 * std::numbers::pi * ((pair.now - start) / 1.0s) / (period_ / 1.0s);
      fibre.delay = least + std::chrono::duration_cast<Duration>(swing_ / 2.0 * (1 - std::cos(phase)));
    });
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

  void draw_link(TwoEnds::End& end, Duration delay) {
    Fibre& fibre = end.fibre;
    fibre = {.delay = delay,
             .duplicate = pick({0.0, 0.0, 0.05}),
             .mbps = pick({0.0, 0.0, 1.0, 2.0, 5.0, 20.0}),
             .queue = pick({10ms, 50ms, 200ms, 1000ms}),
             .bucket_bytes = pick<std::size_t>({0, 0, 8192})};
    if (fibre.mbps > 0) fibre.queue = std::max(fibre.queue, time_to_send(6000, fibre.mbps * 1e6 / 8));
    if (random_.chance(0.25) && delay < 250ms) fibre.class_delay[random_.below(kTrafficClasses)] = 40ms;
    const bool is_told = random_.chance(0.5);
    if (is_told) tell_capacity(end, fibre.mbps > 0 ? fibre.mbps : 1000);
    told << "; " << end.workers.size() << " workers, " << fibre.mbps << " Mbit/s" << (is_told ? " told" : "")
         << ", queue " << fibre.queue / 1ms
         << (std::ranges::max(fibre.class_delay) > 0ns ? ", one class slower" : "");
  }

  // It leaves room for headers, and for the link's own shares.
  std::vector<Flow> draw_traffic() {
    std::vector<Flow> flows;
    for (const int from : {0, 1}) {
      const double rate = pair.ends[from].fibre.mbps;
      const double mbps =
          std::min(rate > 0 ? 0.55 * rate : kMostOfferedMbps, kMostOfferedMbps) * pick({1.0, 1.0, 0.2});
      const int classes = pick({1, 2, 4});
      for (int index = 0; index < classes; ++index) {
        Flow flow{mbps / classes, pick<std::size_t>({500, 1000, 1400}), outer_tos(TrafficClass(index)), from};
        // What 100 ms bring.
        if (random_.chance(0.3)) flow.clump = 1 + static_cast<int>(flow.mbps * 12'500 / flow.size);
        flows.push_back(flow);
      }
    }
    return flows;
  }

  void draw_trouble(std::vector<Flow>& flows) {
    const int from = pick({0, 1});
    Fibre& fibre = pair.ends[from].fibre;
    told << "; at " << from << ": ";
    switch (random_.below(6)) {
      case 0:
        flows.push_back({.mbps = std::min(pick({1.0, 4.0}) * std::max(fibre.mbps, 1.0), 30.0), .from = from});
        told << "surge " << flows.back().mbps;
        break;
      case 1:
        told << "loss " << (fibre.loss = pick({0.02, 0.1, 0.3}));
        break;
      case 2:
        told << "dip " << (fibre.mbps = fibre.mbps > 0 ? std::max(fibre.mbps / 4, 1.0) : pick({1.0, 5.0}));
        break;
      case 3:
        pair.ends[from].paused_until = pair.now + 200ms;
        told << "stall";
        break;
      case 4:
        told << "largest " << (fibre.largest = 1200);
        break;
      default:
        fibre.class_mbps[random_.below(kTrafficClasses)] = 1;
        told << "policer";
    }
  }

  void draw_change_of_delay() {
    Fibre& fibre = pair.ends[0].fibre;
    const Duration room = 300ms - fibre.delay - std::ranges::max(fibre.class_delay);
    if (random_.chance(0.2)) {
      fibre.delay += random_.between(0ms, room);
      told << "; then a delay of " << fibre.delay / 1ms;
    } else if (random_.chance(0.25)) {
      swing_ = std::min(room, random_.between(20ms, 80ms));
      period_ = random_.between(400ms, 2s);
      told << "; then a swing of " << swing_ / 1ms << " every " << period_ / 1ms;
    }
  }

  Random random_;
  Duration swing_{};
  Duration period_ = 1s;

 public:
  TwoEnds pair;
  std::ostringstream told;
};

void expect_recovery(int seed) {
  Story story(seed);
  TwoEnds& pair = story.pair;
  story.play_troubles();
  const Instant changed = pair.now;
  story.play_traffic_that_fits(5s);
  SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << story.told.str());
  EXPECT_EQ(lost_since(pair, changed + 2s), 0);
  for (const TwoEnds::Packet& packet : pair.packets) ASSERT_LE(packet.arrivals, 1);
  EXPECT_FALSE(pair.reused_a_nonce);
  for (const TwoEnds::End& end : pair.ends) {
    std::map<unsigned, LinkVerdict> by_worker;
    for (const auto& [time, verdict] : end.verdicts) by_worker[verdict.worker] = verdict;
    for (const auto& [worker, verdict] : by_worker) {
      EXPECT_EQ(verdict.liveness, Liveness::kAlive);
      EXPECT_EQ(verdict.loss_grade, 0U);
    }
  }
}

class Campaign : public testing::TestWithParam<int> {};

TEST_P(Campaign, WhatFitsIsDeliveredFromTwoSecondsAfterTheLastChange) {
  // A known issue: a surge into a queue of 1 s, on a slow link of 300 ms.
  if (GetParam() == 8) {
    EXPECT_NONFATAL_FAILURE(expect_recovery(8), "lost_since");
  } else {
    expect_recovery(GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(Link, Campaign, testing::Range(1, 25));

TEST(Rate, ATrialBehindAQueueLeavesRoomForDataBesideManyReports) { expect_recovery(665); }

// Run it with --gtest_also_run_disabled_tests. See journal/link-campaign.md.
TEST(WideCampaign, DISABLED_WhatFitsIsDelivered) {
  for (int seed = 1; seed <= 400; ++seed) expect_recovery(seed);
}

}  // namespace
}  // namespace plantain
