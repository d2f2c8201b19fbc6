#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

// Router 0 reaches 1 by port 1, or round by port 2.
class Triangle : public testing::Test {
 protected:
  Triangle() {
    net.carries_data = true;
    net.start_all();
  }

  void lose_from_0_to_1(const std::function<bool(const Flight&)>& which) {
    net.lose = [which](const Flight& flight) { return flight.from == 0 && flight.to == 1 && which(flight); };
  }
  void repair() {
    lose_from_0_to_1([](const Flight&) { return false; });
  }
  Duration until_route_is(int port) {
    return net.run_until([&] { return net[0].route_to(1) == port; }, 10s);
  }

  FakeNetwork net{3, {{0, 1}, {0, 2}, {1, 2}}};
};

TEST_F(Triangle, ComesUpAndGoesIdle) {
  EXPECT_EQ(net[0].route_to(1), 1);
  EXPECT_EQ(net[0].route_to(2), 2);
  EXPECT_TRUE(net.databases_agree());
  EXPECT_TRUE(net[0].plane->is_idle());
}

TEST_F(Triangle, LostCarrierMovesRoutesAtOnce) {
  net[0].plane->set_carrier(PortNumber{1}, false, net.now());
  EXPECT_EQ(until_route_is(2), 1ms);
}

TEST_F(Triangle, OneWayCutIsCostedOutThenWithdrawnAtBothEnds) {
  lose_from_0_to_1([](const Flight&) { return true; });
  EXPECT_LE(until_route_is(2), 30ms);
  net.run(900ms);
  EXPECT_EQ(net[0].status(1), LinkStatus::kDown);
  EXPECT_EQ(net[1].status(1), LinkStatus::kDown);
  repair();
  EXPECT_LT(until_route_is(1), 500ms);
}

TEST_F(Triangle, ALinkThatDropsOnlyDataIsLeftAsFastAndStaysOut) {
  lose_from_0_to_1([](const Flight& flight) { return flight.channel == Channel::kData; });
  EXPECT_LE(until_route_is(2), 30ms);
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 2; }, 10s), 10s);
  for (const std::size_t end : {0, 1}) {
    EXPECT_EQ(net[end].plane->ports()[0].cause, LinkCause::kDataBlocked);
    EXPECT_EQ(net[end].seen<DataBlocked>().size(), 1U);
    EXPECT_TRUE(net[end].plane->is_idle());
  }
  repair();
  EXPECT_LT(until_route_is(1), 600ms);
}

TEST_F(Triangle, AnIdleLinkBeatsSlowlyAndIsStillWatched) {
  net.carries_data = false;
  net.run(5s);
  int beats = 0;
  lose_from_0_to_1([&](const Flight& flight) { return (beats += flight.channel == Channel::kBeat) < 0; });
  net[0].events.clear();
  net.run(6s);
  EXPECT_EQ(beats, 60);
  EXPECT_TRUE(net[0].events.empty());
  lose_from_0_to_1([](const Flight&) { return true; });
  EXPECT_LE(until_route_is(2), 150ms);
}

TEST_F(Triangle, NeighborWithSlowerTimersIsNotSuspected) {
  net[1].settings.timers.beat = 100ms;
  net.start(1);
  net.run(1s);
  net[0].events.clear();
  net.run(5s);
  EXPECT_EQ(net[0].status(1), LinkStatus::kUp);
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
}

TEST_F(Triangle, RoutersStalledTogetherBlameNobody) {
  for (const std::size_t i : {0, 1, 2}) net[i].paused = true;
  net.run(5s);
  for (const std::size_t i : {0, 1, 2}) net[i].paused = false;
  net[0].events.clear();
  net.run(1s);
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
}

TEST_F(Triangle, NeighborThatIsOftenLateStopsRaisingAlarmsAndIsWatchedCloselyAgainLater) {
  net[0].events.clear();
  for (int stall = 0; stall < 30; ++stall) {
    net[1].paused = true;
    net.run(200ms);
    net[1].paused = false;
    net.run(300ms);
  }
  EXPECT_LE(net[0].plane->ports()[0].counters.times_costed_out, 10U);
  net.run(10s);
  net[1].paused = true;
  EXPECT_LE(net.run_until([&] { return net[0].status(1) == LinkStatus::kSuspect; }, 1s), 30ms);
}

TEST_F(Triangle, ALinkThatIsHeardAgainWithinAStallIsBackAtOnceHoweverOften) {
  for (int stall = 0; stall < 3; ++stall) {
    lose_from_0_to_1([](const Flight&) { return true; });
    net.run(200ms);
    ASSERT_EQ(net[0].status(1), LinkStatus::kSuspect);
    repair();
    EXPECT_LE(net.run_until([&] { return net[0].status(1) == LinkStatus::kUp; }, 1s), 20ms);
    net.run(1s);
  }
}

TEST_F(Triangle, ALinkThatKeepsFailingIsHeldDownForLongerEachTimeButStaysTheLastResort) {
  std::vector<Duration> holds;
  for (int failure = 0; failure < 5; ++failure) {
    lose_from_0_to_1([](const Flight&) { return true; });
    net.run(failure % 2 == 0 ? 500ms : 1500ms);
    repair();
    holds.push_back(until_route_is(1));
  }
  EXPECT_LT(holds[0], 500ms);
  for (int failure = 1; failure < 4; ++failure) EXPECT_GT(holds[failure], holds[failure - 1] + 500ms);
  EXPECT_LT(holds[4], 3600ms);
  lose_from_0_to_1([](const Flight&) { return true; });
  net.run(500ms);
  repair();
  net.run(500ms);
  EXPECT_EQ(net[0].plane->ports()[0].cause, LinkCause::kHeldDown);
  net[0].plane->set_carrier(PortNumber{2}, false, net.now());
  EXPECT_EQ(until_route_is(1), 1ms);
}

TEST_F(Triangle, TheLongestLinkIsUsableWithinFiveSecondsThoughItHasFlapped) {
  net.delay = 300ms;
  net.start_all();
  net.run(4s);
  for (int failure = 0; failure < 5; ++failure) {
    for (const std::size_t end : {0, 1}) net[end].plane->set_carrier(PortNumber{1}, false, net.now());
    net.run(2s);
    for (const std::size_t end : {0, 1}) net[end].plane->set_carrier(PortNumber{1}, true, net.now());
    const auto is_clean_from_afar = [&] {
      const Graph& graph = net[2].plane->installed_graph();
      return is_clean(graph.costs[graph.shape->edge_at({RouterId{1}, PortNumber{1}})]) &&
             net[2].plane->is_idle();
    };
    EXPECT_LT(net.run_until(is_clean_from_afar, 10s) / 1ms, 4500);
  }
}

TEST_F(Triangle, ALinkThatLosesWhileItIsHeldDownSaysSo) {
  for (int failure = 0; failure < 4; ++failure) {
    lose_from_0_to_1([](const Flight&) { return true; });
    net.run(500ms);
    repair();
    net.run(300ms);
  }
  const auto cause = [&] { return net[0].plane->ports()[0].cause; };
  ASSERT_EQ(cause(), LinkCause::kHeldDown);
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.1); });
  net.run(2s);
  EXPECT_EQ(cause(), LinkCause::kLoss);
}

TEST_F(Triangle, ADrainCountsAmongLinksThatAreCostedOutAlike) {
  net[0].settings.ports[0].drained = true;
  net[0].plane->reconfigure(net[0].settings, {}, net.now());
  for (int failure = 0; failure < 4; ++failure) {
    net.lose = [](const Flight& flight) { return flight.from == 0; };
    net.run(500ms);
    repair();
    net.run(1s);
  }
  for (const PortReport& port : net[0].plane->ports()) EXPECT_EQ(port.status, LinkStatus::kLossy);
  EXPECT_EQ(until_route_is(2), 0ms);
}

TEST_F(Triangle, BothEndsOfALinkThatIsCutOneWayBlameSilence) {
  for (const std::size_t impatient : {0, 1}) {
    repair();
    for (const std::size_t router : {0, 1}) {
      net[router].settings.timers.dead = router == impatient ? 600ms : 800ms;
      net.apply_settings(router);
    }
    net.run(2s);
    lose_from_0_to_1([](const Flight&) { return true; });
    net.run(2s);
  }
  for (const std::size_t router : {0, 1}) {
    EXPECT_EQ(net[router].plane->ports()[0].counters.times_down, 2U);
    for (const LinkChanged& change : net[router].seen<LinkChanged>())
      EXPECT_NE(change.cause, LinkCause::kNeighborLeft);
  }
}

// Only router 0 loses its carrier, so only it holds the links down.
TEST(Detection, ADrainCountsThoughOnlyTheOtherEndCostsTheLinkOut) {
  FakeNetwork net(2, {{0, 1}, {0, 1}});
  net.start_all();
  for (int flap = 0; flap < 8; ++flap) {
    for (const PortNumber port : {PortNumber{1}, PortNumber{2}})
      net[0].plane->set_carrier(port, flap % 2 == 1, net.now());
    net.run(flap % 2 == 1 ? 200ms : 10ms);
  }
  for (const bool drained : {true, false}) {
    net[1].settings.ports[0].drained = drained;
    net.apply_settings(1);
    net.run(700ms);
    ASSERT_EQ(net[0].status(1), LinkStatus::kLossy);
    ASSERT_EQ(net[1].status(1), LinkStatus::kUp);
    EXPECT_EQ(net[0].route_to(1), drained ? 2 : 1);
    EXPECT_EQ(net[1].route_to(0), drained ? 2 : 1);
  }
}

TEST_F(Triangle, TheLessLossyOfTwoLinksWins) {
  net.lose = [&](const Flight& flight) {
    return flight.from == 0 && net.chance(flight.to == 1 ? 0.3 : 0.03);
  };
  net.run(4s);
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 2; }, 5s), 5s);
  EXPECT_EQ(net[0].status(2), LinkStatus::kLossy);
}

// The link from router 1 is idle, and by itself would not be polled for up to 100 ms.
TEST(Detection, ARouterThatOneNeighborSuspectsIsSoonSuspectedByTheRest) {
  for (Duration phase{}; phase < 100ms; phase += 20ms) {
    FakeNetwork net(3, {{0, 1}, {0, 2}, {1, 2}});
    net.start_all();
    net.run(2s + phase);
    net[0].paused = true;
    net[2].check_link(PortNumber{1});
    net.run_until([&] { return net[2].status(1) == LinkStatus::kSuspect; }, 1s);
    EXPECT_LE(net.run_until([&] { return net[1].status(1) == LinkStatus::kSuspect; }, 1s), 40ms);
  }
}

TEST_F(Triangle, ACutLinkCastsNoSuspicionOnTheOtherLinksOfItsEnds) {
  net.lose = [](const Flight& flight) { return flight.from + flight.to == 1; };
  net.run(2s);
  for (const PortReport& port : net[2].plane->ports()) EXPECT_EQ(port.counters.times_costed_out, 0U);
}

TEST_F(Triangle, RouterBackFromLongPauseResyncs) {
  net[0].paused = true;
  net.run(30s);
  EXPECT_EQ(net[1].route_to(0), 0);
  net[0].paused = false;
  net.run(1s);
  EXPECT_EQ(net[1].route_to(0), 1);
  EXPECT_TRUE(net.databases_agree());
}

// Repair hides all of it.
TEST_F(Triangle, TwoPercentLossIsShownUntilItEndsAndMovesNoRoute) {
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.02); });
  const auto is_shown = [&] { return net[0].status(1) == LinkStatus::kLossy; };
  EXPECT_LT(net.run_until(is_shown, 10s), 2s);
  EXPECT_EQ(net.run_until([&] { return !is_shown() || net[0].route_to(1) != 1; }, 60s), 60s);
  repair();
  EXPECT_LT(net.run_until([&] { return !is_shown(); }, 10s), 3s);
}

TEST_F(Triangle, HarmfulLossIsCostedOutUntilItEnds) {
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.2); });
  EXPECT_LT(until_route_is(2), 2s);
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 2; }, 60s), 60s);
  repair();
  EXPECT_LT(until_route_is(1), 3s);
}

TEST_F(Triangle, LossIsHarmfulFromAboutEightPercent) {
  unsigned sent = 0;
  lose_from_0_to_1([&](const Flight&) { return ++sent % 25 == 0; });
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 1; }, 20s), 20s);
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.12); });
  EXPECT_LT(until_route_is(2), 3s);
}

TEST_F(Triangle, RareLossIsTolerated) {
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.0002); });
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 1; }, 120s), 120s);
}

TEST_F(Triangle, FlappingLinkIsDamped) {
  for (int flap = 0; flap < 10; ++flap) {
    for (const bool present : {false, true}) {
      for (const std::size_t end : {0, 1}) net[end].plane->set_carrier(PortNumber{1}, present, net.now());
      net.run(50ms);
    }
  }
  EXPECT_EQ(net[0].status(1), LinkStatus::kLossy);
  EXPECT_LT(until_route_is(1), 3500ms);
}

TEST_F(Triangle, LeavingRouterIsWithdrawnWithoutWaitingForSilence) {
  net[1].plane->leave(net.now());
  EXPECT_LE(until_route_is(0), 5ms);
}

TEST(Detection, AStallingSenderGivesUpALinkThatIsCutOneWayWhenTheReceiverDoes) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net.lose = [](const Flight& flight) { return flight.from == 0; };
  for (int turn = 0; turn < 10; ++turn) {
    net[0].paused = true;
    net.run(90ms);
    net[0].paused = false;
    net.run(10ms);
  }
  EXPECT_EQ(net[0].status(1), LinkStatus::kDown);
}

TEST(Detection, TheReceiversPatienceDoesNotDelayTheSenderOfALinkThatIsCutOneWay) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  for (int lesson = 0; lesson < 3; ++lesson) {
    net[0].paused = true;
    net.run(380ms);
    net[0].paused = false;
    net.run(100ms);
  }
  // Its goodbye is lost too.
  net.lose = [](const Flight& flight) { return flight.from == 0 || flight.channel == Channel::kControl; };
  EXPECT_LE(net.run_until([&] { return net[0].status(1) == LinkStatus::kDown; }, 3s), Timers{}.dead + 100ms);
}

TEST(Detection, ForwardingKnowsOfALinkElsewhereForAsLongAsItIsSuspectOrDown) {
  FakeNetwork net(3, {{0, 1}, {1, 2}, {2, 0}});
  net.start_all();
  const auto is_listed = [&] {
    return net[2].plane->table()->failed_links->contains({RouterId{1}, PortNumber{1}});
  };
  EXPECT_FALSE(is_listed());
  net.lose = [](const Flight& flight) { return flight.from + flight.to == 1; };
  for (const Duration wait : {200ms, 2000ms}) {
    net.run(wait);
    EXPECT_TRUE(is_listed());
  }
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  EXPECT_FALSE(is_listed());
}

}  // namespace
}  // namespace plantain
