#include "core/balance/overrun_watch.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "core/wire/load_report.hpp"

namespace plantain {
namespace {

// Rates are in megabytes a second.
class OverrunLink : public ::testing::Test {
 protected:
  // Returns how often the statement changed.
  int run(Duration time, double traffic, double rate) {
    int changes = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      const double carried = std::min(traffic, rate);
      reading.offered_bytes += traffic * 1e5;
      reading.refused_bytes += (traffic - carried) * 1e5;
      reading.delivered_bytes += carried * 1e5;
      reading.queued_bytes = traffic > carried ? 3000 : 0;
      reading.waits_for_pace = traffic > carried && reading.stated_rate == 0 && !is_stalling;
      log_.note(reading, now_ += 100ms);
      const std::optional<Overrun> before = watch.statement();
      watch.note(log_, wanted, now_);
      changes += before != watch.statement() ? 1 : 0;
    }
    return changes;
  }
  Overrun stated() const { return watch.statement().value_or(Overrun{}); }

  OverrunWatch watch;
  LinkReading reading;
  std::optional<double> wanted;
  bool is_stalling = false;

 private:
  DeliveryLog log_;
  Instant now_{1h};
};

TEST_F(OverrunLink, SaysHowMuchMoreItDeliversThanBefore) {
  EXPECT_EQ(run(5s, 3, 5), 0);
  run(500ms, 9, 5);
  EXPECT_NEAR(stated().delivered, 5e6, 1e5);
  EXPECT_NEAR(stated().lost, 4e6, 1e6);
  EXPECT_NEAR(stated().room, 2e6, 1e5);
  run(2500ms, 3, 5);
  EXPECT_FALSE(watch.statement());
}

TEST_F(OverrunLink, IsRememberedWhileItIsAwaitedUntilAProbePasses) {
  run(5s, 3, 5);
  run(1s, 9, 5);
  wanted = 4e6;
  run(1min, 3, 5);
  EXPECT_TRUE(stated().is_over);
  EXPECT_NEAR(3e6 + watch.probe().rate, 1.25 * 7e6, 1e5);
  watch.note_probe_passed();
  EXPECT_FALSE(watch.statement());
  run(1s, 3, 5);
  EXPECT_FALSE(watch.statement());
}

TEST_F(OverrunLink, ItsRoomFollowsItsLoadOnceItIsOver) {
  wanted = 4e6;
  run(5s, 3, 5);
  run(1s, 30, 5);
  run(5s, 3, 5);
  EXPECT_NEAR(stated().room, 2e6, 1e5);
  run(1500ms, 0.5, 5);
  EXPECT_NEAR(stated().room, 4.5e6, 5e5);
  EXPECT_EQ(watch.probe().rate, 0);
}

TEST_F(OverrunLink, IsProbedForAllThatDidNotFitIfNobodySaysWhatIsWanted) {
  wanted = 0;
  run(1s, 9, 5);
  run(5s, 3, 5);
  EXPECT_NEAR(3e6 + watch.probe().rate, 1.25 * 9e6, 1e5);
}

TEST_F(OverrunLink, OneThatKeepsItsStatedRateIsNotProbedAndIsForgottenOnceNobodyAwaitsIt) {
  reading.stated_rate = 5e6;
  wanted = 4e6;
  run(2s, 9, 5);
  run(2500ms, 3, 5);
  EXPECT_NEAR(stated().room, 2e6, 1e5);
  EXPECT_EQ(watch.probe().rate, 0);
  wanted.reset();
  run(100ms, 3, 5);
  EXPECT_FALSE(watch.statement());
}

TEST_F(OverrunLink, AQueueForANeighborThatStallsIsNoNews) {
  is_stalling = true;
  EXPECT_EQ(run(3s, 9, 5), 0);
  reading.stated_rate = 100e6;
  EXPECT_EQ(run(3s, 9, 5), 0);
}

TEST_F(OverrunLink, ALoadThatKeepsSwingingIsFloodedSeldom) {
  run(3s, 9, 5);
  int changes = 0;
  for (int step = 0; step < 600; ++step) changes += run(100ms, 9 + 3.9 * std::sin(step), 5);
  EXPECT_LE(changes, 60);
}

TEST(OverrunReport, SurvivesTheWireAndAnyCut) {
  const OverrunReport report{{{PortNumber{3}, true, 1e6, 2e5, 125, true}},
                             {{{RouterId{7}, PortNumber{9}}, 250}},
                             {{PortNumber{4}, 500, 1e6}}};
  AdvertContent content = encode_load_report({{PortNumber{3}, 120, 64}});
  add_overrun_report(content, report);
  EXPECT_EQ(decode_overrun_report(content), report);
  EXPECT_EQ(decode_load_report(content).size(), 1);
  for (AdvertItem& item : content.items) item.value.pop_back();
  EXPECT_EQ(decode_overrun_report(content), OverrunReport{});
}

}  // namespace
}  // namespace plantain
