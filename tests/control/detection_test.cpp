#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

// Router 0 reaches 1 by port 1, or round by port 2.
class Triangle : public testing::Test {
 protected:
  Triangle() { net.start_all(); }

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
  EXPECT_LE(until_route_is(2), 65ms);
  EXPECT_EQ(net[1].status(1), LinkStatus::kSuspect);
  net.run(900ms);
  EXPECT_EQ(net[0].status(1), LinkStatus::kDown);
  EXPECT_EQ(net[1].status(1), LinkStatus::kDown);
  repair();
  EXPECT_LT(until_route_is(1), 500ms);
}

TEST_F(Triangle, QuietLinkBeatsSlowlyAndIsStillWatched) {
  net.carries_data = false;
  net.run(5s);
  int beats = 0;
  lose_from_0_to_1([&](const Flight&) { return ++beats < 0; });
  net[0].events.clear();
  net.run(6s);
  EXPECT_EQ(beats, 100);
  EXPECT_TRUE(net[0].events.empty());
  lose_from_0_to_1([](const Flight&) { return true; });
  EXPECT_LE(until_route_is(2), 250ms);
}

TEST_F(Triangle, QuietBeatsKeepTheirWordWhenTheRouterSlowsDown) {
  net.carries_data = false;
  Instant last = net.now();
  Duration longest{};
  lose_from_0_to_1([&](const Flight& flight) {
    if (flight.channel == Channel::kBeat)
      longest = std::max(longest, net.now() - std::exchange(last, net.now()));
    return false;
  });
  for (int round = 0; round < 20; ++round) {
    net.run(4s + round * 7ms);
    ++net[2].settings.ports[0].cost;
    net.apply_settings(2);
  }
  EXPECT_LE(longest, 68ms);
}

TEST_F(Triangle, DataSpeedsDetectionUpAgain) {
  net.carries_data = false;
  net.run(5s);
  net.carries_data = true;
  net.run(150ms);
  lose_from_0_to_1([](const Flight&) { return true; });
  EXPECT_LE(until_route_is(2), 65ms);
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
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_costed_out, 2U);
  net.run(10s);
  net[1].paused = true;
  EXPECT_LE(net.run_until([&] { return net[0].status(1) == LinkStatus::kSuspect; }, 1s), 65ms);
}

TEST_F(Triangle, ALinkThatWasOnlyLateIsBackAtOnceAndOneThatLostBeatsIsNot) {
  const auto until_up = [&] {
    return net.run_until([&] { return net[1].status(1) == LinkStatus::kUp; }, 1s);
  };
  lose_from_0_to_1([](const Flight&) { return true; });
  net.run(100ms);
  repair();
  EXPECT_GT(until_up(), 250ms);
  net.run(5s);
  net[0].paused = true;
  net.run(100ms);
  ASSERT_EQ(net[1].status(1), LinkStatus::kSuspect);
  net[0].paused = false;
  EXPECT_LE(until_up(), 2 * Timers{}.beat);
}

TEST_F(Triangle, BeatsThatItsOwnSocketDroppedRaiseNoAlarmButACutIsStillFound) {
  net.lose = [](const Flight& flight) { return flight.from == 1 && flight.to == 0; };
  const auto suspects_while_dropping = [&] {
    net[0].plane->excuse_dropped_beats(net.now());
    return net[0].status(1) == LinkStatus::kSuspect;
  };
  const Duration found = net.run_until(suspects_while_dropping, 1s);
  EXPECT_GT(found, 300ms);
  EXPECT_LE(found, Timers{}.longest_patience() + 2 * Timers{}.beat);
}

TEST(Detection, AHubsNeighborsDoNotAllSendTheirFullSizeBeatsAtOnce) {
  constexpr std::size_t kSpokes = 64;
  std::vector<std::pair<std::size_t, std::size_t>> links;
  for (std::size_t spoke = 1; spoke <= kSpokes; ++spoke) links.emplace_back(0, spoke);
  FakeNetwork net(kSpokes + 1, links);
  net.start_all();
  std::map<std::int64_t, std::size_t> full_size_by_beat;
  net.lose = [&](const Flight& flight) {
    if (flight.to == 0 && flight.channel == Channel::kBeat && flight.bytes.size() > 1000) {
      ++full_size_by_beat[net.now().time_since_epoch() / Timers{}.beat];
    }
    return false;
  };
  net.run(2s);
  ASSERT_FALSE(full_size_by_beat.empty());
  for (const auto& [beat, count] : full_size_by_beat) EXPECT_LE(count, kSpokes / 4);
}

// The link from router 1 is quiet, and by itself would be given three times as long.
TEST(Detection, ARouterThatOneNeighborSuspectsIsSoonSuspectedByTheRest) {
  FakeNetwork net(3, {{0, 1}, {0, 2}, {1, 2}});
  net.carries_data = false;
  net.start_all();
  net.run(5s);
  net[0].paused = true;
  net.run(Timers{}.quiet_beat() + 2 * Timers{}.beat);
  ASSERT_EQ(net[1].status(1), LinkStatus::kUp);
  net[2].plane->hint_unreachable(PortNumber{1});
  EXPECT_LE(net.run_until([&] { return net[1].status(1) == LinkStatus::kSuspect; }, 1s), 3ms);
}

TEST_F(Triangle, AnIcmpErrorIsNotRefutedByWhatWasSentBeforeIt) {
  net.run_until([&] { return !net[0].inbox.empty() && net[0].inbox.back().from == 1; }, 1s);
  net[1].paused = true;
  net[0].plane->hint_unreachable(PortNumber{1});
  EXPECT_EQ(net.run_until([&] { return net[0].status(1) != LinkStatus::kUp; }, 1s), 1ms);
  EXPECT_EQ(net.run_until([&] { return net[0].status(1) != LinkStatus::kSuspect; }, 500ms), 500ms);
  net[1].paused = false;
  EXPECT_LE(until_route_is(1), Timers{}.settling() + 100ms);
}

TEST(Detection, EndlessIcmpErrorsCostOutOnlyTheirOwnLinkAndWithdrawNone) {
  FakeNetwork net(2, {{0, 1}, {0, 1}});
  net.start_all();
  net.run_until([&] { return net[0].plane->hint_unreachable(PortNumber{1}), false; }, 2s);
  EXPECT_EQ(net[0].status(1), LinkStatus::kSuspect);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U);
  EXPECT_EQ(net[0].plane->ports()[1].counters.times_costed_out, 0U);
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

TEST_F(Triangle, OnePercentLossIsCostedOutUntilItEnds) {
  int carried = 0;
  Instant first_loss = kNever;
  lose_from_0_to_1([&](const Flight&) {
    ++carried;
    const bool lost = net.chance(0.01);
    if (lost) first_loss = std::min(first_loss, net.now());
    return lost;
  });
  until_route_is(2);
  EXPECT_EQ(net[0].route_to(1), 2);
  EXPECT_LT(carried, 1000);
  EXPECT_LT(net.now() - first_loss, 500ms);
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 2; }, 60s), 60s);
  repair();
  EXPECT_LT(until_route_is(1), 1700ms);
}

TEST_F(Triangle, RareLossIsTolerated) {
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.0002); });
  EXPECT_EQ(net.run_until([&] { return net[0].route_to(1) != 1; }, 120s), 120s);
}

TEST_F(Triangle, LossInOwnSocketsIsNotTheLinksFault) {
  lose_from_0_to_1([&](const Flight&) { return net.chance(0.05) && ++net[1].drops > 0; });
  net.run(10s);
  for (const LinkChanged& change : net[1].seen<LinkChanged>()) EXPECT_NE(change.to, LinkStatus::kLossy);
}

TEST_F(Triangle, LinkThatDropsOnlyLargeDatagramsIsCostedOutButKeptAsLastResort) {
  lose_from_0_to_1([](const Flight& flight) { return flight.bytes.size() > 1200; });
  EXPECT_LT(until_route_is(2), 1s);
  net[0].plane->set_carrier(PortNumber{2}, false, net.now());
  EXPECT_EQ(until_route_is(1), 1ms);
}

TEST_F(Triangle, FlappingLinkIsDamped) {
  for (int flap = 0; flap < 10; ++flap) {
    for (const bool present : {false, true}) {
      for (const std::size_t end : {0, 1}) net[end].plane->set_carrier(PortNumber{1}, present, net.now());
      net.run(50ms);
    }
  }
  EXPECT_EQ(net[0].status(1), LinkStatus::kLossy);
  EXPECT_LT(until_route_is(1), 1700ms);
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
  for (const Duration wait : {100ms, 2000ms}) {
    net.run(wait);
    EXPECT_TRUE(is_listed());
  }
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  EXPECT_FALSE(is_listed());
}

}  // namespace
}  // namespace plantain
