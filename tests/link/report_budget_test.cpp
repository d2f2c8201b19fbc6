// Rule L1: a link's own traffic leaves room for its customers'.
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

// Of reports and polls, from this end, while `action` runs.
double own_mbps(TwoEnds& pair, int end, const std::function<void()>& action) {
  const Instant start = pair.now;
  const std::size_t before = pair.ends[end].fibre.report_bytes;
  action();
  return static_cast<double>(pair.ends[end].fibre.report_bytes - before) * 8e-6 / ((pair.now - start) / 1.0s);
}

// The workers at each end, and whether the capacities are told.
class SlowWayBack : public testing::TestWithParam<std::tuple<std::array<unsigned, 2>, bool>> {
 protected:
  SlowWayBack() {
    pair.set_both({.delay = 10ms, .queue = 100ms});
    pair.ends[1].fibre.mbps = 1;
    if (std::get<bool>(GetParam())) tell_capacity(pair.ends[0], 100), tell_capacity(pair.ends[1], 1);
    settle(pair);
  }

  TwoEnds pair{1, std::get<0>(GetParam())};
  const std::vector<Flow> flows{{40}, {.mbps = 0.4, .size = 500, .from = 1}};
};

TEST_P(SlowWayBack, IsNotFilledByReports) {
  EXPECT_LT(own_mbps(pair, 1, [&] { play(pair, flows, 4s); }), 0.31);
  EXPECT_EQ(lost_since(pair, {}), 0);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST_P(SlowWayBack, OwesNothingAfterTheOtherWayWasLossy) {
  pair.ends[0].fibre.loss = 0.1;
  play(pair, flows, 3s);
  pair.ends[0].fibre.loss = 0;
  play(pair, flows, 1s);
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST_P(SlowWayBack, HidesNoCut) {
  play(pair, flows, 1s);
  pair.ends[0].fibre.is_cut = true;
  play(pair, {flows[0]}, 100ms);
  EXPECT_TRUE(pair.was_ever_costed_out());
}

INSTANTIATE_TEST_SUITE_P(Link, SlowWayBack,
                         testing::Combine(testing::Values(std::array{1U, 1U}, std::array{8U, 8U},
                                                          std::array{16U, 3U}),
                                          testing::Bool()));

TEST(ReportBudget, ManyWorkersAndClassesDoNotPollASlowLinkFull) {
  for (const double told : {0, 1}) {
    for (const unsigned workers : {4, 16}) {
      TwoEnds pair(1, {workers, workers});
      pair.set_both({.delay = 5ms, .mbps = 1, .queue = 100ms});
      for (TwoEnds::End& end : pair.ends) tell_capacity(end, told);
      settle(pair);
      const auto load = [&](double mbps, Duration time) {
        std::vector<Flow> flows;
        for (const int from : {0, 1}) {
          for (std::size_t index = 0; index < kTrafficClasses; ++index)
            flows.push_back({mbps / kTrafficClasses, 1000, outer_tos(TrafficClass(index)), from});
        }
        play(pair, flows, time);
      };
      for (TwoEnds::End& end : pair.ends) end.fibre.loss = 0.05;
      EXPECT_LT(own_mbps(pair, 0, [&] { load(1.5, 500ms), load(0.5, 1500ms); }), 0.33);
      for (TwoEnds::End& end : pair.ends) end.fibre.loss = 0;
      load(0.5, 2s);
      const Instant mended = pair.now;
      load(0.5, 4s);
      EXPECT_EQ(lost_since(pair, mended), 0) << workers << " workers, told " << told;
      EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 0U);
    }
  }
}

TEST(ReportBudget, ARepeatedDatagramBuysNoMoreThanTheShare) {
  TwoEnds pair;
  tell_capacity(pair.ends[0], 2);
  pair.send(100, 0, 1);
  pair.run_for(100us);
  const Bytes recorded = pair.ends[1].last_sent;
  ASSERT_TRUE(is_data(load<DatagramHeader>(recorded.data()).kind));
  const auto repeat = [&] {
    pair.ends[0].links.receive(recorded, 0, [](ByteView, const Crossing&) {});
    pair.ends[0].due[0] = pair.now;
  };
  pair.run_for(100ms);
  EXPECT_LT(own_mbps(pair, 0, [&] { play(pair, {{1}}, 3s, repeat); }), 0.3 * 2);
  EXPECT_EQ(lost_since(pair, {}), 0);
}

TEST(ReportBudget, ADebtEndsWithTheCapacityThatCausedIt) {
  TwoEnds pair;
  tell_capacity(pair.ends[0], 0.001);
  play(pair, {{1}}, 1s);
  tell_capacity(pair.ends[0], 100);
  const Instant corrected = pair.now + 100ms;
  play(pair, {{1}}, 1s);
  EXPECT_EQ(lost_since(pair, corrected), 0);
}

}  // namespace
}  // namespace plantain
