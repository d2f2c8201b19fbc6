// Rules L2, L3 and L5: a verdict rests on the traffic that suffers, whatever else passes.
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kVoice = 46 << 2;

unsigned grade(const TwoEnds& pair) { return pair.ends[0].verdict().loss_grade; }

bool carries_data(ByteView datagram) { return is_data(load<DatagramHeader>(datagram.data()).kind); }

// Traffic is offered only while the link is clean, as if there were an alternate path. Returns how often it
// came back.
int returns_within(TwoEnds& pair, Duration time) {
  int returns = 0;
  for (const Instant end = pair.now + time; pair.now < end;) {
    const bool was_out = grade(pair) > 0;
    pair.offer(was_out ? 0 : 4, 50ms);
    returns += was_out && grade(pair) == 0;
  }
  return returns;
}

void offer_two_classes(TwoEnds& pair, Duration time) {
  pair.offer(4, time, 1200, 0, [&] {
    if (pair.random.chance(0.005)) pair.send(200, kVoice);
  });
}

TEST(ShutOutClass, CostsTheLinkOutUntilItPassesAgain) {
  for (const Duration delay : {2ms, 100ms, 300ms}) {
    for (const std::uint8_t dropped : {std::uint8_t{0}, kVoice}) {
      SCOPED_TRACE(testing::Message() << delay / 1ms << " ms, TOS " << int{dropped});
      TwoEnds pair;
      pair.set_both({.delay = delay});
      offer_two_classes(pair, 2s);
      pair.ends[0].fibre.filters_out = [=](ByteView, std::uint8_t tos) {
        return (tos & ~kEcnBits) == dropped;
      };
      offer_two_classes(pair, 1s + 2 * delay);
      // Where little else passes, the link may be found silent first.
      if (dropped != kVoice && pair.ends[0].verdict().liveness >= Liveness::kSilent) continue;
      EXPECT_EQ(grade(pair), kWorstLossGrade);
      EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 1'000'000);
      if (dropped != kVoice) continue;
      EXPECT_EQ(returns_within(pair, 5s), 0);
      pair.ends[0].fibre.filters_out = {};
      pair.run_for(3s + 2 * delay);
      EXPECT_EQ(grade(pair), 0U);
    }
  }
}

TEST(ShutOutClass, IsNeitherAnOutageNorAQueueThatAllShare) {
  TwoEnds pair;
  offer_two_classes(pair, 1s);
  pair.ends[0].fibre.is_cut = true;
  offer_two_classes(pair, 750ms);
  pair.ends[0].fibre.is_cut = false;
  for (int step = 0; step < 30; ++step) {
    offer_two_classes(pair, 100ms);
    pair.ends[0].fibre.delay += 25ms;
  }
  for (const auto& [time, verdict] : pair.ends[0].verdicts) EXPECT_LT(verdict.loss_grade, kWorstLossGrade);
}

TEST(LostData, KeepsTheLinkOutThoughPollsPass) {
  const std::function<bool(ByteView, std::uint8_t)> by_kind = [](ByteView datagram, std::uint8_t) {
    return carries_data(datagram);
  };
  const auto by_content = [](ByteView datagram, std::uint8_t) {
    return datagram.size() > 300 && datagram[300] % 2 == 1;
  };
  for (const auto& filter : {by_kind, decltype(by_kind)(by_content)}) {
    for (const Duration delay : {2ms, 40ms}) {
      TwoEnds pair;
      pair.set_both({.delay = delay});
      pair.offer(4, 1s);
      pair.ends[0].fibre.filters_out = filter;
      EXPECT_EQ(returns_within(pair, 12s), 0) << delay / 1ms << " ms";
      EXPECT_GT(grade(pair), 0U);
      pair.ends[0].fibre.filters_out = {};
      EXPECT_EQ(returns_within(pair, 3s), 1) << delay / 1ms << " ms";
    }
  }
}

TEST(LostData, ALinkThatLosesLittleIsNotClearedByLuck) {
  TwoEnds pair;
  for (TwoEnds::End& end : pair.ends) {
    end.terms.capacity = 10e6 / 8;
    end.install();
  }
  pair.ends[0].fibre.loss = 0.02;
  EXPECT_EQ(returns_within(pair, 60s), 0);
  pair.ends[0].fibre.loss = 0;
  EXPECT_EQ(returns_within(pair, 3s), 1);
}

TEST(LostData, AGradeDoesNotEndBecauseItsLossesAreExcusedAgain) {
  LossMeter meter;
  Instant now(1h);
  const auto review = [&](const LossTally& tally) { return meter.review(tally, {}, now += kReviewInterval); };
  for (int period = 0; period < 9; ++period) review({.sent = 105, .data = 105, .swallowed = 5});
  ASSERT_GT(review({.sent = 105, .data = 105, .swallowed = 5}).grade, 0U);
  EXPECT_GT(review({.explained = 5}).grade, 0U);
}

TEST(LostData, StallsOfAnIdleLinkEarnItNoGrade) {
  int graded = 0;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 200us});
    pair.run_for(1s);
    for (int stall = 0; stall < 12; ++stall) {
      pair.ends[0].fibre.loss = 0.3;
      pair.ends[1].paused_until = pair.now + 120ms;
      pair.run_for(120ms);
      pair.ends[0].fibre.loss = 0;
      pair.run_for(600ms);
      graded += grade(pair) > 0 ? 1 : 0;
    }
  }
  EXPECT_EQ(graded, 0);
}

TEST(Duplicates, HideNoLoss) {
  TwoEnds pair;
  pair.ends[0].fibre.loss = 0.05;
  pair.ends[0].fibre.duplicate = 0.2;
  pair.offer(10, 4s);
  EXPECT_GT(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 30'000);
}

TEST(Duplicates, OfEveryDatagramHideNoLoss) {
  TwoEnds pair;
  pair.ends[0].fibre.loss = 0.05;
  pair.ends[0].fibre.duplicate = 1;
  pair.offer(10, 4s);
  EXPECT_GT(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 30'000);
}

TEST(Duplicates, OfRepairsHideNoLossHoweverLateTheyCome) {
  TwoEnds pair;
  std::deque<std::pair<Instant, Bytes>> recorded;
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
    if (pair.random.chance(0.1)) return true;
    if (carries_data(datagram)) recorded.emplace_back(pair.now, Bytes(datagram.begin(), datagram.end()));
    return false;
  };
  pair.offer(4, 4s, 1200, 0, [&] {
    for (; !recorded.empty() && recorded.front().first < pair.now - 30ms; recorded.pop_front())
      pair.ends[1].links.receive(recorded.front().second, 0, [](ByteView, const Crossing&) { FAIL(); });
  });
  EXPECT_GT(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 70'000);
}

TEST(Duplicates, AreToldFromLossAmidReordering) {
  for (const double loss : {0.0, 0.05}) {
    TwoEnds pair;
    pair.ends[0].fibre = {.loss = loss, .reorder = 0.1, .duplicate = 0.2, .reordered_by = 10ms};
    pair.offer(10, 4s);
    EXPECT_EQ(grade(pair) > 0, loss > 0);
  }
}

TEST(Duplicates, ARecordedDatagramHidesNoLoss) {
  TwoEnds pair;
  Bytes recorded;
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
    if (recorded.empty() && carries_data(datagram)) recorded.assign(datagram.begin(), datagram.end());
    return false;
  };
  pair.offer(4, 1s);
  pair.ends[0].fibre.loss = 0.3;
  pair.offer(4, 3s, 1200, 0, [&] {
    if (pair.random.chance(0.05))
      pair.ends[1].links.receive(recorded, 0, [](ByteView, const Crossing&) { FAIL(); });
  });
  EXPECT_GT(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 200'000);
}

TEST(Duplicates, RecordedDatagramsMakeNoLossOfWhatWasOvertaken) {
  TwoEnds pair;
  std::vector<Bytes> recorded;
  pair.set_both({.delay = 200us, .reorder = 0.1, .reordered_by = 10ms});
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
    if (recorded.size() < 100 && carries_data(datagram))
      recorded.emplace_back(datagram.begin(), datagram.end());
    return false;
  };
  pair.offer(4, 1s);
  pair.offer(4, 10s, 1200, 0, [&] {
    if (!pair.random.chance(0.02)) return;
    pair.ends[1].links.receive(recorded[pair.random.below(100)], 0,
                               [](ByteView, const Crossing&) { FAIL(); });
  });
  EXPECT_FALSE(pair.was_ever_costed_out());
  EXPECT_LT(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 3'000);
}

// A lone packet is overtaken only by a poll, and a burst comes twice all at once.
TEST(Duplicates, NeedlessRepairsAreNoLossAtAnyRate) {
  for (const Duration delay : {200us, 40'000us}) {
    for (const int burst : {1, 40, 400}) {
      SCOPED_TRACE(testing::Message() << delay / 1us << " us, bursts of " << burst);
      TwoEnds pair;
      pair.set_both({.delay = delay});
      pair.offer(1, 1s);
      pair.ends[0].fibre.reorder = 0.2;
      pair.ends[0].fibre.reordered_by = 30ms;
      for (int round = 0; round < 80; ++round) {
        for (int packet = 0; packet < burst; ++packet) pair.send(1200);
        pair.run_for(50ms);
      }
      EXPECT_GT(pair.ends[0].count(LinkEvent::kRepairs), 0U);
      for (const auto& [time, verdict] : pair.ends[0].verdicts) EXPECT_EQ(verdict.loss_grade, 0U);
    }
  }
}

TEST(Reordering, IsWaitedForWhileItLasts) {
  TwoEnds pair;
  pair.ends[0].terms.capacity = 25e6 / 8;
  pair.ends[0].install();
  pair.offer(18, 1s);
  pair.ends[0].fibre.reorder = 0.5;
  pair.ends[0].fibre.reordered_by = 25ms;
  pair.offer(18, 2s);
  const Instant owed = pair.now;
  pair.offer(18, 5s);
  pair.ends[0].fibre.reorder = 0;
  pair.run_for(12s);
  EXPECT_EQ(pair.delivered_share(owed), 1);

  const Instant lossy = pair.now;
  pair.ends[0].fibre.loss = 0.02;
  pair.offer(10, 1s);
  pair.run_for(1s);
  EXPECT_LT(pair.delay_quantile(0.995, lossy), 25ms);
}

TEST(Overflow, DelaysAVerdictOnlySoLong) {
  for (const int overflowing : {0, 1}) {
    TwoEnds pair;
    const auto offer_in_overflow = [&](Duration time) {
      pair.offer(5, time, 1200, 0, [&] { pair.ends[overflowing].links.note_overflow(); });
    };
    offer_in_overflow(1s);
    pair.ends[0].fibre.is_cut = true;
    offer_in_overflow(900ms);
    EXPECT_EQ(pair.ends[0].verdict().liveness, Liveness::kSilent);
    offer_in_overflow(2100ms);
    EXPECT_EQ(pair.ends[0].verdict().liveness, Liveness::kSilent);
    offer_in_overflow(400ms);
    EXPECT_EQ(pair.ends[0].verdict().liveness, Liveness::kDead);
  }
}

TEST(Overflow, AtTheSenderHidesNoLossyLinkAndInventsNone) {
  TwoEnds pair;
  const auto overflow = [&] { pair.ends[0].links.note_overflow(); };
  pair.ends[1].fibre.loss = 0.5;  // The socket's.
  pair.offer(5, 5s, 1200, 0, overflow);
  EXPECT_EQ(grade(pair), 0U);
  pair.ends[0].fibre.loss = 0.1;
  pair.offer(5, 3s, 1200, 0, overflow);
  EXPECT_GT(grade(pair), 0U);
}

TEST(Overflow, AtTheNeighborHidesNoLossyLink) {
  TwoEnds pair;
  pair.ends[0].fibre.loss = 0.1;
  pair.offer(5, 5s, 1200, 0, [&] { pair.ends[1].links.note_overflow(); });
  EXPECT_GT(grade(pair), 0U);
}

TEST(Overflow, AtTheNeighborIsToldFromTheLinksLoss) {
  for (const double loss : {0.0, 0.1}) {
    TwoEnds pair;
    pair.ends[0].fibre.loss = loss;
    pair.ends[1].most_read = 1;  // Its socket holds ten.
    for (int round = 0; round < 50; ++round) {
      pair.ends[1].paused_until = pair.now + 2ms;
      for (int packet = 0; packet < 20; ++packet) pair.send(1400);
      pair.offer(5, 100ms, 1200, 0, [&] { pair.ends[1].links.note_overflow(); });
    }
    EXPECT_GT(pair.ends[0].count(LinkEvent::kRepairs), 300U);
    EXPECT_EQ(pair.was_ever_costed_out(), loss > 0);
  }
}

TEST(SmallDatagrams, BeginInTimeAndLastWhileLargeOnesAreLost) {
  for (const Duration delay : {2ms, 50ms, 150ms, 300ms}) {
    for (const std::size_t largest : {1200, 1464}) {
      SCOPED_TRACE(testing::Message() << delay / 1ms << " ms, " << largest << " bytes");
      TwoEnds pair;
      pair.set_both({.delay = delay});
      pair.offer(6, 2s, 1500);
      pair.ends[0].fibre.largest = largest;
      pair.offer(6, 2s, 1500);
      const Instant owed = pair.now;
      pair.offer(6, 4s, 1500);
      pair.run_for(4s);
      EXPECT_EQ(pair.delivered_share(owed), 1);
      EXPECT_EQ(pair.ends[0].count(LinkEvent::kSizeReductions), 1U);
      EXPECT_EQ(grade(pair), 0U);
    }
  }
}

TEST(SmallDatagrams, BeginForEveryClassOnceOneHasFoundTheLimit) {
  TwoEnds pair;
  pair.set_both({.delay = 150ms});
  pair.ends[0].fibre.largest = 1200;
  pair.offer(2, 3s, 1500);
  const Instant owed = pair.now;
  pair.send(1400, kVoice);
  pair.run_for(4s);
  EXPECT_EQ(pair.delivered_share(owed, kVoice), 1);
  EXPECT_LT(pair.packets.back().delay, 160ms);
}

TEST(SmallDatagrams, SpareAClassWhoseLargeOnesArrive) {
  TwoEnds pair;
  int cut_small = 0;
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t tos) {
    cut_small += tos == 0 && datagram.size() == kSmallestDatagram;
    return tos == kVoice && datagram.size() > 1000;
  };
  pair.offer(8, 3s, 1200, 0, [&] {
    if (pair.random.chance(0.002)) pair.send(1200, kVoice);
  });
  ASSERT_GT(pair.ends[0].count(LinkEvent::kSizeReductions), 0U);
  EXPECT_LT(cut_small, 5);  // A packet's end may have that size.
}

TEST(SmallDatagrams, LeaveSingly) {
  TwoEnds pair;
  pair.ends[0].fibre.largest = 1200;
  pair.offer(5, 1s, 1500);
  pair.run_for(1s);
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
    EXPECT_EQ(pair.ends[0].last_sent.size(), datagram.size());
    return false;
  };
  const Instant from = pair.now;
  pair.send(1500);
  pair.run_for(20ms);
  EXPECT_EQ(pair.delivered_share(from), 1);
}

TEST(SmallDatagrams, EndOnALinkThatIsNeverIdle) {
  TwoEnds pair;
  pair.ends[0].terms.capacity = 20e6 / 8;
  pair.ends[0].install();
  pair.ends[0].fibre.largest = 1400;
  pair.offer(20, 1s, 1500);
  pair.ends[0].fibre.largest = SIZE_MAX;
  pair.offer(20, 1s, 1500);
  const std::uint64_t before = pair.ends[0].count(LinkEvent::kDatagramsSent);
  pair.offer(20, 1s, 1500);
  EXPECT_LT(pair.ends[0].count(LinkEvent::kDatagramsSent) - before, 20e6 / 8 / 1400);
}

}  // namespace
}  // namespace plantain
