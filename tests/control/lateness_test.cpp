// Rules L9 and F7: a router that says that it is late keeps its links, and news does not speed up beats.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

struct StatedLateness : testing::TestWithParam<std::size_t> {
  StatedLateness() {
    net.carries_data = true;
    net.start_all();
    net[0].events.clear();
  }

  void state(Duration lateness) {
    net[GetParam()].lateness = lateness;
    net.run(5ms);
  }
  void lose_data(bool is_lost) {
    net.lose = [=](const Flight& flight) { return is_lost && flight.channel == Channel::kData; };
  }
  Duration until(LinkStatus status) {
    return net.run_until([&] { return net[0].status(1) == status; }, 10s);
  }

  FakeNetwork net{2, {{0, 1}}};
};

TEST_P(StatedLateness, ExcusesASilenceOfThatLength) {
  state(1500ms);
  lose_data(true);
  net.run(1400ms);
  lose_data(false);
  net.run(200ms);
  for (const LinkChanged& change : net[0].seen<LinkChanged>()) EXPECT_NE(change.cause, LinkCause::kSilence);
}

TEST_P(StatedLateness, ExcusesASilenceThatIsJudgedInTheSameMoment) {
  lose_data(true);
  const Duration verdict = until(LinkStatus::kSuspect);
  FakeNetwork twin{2, {{0, 1}}};
  twin.carries_data = true;
  twin.start_all();
  twin.lose = net.lose;
  // The far end's word takes a step to come.
  twin.run(verdict - (GetParam() == 0 ? 1ms : 2ms));
  twin[GetParam()].lateness = 400ms;
  EXPECT_GE(twin.run_until([&] { return twin[0].status(1) == LinkStatus::kSuspect; }, 1s), 400ms);
}

TEST_P(StatedLateness, CostsOutALongerOneButWithdrawsTheLinkOnlyOnceItIsOver) {
  state(200ms);
  lose_data(true);
  const Duration taken = until(LinkStatus::kSuspect);
  EXPECT_GE(taken, 200ms);
  EXPECT_LE(taken, 240ms);
  EXPECT_EQ(until(LinkStatus::kDown), 10s);
  net[GetParam()].lateness = {};
  EXPECT_LE(until(LinkStatus::kDown), 250ms);
}

TEST_P(StatedLateness, HasOnlyTheOtherEndGatherItsPackets) {
  state(200ms);
  EXPECT_EQ(net[1 - GetParam()].installed_ports->at(1).neighbor_lateness, 200ms);
  EXPECT_EQ(net[GetParam()].installed_ports->at(1).neighbor_lateness, 0ms);
}

TEST_P(StatedLateness, HidesNoCutForTwoSeconds) {
  state(1h);
  net.lose = [](const Flight&) { return true; };
  EXPECT_LE(until(LinkStatus::kDown), 1750ms);
}

TEST_P(StatedLateness, ThatIsOverDelaysNothing) {
  state(400ms);
  state(0ms);
  net.run(110ms);
  lose_data(true);
  EXPECT_LE(until(LinkStatus::kSuspect), 30ms);
}

TEST_P(StatedLateness, ThatWaversWakesNobody) {
  state(100ms);
  int wakings = 0;
  net.lose = [&](const Flight& flight) {
    wakings += flight.channel == Channel::kControl;
    return false;
  };
  for (int step = 0; step < 100; ++step) state(step % 2 == 0 ? 200ms : 100ms);
  EXPECT_EQ(wakings, 0);
}

INSTANTIATE_TEST_SUITE_P(ByEitherEnd, StatedLateness, testing::Values(0, 1));

struct LateHub : testing::Test {
  LateHub() {
    net.carries_data = true;
    net.start_all();
  }

  FakeNetwork net{4, {{0, 1}, {0, 2}, {0, 3}, {1, 2}, {2, 3}}};
};

TEST_F(LateHub, ThatKeepsStallingGetsNoLinkHeldDown) {
  for (const Duration stall : {400ms, 400ms, 400ms, 700ms}) {
    net[0].paused = true;
    net.run(stall);
    ASSERT_EQ(net[1].status(1), LinkStatus::kSuspect);
    net[0].paused = false;
    net.run(30ms);
    for (const int spoke : {1, 2, 3}) {
      EXPECT_EQ(net[spoke].status(1), LinkStatus::kUp);
      EXPECT_EQ(net[0].status(spoke), LinkStatus::kUp);
    }
    net.run(8s);
  }
}

TEST_F(LateHub, EndsNoSessionForAVerdictThatItsWorkerHasTakenBack) {
  const std::uint64_t epoch = net[0].links->at(PortNumber{1})->session().epoch;
  for (const Liveness liveness : {Liveness::kSilent, Liveness::kDead, Liveness::kAlive})
    net[0].plane->hear_verdict({.port = PortNumber{1}, .epoch = epoch, .liveness = liveness}, net.now());
  net.run(1s);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_costed_out, 0U);
}

struct CalmBeats : testing::Test {
  CalmBeats() {
    net.start_all();
    net.run(2s);
  }

  void change_a_cost() {
    ++net[0].settings.ports[0].cost;
    net.apply_settings(0);
  }

  FakeNetwork net{3, {{0, 1}, {1, 2}}};
};

TEST_F(CalmBeats, StayCalmInARouterThatOnlyHearsNews) {
  int beats = 0;
  Instant next = net[2].plane->next_beat();
  for (int step = 0; step < 4000; ++step) {
    if (step % 200 == 0) change_a_cost();
    net.run(1ms);
    beats += std::exchange(next, net[2].plane->next_beat()) <= net.now();
  }
  EXPECT_LE(beats, 80) << "every 15 ms would be 266";
}

TEST_F(CalmBeats, DoNotHoldUpNewsThatWasLost) {
  for (int phase = 0; phase < 10; ++phase) {
    change_a_cost();
    net.run(300ms + phase * 10ms);
    net.lose = [](const Flight& flight) { return flight.to == 2 && flight.channel == Channel::kControl; };
    change_a_cost();
    net.run_until([&] { return net[1].version_of(0) != net[2].version_of(0); }, 1s);
    net.run(2ms);
    net.lose = [](const Flight&) { return false; };
    ASSERT_FALSE(net.databases_agree());
    EXPECT_LE(net.run_until([&] { return net.databases_agree(); }, 2s), 110ms) << phase;
    net.run(3s);
  }
}

}  // namespace
}  // namespace plantain
