#include "core/balance/loss_teller.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "balance/fluid_link.hpp"
#include "core/balance/loss_board.hpp"
#include "core/wire/load_report.hpp"

namespace plantain::testing {
namespace {

// It carries 5 MB/s.
class LosingLink : public ::testing::Test {
 protected:
  // Returns how often what it tells changed.
  int run(Duration time, double traffic) {
    int changes = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      link.carry(traffic, now_ += 100ms);
      const std::optional<Overrun> before = link.teller.told();
      link.teller.note(link.meter, false, wanted, now_);
      changes += before != link.teller.told() ? 1 : 0;
    }
    return changes;
  }
  Overrun told() const { return link.teller.told().value_or(Overrun{}); }

  FluidLink link{.rate = 5};
  double wanted = 0;

 private:
  Instant now_{1h};
};

TEST_F(LosingLink, IsFloodedOnlyByTrafficThatIsNewAndDoesNotEase) {
  run(5s, 3);
  run(500ms, 9);
  EXPECT_TRUE(link.meter.gauge.is_flooded());
  run(500ms, 6.5);
  EXPECT_FALSE(link.meter.gauge.is_flooded());
  run(1s, 4.9);
  run(500ms, 9);
  EXPECT_FALSE(link.meter.gauge.is_flooded());
}

TEST_F(LosingLink, IsNotFloodedByTrafficThatHoversAboutTheLossOfTcp) {
  run(5s, 1);
  run(600ms, 5.4);
  run(600ms, 6);
  ASSERT_FALSE(link.meter.gauge.present().is_responsive());
  EXPECT_FALSE(link.meter.gauge.is_flooded());
}

TEST_F(LosingLink, SaysHowMuchMoreItDeliversThanBefore) {
  EXPECT_EQ(run(5s, 3), 0);
  run(500ms, 9);
  EXPECT_NEAR(told().delivered, 5e6, 1e5);
  EXPECT_NEAR(told().lost, 4e6, 1e6);
  EXPECT_NEAR(told().room, 2e6, 1e5);
  run(2500ms, 3);
  EXPECT_FALSE(link.teller.told());
}

TEST_F(LosingLink, IsRememberedWhileAFaultyLinkLosesUntilAProbePasses) {
  run(5s, 3);
  run(1s, 9);
  wanted = 4e6;
  run(1min, 3);
  EXPECT_TRUE(told().is_over);
  EXPECT_NEAR(3e6 + link.teller.probe().rate, 1.4 * 5e6, 1e5);
  link.teller.note_probe_passed();
  run(1s, 3);
  EXPECT_FALSE(link.teller.told());
}

TEST_F(LosingLink, ItsRoomFollowsItsLoadOnceItIsOver) {
  wanted = 4e6;
  run(5s, 3);
  run(1s, 30);
  run(5s, 3);
  EXPECT_NEAR(told().room, 2e6, 1e5);
  run(1500ms, 0.5);
  EXPECT_NEAR(told().room, 4.5e6, 5e5);
  EXPECT_EQ(link.teller.probe().rate, 0);
}

TEST_F(LosingLink, OneThatKeepsItsStatedRateIsNotProbedAndIsForgottenOnceNobodyWantsRoom) {
  link.reading.stated_rate = 5e6;
  wanted = 4e6;
  run(2s, 9);
  run(2500ms, 3);
  EXPECT_NEAR(told().room, 2e6, 1e5);
  EXPECT_EQ(link.teller.probe().rate, 0);
  wanted = 0;
  run(2s, 3);
  EXPECT_FALSE(link.teller.told());
}

TEST_F(LosingLink, AQueueForANeighborThatStallsIsNoNews) {
  link.is_stalling = true;
  EXPECT_EQ(run(3s, 9), 0);
}

TEST_F(LosingLink, ALoadThatKeepsSwingingIsFloodedSeldom) {
  run(3s, 9);
  int changes = 0;
  for (int step = 0; step < 600; ++step) changes += run(100ms, 9 + 3.9 * std::sin(step));
  EXPECT_LE(changes, 60);
}

TEST_F(LosingLink, AHarmfulGradeIsALossThoughNothingIsDropped) {
  link.grade = 2;
  EXPECT_EQ(run(2s, 3), 0);
  link.grade = 6;
  run(1s, 3);
  EXPECT_GT(told().lost, 0);
}

TEST(LossBoard, KeepsWhenEachLossBegan) {
  const Address link{RouterId{2}, PortNumber{1}};
  const OverrunReport losing{{{link.port, false, 5, 1}}};
  const OverrunReport over{{{link.port, true, 5, 1}}};
  const Instant start{1h};
  LossBoard board;
  board.hear(link.router, losing, start);
  board.hear(RouterId{1}, {}, start + 1s);
  board.hear(link.router, losing, start + 1500ms);
  EXPECT_EQ(board.links().at(link).since, start);
  board.hear(link.router, over, start + 2s);
  EXPECT_EQ(board.fact_of(link).lost, 0);
  board.hear(link.router, losing, start + 3s);
  EXPECT_EQ(board.links().at(link).since, start + 3s);
  board.hear(link.router, {}, start + 4s);
  EXPECT_TRUE(board.links().empty());
}

TEST(OverrunReport, SurvivesTheWireAndAnyCut) {
  const OverrunReport report{{{PortNumber{3}, true, 1e6, 2e5, 125, true}}, {{PortNumber{4}, 500, 1e6}}};
  AdvertContent content = encode_load_report({{PortNumber{3}, 120, 64}});
  add_overrun_report(content, report);
  EXPECT_EQ(decode_overrun_report(content), report);
  EXPECT_EQ(decode_load_report(content).size(), 1);
  for (AdvertItem& item : content.items) item.value.pop_back();
  EXPECT_EQ(decode_overrun_report(content), OverrunReport{});
}

}  // namespace
}  // namespace plantain::testing
