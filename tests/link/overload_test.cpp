// Rule L9: what a neighbour has no time for is refused where it enters the network, and only while that
// lasts.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

// End 1 reads what came 200 ms ago, as from a long backlog.
struct LateNeighbor : testing::Test {
  LateNeighbor() {
    pair.offer(20, 1s);
    pair.ends[0].fibre.delay = 200ms;
  }

  // Of the packets that enter the network at end 0, and of those in transit there.
  std::pair<int, int> refusals_within(Duration time, bool says_it_is_behind) {
    std::pair<int, int> refusals;
    const auto refuses = [&](std::uint8_t hops) {
      Record record{{.hops = hops}};
      return pair.ends[0].link().queue_for(record, 0) == nullptr;
    };
    pair.offer(20, time, 1200, 0, [&] {
      says_it_is_behind ? pair.ends[1].links.note_behind() : pair.ends[1].links.note_overflow();
      refusals.first += refuses(0);
      refusals.second += refuses(1);
    });
    return refusals;
  }

  TwoEnds pair;
};

TEST_F(LateNeighbor, ThatIsBehindGetsOnlyWhatIsAlreadyOnItsWay) {
  pair.ends[1].links.note_behind();
  pair.ends[1].link().check();
  const auto [entering, in_transit] = refusals_within(1500ms, true);
  EXPECT_GT(entering, in_transit + 1000);

  pair.ends[0].fibre.delay = 2ms;
  pair.offer(20, 2s);
  const Instant owed = pair.now;
  pair.ends[1].fibre.stalled_until = pair.now + 200ms;
  pair.offer(20, 1s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(owed), 1);
}

TEST(Shedding, RefusesThePacketsWithFewestHopsBehindThemAndSparesALightLink) {
  const auto hops_refused = [](Duration backlog, std::size_t bytes) {
    OverloadWatch watch;
    Instant now(1h);
    watch.note_round_trip(10ms, now);
    for (int report = 0; report < 10; ++report) watch.note_behind(now += 100ms);
    watch.sheds(now - 10ms - backlog, bytes, now);
    unsigned hops = 0;
    while (hops < 20 && watch.refuses(hops)) ++hops;
    return hops;
  };
  EXPECT_EQ(hops_refused(90ms, 1 << 20), 0);
  EXPECT_EQ(hops_refused(120ms, 1 << 20), 1);
  EXPECT_EQ(hops_refused(220ms, 1 << 20), 3);
  EXPECT_EQ(hops_refused(450ms, 1 << 20), 20);
  EXPECT_EQ(hops_refused(450ms, 3000), 0);
}

TEST(Shedding, TakesAHiccupSoonAfterAnOverloadForAHiccup) {
  OverloadWatch watch;
  Instant now(1h);
  watch.note_round_trip(0ms, now);
  // Returns whether it refused any packet.
  const auto run = [&](Duration time, Duration backlog, bool is_behind) {
    bool has_shed = false;
    for (const Instant end = now + time; now < end; now += 10ms) {
      if (is_behind) watch.note_behind(now);
      has_shed |= watch.sheds(now - backlog, 1 << 20, now);
    }
    return has_shed;
  };
  EXPECT_TRUE(run(4s, 400ms, true));
  EXPECT_FALSE(run(1100ms, 50ms, false));
  EXPECT_FALSE(run(600ms, 400ms, true));
}

TEST(Shedding, EndsThoughTheNeighborsTurnsStayFarApart) {
  OverloadWatch watch;
  Instant now(1h);
  watch.note_round_trip(0ms, now);
  for (int step = 0; step < 400; ++step) {
    watch.note_behind(now += 10ms);
    watch.sheds(now - 400ms, 1 << 20, now);
  }
  for (Duration since{}; since < 3s; since += 10ms) {
    const bool sheds = watch.sheds(now + since - since % 300ms, 1 << 20, now + since);
    ASSERT_FALSE(sheds && since > 1s);
  }
}

TEST_F(LateNeighbor, ThatIsBehindOnlyForAMomentIsSparedNothing) {
  const auto [entering, in_transit] = refusals_within(600ms, true);
  EXPECT_EQ(entering, in_transit);
}

TEST_F(LateNeighbor, ThatOnlyOverflowsIsSparedNothing) {
  const auto [entering, in_transit] = refusals_within(1s, false);
  EXPECT_EQ(entering, in_transit);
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
// datagrams. From the second round on, their control threads state the most lateness that there is.
void overload_both(TwoEnds& pair, std::size_t most_read, Duration time) {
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
      if (std::exchange(end.terms.silence.lateness, 1600ms) == 0ns) end.install();
    }
  });
}

// A full socket can drop every answer for as long as a dead link would.
TEST(OverloadAtBothEnds, WithdrawsNoSoundLink) {
  int withdrawals = 0;
  for (std::uint64_t seed = 1; seed <= 20 && withdrawals == 0; ++seed) {
    TwoEnds pair(seed);
    pair.offer(5, 1s);
    overload_both(pair, 100, 5s);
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
