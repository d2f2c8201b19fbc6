// Rule L9: what a neighbour has no time for is refused where it enters the network, and only while that
// lasts.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

// End 1 has the time to read 19 Mbit/s, and says when it is behind as a worker does.
struct SlowNeighbor : testing::Test {
  SlowNeighbor() {
    pair.offer(10, 1s);
    pair.ends[1].sees_waits = true;
    pair.ends[1].time_to_read = 500us;
  }

  // Returns when it began.
  Instant offer(
      double mbps, Duration time, const std::function<void()>& each_step = [] {}) {
    const Instant began = pair.now;
    pair.offer(mbps, time, 1200, 0, [&] {
      if (pair.ends[1].last_wait > 300ms) pair.ends[1].links.note_behind();
      each_step();
    });
    return began;
  }
  bool refuses(std::uint8_t hops) {
    Record record{{.hops = hops}};
    return pair.ends[0].link().queue_for(record, 0) == nullptr;
  }

  TwoEnds pair;
};

TEST_F(SlowNeighbor, GetsWhatItCanReadInTimeAndNoMore) {
  offer(77, 3s);
  const Instant owed = offer(77, 3s);
  offer(0, 1s);
  EXPECT_GT(pair.delivered_share(owed), 0.95 / 4);
  EXPECT_LT(pair.delay_quantile(0.99, owed), 200ms);
  EXPECT_EQ(pair.ends[0].count(LinkEvent::kBytesRefused), 0U);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST_F(SlowNeighbor, GetsWhatIsAlreadyOnItsWayFirst) {
  offer(77, 3s);
  int steps = 0;
  int entering = 0;
  int in_transit = 0;
  offer(77, 1s, [&] {
    if (++steps % 10 != 0) return;
    entering += refuses(0);
    in_transit += refuses(1);
  });
  EXPECT_GT(entering, 500);
  EXPECT_EQ(in_transit, 0);
}

TEST_F(SlowNeighbor, GetsAllVoiceBesideAFlood) {
  constexpr std::uint8_t kVoice = 46 << 2;
  offer(77, 3s);
  const Instant owed = offer(77, 2s, [&] {
    if (pair.random.chance(0.1)) pair.send(200, kVoice);
  });
  offer(0, 1s);
  EXPECT_EQ(pair.delivered_share(owed, kVoice), 1);
}

TEST_F(SlowNeighbor, LosesNothingToAStallTwoSecondsAfterTheOverload) {
  offer(77, 3s);
  offer(15, 2s);
  pair.ends[1].paused_until = pair.now + 200ms;
  const Instant owed = offer(15, 1s);
  offer(0, 1s);
  EXPECT_EQ(pair.delivered_share(owed), 1);
}

TEST_F(SlowNeighbor, GetsEverythingTwoSecondsAfterItHasTheTime) {
  pair.ends[1].time_to_read = 5ms;
  offer(77, 4s);
  pair.ends[1].time_to_read = {};
  offer(77, 2s);
  const Instant owed = offer(77, 1s);
  offer(0, 1s);
  EXPECT_EQ(pair.delivered_share(owed), 1);
}

TEST_F(SlowNeighbor, ThatIsBehindOnlyForAMomentIsSparedNothing) {
  offer(77, 150ms);
  bool was_behind = false;
  offer(10, 2s, [&] { was_behind |= pair.ends[1].last_wait > 300ms; });
  offer(0, 1s);
  EXPECT_TRUE(was_behind);
  EXPECT_EQ(pair.delivered_share(), 1);
}

TEST_F(SlowNeighbor, ThatOnlyOverflowsIsSparedNothing) {
  offer(22, 1500ms, [&] { pair.ends[1].links.note_overflow(); });
  offer(0, 1s);
  EXPECT_EQ(pair.delivered_share(), 1);
}

TEST(Grant, BindsAFloodOfAnyKindAndEndsUnlessItIsRenewed) {
  for (const ProtectedTraffic::Kind kind :
       {ProtectedTraffic::kVoice, ProtectedTraffic::kTcp, ProtectedTraffic::kOther}) {
    Grantee grantee;
    Instant now(1h);
    grantee.hear(1'000'000, now);
    int admitted = 0;
    while (grantee.is_limited(now += 100us)) admitted += grantee.admits(kind, 0, 1000, now);
    EXPECT_NEAR(admitted, 1000, 5);
  }
}

TEST(Shedding, TakesNeitherARepairNorAGrownDelayForABacklog) {
  TwoEnds pair;
  pair.set_both({.delay = 40ms});
  pair.ends[0].fibre.loss = 0.005;
  pair.offer(60, 5s);
  pair.offer(60, 1500ms, 1200, 0, [&] { pair.ends[1].links.note_behind(); });
  pair.offer(60, 2s);
  const Instant owed = pair.now;
  pair.offer(60, 1s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(owed), 1);
}

// Both ends are offered 80 Mbit/s, get a core only every 200 ms on average, and then read `most_read`
// datagrams. From the second round on, their control threads state `lateness`. A router states
// twice its workers' longest pause of late.
void overload_both(TwoEnds& pair, std::size_t most_read, Duration time, Duration lateness = 1600ms) {
  for (TwoEnds::End& end : pair.ends) {
    end.longest_pause = 400ms;
    end.most_read = most_read;
  }
  const Instant noticed = pair.now + 400ms;
  pair.offer(80, time, 1200, 0, [&] {
    if (pair.random.chance(0.83)) pair.send(1200, 0, 1);
    if (pair.now < noticed) return;
    for (TwoEnds::End& end : pair.ends) {
      end.links.note_behind();
      end.links.note_overflow();
      if (std::exchange(end.terms.silence.lateness, lateness) == 0ns) end.install();
    }
  });
}

// A full socket can drop every answer for as long as a dead link would.
TEST(OverloadAtBothEnds, WithdrawsNoSoundLink) {
  int withdrawals = 0;
  for (std::uint64_t seed = 1; seed <= 20 && withdrawals == 0; ++seed) {
    TwoEnds pair(seed);
    pair.offer(5, 1s);
    overload_both(pair, 100, 5s, 400ms);
    for (const TwoEnds::End& end : pair.ends) {
      for (const auto& [when, verdict] : end.verdicts) withdrawals += verdict.liveness == Liveness::kDead;
    }
  }
  EXPECT_EQ(withdrawals, 0);
}

// A known issue. Each end could read 19 Mbit/s.
TEST(OverloadAtBothEnds, StillDeliversLessThanBefore) {
  TwoEnds pair;
  pair.offer(16, 1s);
  const Instant owed = pair.now + 2s;
  overload_both(pair, 400, 5s);
  pair.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(pair.delivered_share(owed), 16.0 / 80), "delivered_share");
}

// Rounds fall by chance, so one run says little.
double mean_share_if_workers_drop_what_is_old(Duration lateness) {
  constexpr int kSeeds = 20;
  double shares = 0;
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    TwoEnds pair(seed);
    for (TwoEnds::End& end : pair.ends) end.sees_waits = true;
    pair.offer(16, 1s);
    const Instant owed = pair.now + 2s;
    overload_both(pair, 400, 5s, lateness);
    pair.run_for(2s);
    shares += pair.delivered_share(owed);
  }
  return shares / kSeeds;
}

TEST(OverloadAtBothEnds, DeliversAsMuchOnAverageIfTheMostLatenessIsStated) {
  EXPECT_GE(mean_share_if_workers_drop_what_is_old(1600ms), 16.0 / 80);
}

// A known issue.
TEST(OverloadAtBothEnds, StillDeliversLessOnAverageWithTheLatenessThatItsPausesEarn) {
  const double share = mean_share_if_workers_drop_what_is_old(800ms);
  EXPECT_GE(share, 13.0 / 80);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 16.0 / 80), "share");
}

TEST(LateHosts, FindTheRateOfALinkThatLosesForWantOfRoom) {
  TwoEnds pair;
  for (TwoEnds::End& end : pair.ends) {
    end.terms.silence.lateness = 100ms;
    end.install();
  }
  pair.ends[0].fibre.mbps = 4;
  pair.offer(8, 4s);
  EXPECT_NEAR(static_cast<double>(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond)), 500e3, 50e3);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(LateHosts, FindItThoughAnIdleWorkerLosesNothing) {
  TwoEnds pair(1, {3, 3});
  for (TwoEnds::End& end : pair.ends) {
    end.terms.silence.lateness = 100ms;
    end.install();
  }
  pair.ends[0].fibre = {.mbps = 20, .queue = 50ms};
  play(pair, {{.mbps = 40, .worker = 0}, {.mbps = 0.01, .size = 100, .worker = 1}}, 1s);
  EXPECT_NEAR(static_cast<double>(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond)), 2.5e6, 250e3);
  EXPECT_LT(pair.ends[0].count(LinkEvent::kRepairs), 1000U);
}

TEST(WaitInTheSocket, IsReportedAsHeldAndNotAsTheLinksDelay) {
  TwoEnds pair;
  Bytes datagram;
  pair.ends[0].fibre.filters_out = [&](ByteView bytes, std::uint8_t) {
    if (datagram.empty() && is_data(load<DatagramHeader>(bytes.data()).kind))
      datagram.assign(bytes.begin(), bytes.end());
    return true;
  };
  std::optional<ArrivalTime> arrival;
  pair.ends[1].fibre.filters_out = [&](ByteView bytes, std::uint8_t) {
    const LinkReport report = decode_link_report(body_of(bytes)).value_or(LinkReport{});
    if (report[0].acknowledgement && !arrival) arrival = report[0].acknowledgement->arrival;
    return false;
  };
  pair.send(100);
  pair.run_for(50ms);
  arrival.reset();
  pair.ends[1].links.receive(
      datagram, 0, [](ByteView, const Crossing&) {}, 40ms);
  pair.ends[1].due.assign(1, pair.now);
  pair.run_for(10ms);
  ASSERT_TRUE(arrival.has_value());
  EXPECT_NEAR(arrival->held_microseconds, 42'000, 2'500);
}

}  // namespace
}  // namespace plantain
