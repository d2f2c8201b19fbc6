// Flows that respond to loss and marks, alone and through routers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "common/input/text_file.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/cubic_sender.hpp"
#include "lab/sim/random_scenario.hpp"
#include "lab/sim/simulate.hpp"
#include "support/scratch_folder.hpp"

namespace plantain::sim {
namespace {

constexpr Instant kStart{1s};

CubicSender with_a_full_window() {
  CubicSender sender(kStart);
  while (sender.may_send(kStart)) sender.send(kStart);
  return sender;
}

TEST(CubicSender, DoublesItsWindowInARoundThoughAnswersAreLost) {
  CubicSender sender = with_a_full_window();
  sender.hear({.number = 9, .earlier = 0x1ff}, kStart + 10ms);
  sender.advance(kStart + 1s);
  EXPECT_EQ(sender.window(), 20);
}

TEST(CubicSender, BacksOffOnceForTheLossesOfOneRound) {
  CubicSender sender = with_a_full_window();
  sender.hear({.number = 9}, kStart + 10ms);
  sender.advance(kStart + 12ms);
  EXPECT_EQ(sender.window(), 11);
  sender.advance(kStart + 13ms);
  EXPECT_DOUBLE_EQ(sender.window(), 7.7);
}

TEST(CubicSender, StartsAgainFromOnePacketWhenNothingIsAnswered) {
  CubicSender sender = with_a_full_window();
  sender.advance(sender.next_wake());
  EXPECT_EQ(sender.window(), 1);
  EXPECT_TRUE(sender.may_send(kStart + 1s));
}

Report run_over_one_link(std::string_view transfers) {
  const ScratchFolder folder;
  folder.write("map.json", R"({"routers": [{"name": "a"}, {"name": "z"}],
                               "links": [{"a": "a", "b": "z", "capacity_mbps": 20, "delay_ms": 5}]})");
  const Outcome outcome = simulate(
      load_scenario(folder.write("s.toml", fmt::format("topology = 'map.json'\nduration_s = 10\n"
                                                       "capacity.room = false\ntraffic.transfers = [{}]",
                                                       transfers))),
      {}, {});
  EXPECT_EQ(outcome.verdict(), Verdict::kHeld);
  return outcome.report;
}

double mbps_from(std::ptrdiff_t second, const TransferOutcome& outcome) {
  const std::span seconds(outcome.mbps_by_second.begin() + second, outcome.mbps_by_second.end());
  return std::reduce(seconds.begin(), seconds.end()) / static_cast<double>(seconds.size());
}

TEST(Transfers, FillALinkAndLoseLittle) {
  const TransferOutcome outcome = run_over_one_link("{ pair = ['a', 'z'], flows = 2 }").transfers.at(0);
  EXPECT_THAT(mbps_from(4, outcome), ::testing::AllOf(::testing::Gt(16), ::testing::Lt(20)));
  EXPECT_LT(outcome.delivered, outcome.sent);
  EXPECT_GT(outcome.delivered, outcome.sent * 9 / 10);
  EXPECT_EQ(outcome.marked, 0);
}

TEST(Transfers, AreSlowedByMarksIfTheyAskForThem) {
  const TransferOutcome outcome = run_over_one_link("{ pair = ['a', 'z'], ecn = true }").transfers.at(0);
  EXPECT_GT(mbps_from(4, outcome), 15);
  EXPECT_GT(outcome.marked, 0);
}

TEST(Transfers, LeaveTheLinkToAnotherWhenTheyEnd) {
  const Report report =
      run_over_one_link("{ pair = ['a', 'z'], flows = 8, to = 4 }, { pair = ['a', 'z'], from = 1 }");
  EXPECT_EQ(mbps_from(5, report.transfers.at(0)), 0);
  EXPECT_LT(report.transfers.at(1).mbps_by_second[3], 8);
  EXPECT_GT(mbps_from(7, report.transfers.at(1)), 15);
}

TEST(Transfers, OfADrawnScheduleReplayFromItsFile) {
  const ScratchFolder folder;
  Scenario drawn = draw_scenario(7);
  add_transfers(drawn);
  write_text_file(folder.path() / "net.json", to_json(drawn.topology));
  const Scenario saved = load_scenario(folder.write("run.toml", to_toml(drawn, "net.json")));
  const Outcome first = simulate(drawn, {}, {});
  EXPECT_GT(first.report.transfers.at(0).delivered, 0);
  EXPECT_EQ(simulate(saved, {}, {}).fingerprint, first.fingerprint);
}

}  // namespace
}  // namespace plantain::sim
