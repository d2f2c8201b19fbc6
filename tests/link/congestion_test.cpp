// Rules L6 and L7.
#include <gtest/gtest.h>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kVoice = 46 << 2;
// What is left of a link for packets of 1,200 bytes.
constexpr double kPayloadShare = 0.935;

double delivered_mbps(const TwoEnds& pair, Instant from, Duration time) {
  double bits = 0;
  for (const TwoEnds::Packet& packet : pair.packets) {
    const Instant arrived = packet.sent + packet.delay;
    if (arrived >= from && arrived < from + time) bits += 8.0 * packet.size * packet.arrivals;
  }
  return bits / static_cast<double>(time / 1us);
}

// Mbit/s, the underlay's queue and one-way delay in ms, and whether the capacity is configured.
class FullLink : public testing::TestWithParam<std::tuple<double, int, int, bool>> {
 protected:
  FullLink() {
    const auto [mbps, queue_ms, delay_ms, is_configured] = GetParam();
    capacity = mbps * kPayloadShare;
    pair.set_both({.delay = delay_ms * 1ms,
                   .mbps = mbps,
                   .queue = std::max<Duration>(queue_ms * 1ms, 30ms / static_cast<int>(mbps))});
    pair.ends[0].terms.capacity = is_configured ? mbps * 1e6 / 8 : kUnpaced;
    pair.ends[0].install();
    pair.run_for(3s);
    for (TwoEnds::End& end : pair.ends) end.verdicts.clear();
  }

  TwoEnds pair;
  double capacity;
};

TEST_P(FullLink, StaysUpCarriesItsRateAndLosesInOurQueue) {
  pair.offer(1.5 * capacity, 3s);
  const Instant steady = pair.now;
  const std::uint64_t repairs = pair.ends[0].count(LinkEvent::kRepairs);
  const std::uint64_t sent = pair.ends[0].count(LinkEvent::kDatagramsSent);
  pair.offer(1.5 * capacity, 5s);
  EXPECT_NEAR(static_cast<double>(pair.ends[0].gauge(LinkGauge::kSentBytesPerSecond)) * 8e-6 * kPayloadShare,
              capacity, capacity / 2);
  pair.run_for(1s);
  EXPECT_GE(delivered_mbps(pair, steady, 5s), 0.9 * capacity);
  EXPECT_LE(pair.ends[0].count(LinkEvent::kRepairs) - repairs,
            (pair.ends[0].count(LinkEvent::kDatagramsSent) - sent) / 30);
  EXPECT_FALSE(pair.was_ever_costed_out());
  for (const TwoEnds::Packet& packet : pair.packets) {
    if (packet.sent >= steady) {
      ASSERT_EQ(packet.arrivals + packet.was_refused, 1);
    }
  }
}

TEST_P(FullLink, LosesNothingSoonAfterABurst) {
  pair.offer(0.7 * capacity, 1s);
  pair.offer(2 * capacity, 500ms);
  pair.offer(0.7 * capacity, 2s);
  const Instant calm = pair.now;
  pair.offer(0.7 * capacity, 5s);
  pair.run_for(1s);
  EXPECT_GE(pair.delivered_share(calm), 0.999);
  EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kLossPerMillion), 0U);
}

INSTANTIATE_TEST_SUITE_P(Link, FullLink,
                         testing::Combine(testing::Values(1, 10, 100), testing::Values(1, 20, 200),
                                          testing::Values(0, 20), testing::Bool()));

// The share that is lost (-1: 30 in a row of every 3,000), Mbit/s, and the workers' longest pause in ms.
class LinkWithRoom : public testing::TestWithParam<std::tuple<double, double, int>> {};

TEST_P(LinkWithRoom, IsNeverFoundFullAndLosesNothing) {
  const auto [loss, mbps, pause_ms] = GetParam();
  TwoEnds pair;
  for (TwoEnds::End& end : pair.ends) end.longest_pause = pause_ms * 1ms;
  pair.ends[0].fibre.loss = std::max(loss, 0.0);
  if (loss < 0) pair.ends[0].fibre.drops = [count = 0]() mutable { return ++count % 3000 < 30; };
  for (const double load : {1, 1, 3, 1, 3}) {
    pair.offer(load * mbps, 1s);
    EXPECT_EQ(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond), 0U);
  }
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  EXPECT_LT(pair.delay_quantile(0.5), 5ms + 2 * pause_ms * 1ms);
}

INSTANTIATE_TEST_SUITE_P(Link, LinkWithRoom,
                         testing::Combine(testing::Values(-1, 0, 0.01, 0.1, 0.3), testing::Values(1, 5, 30),
                                          testing::Values(0, 8)));

// The pause leaves more gaps than a report can describe.
TEST(Congestion, ALossyLinkIsNotFoundFullAfterAPause) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TwoEnds pair(seed);
    pair.ends[0].fibre.loss = 0.5;
    pair.offer(20, seed * 10ms);
    pair.ends[0].paused_until = pair.now + 300ms;
    pair.offer(20, 2s);
    pair.run_for(1s);
    EXPECT_GE(pair.delivered_share(), 0.999) << seed;
  }
}

TEST(Congestion, AFullLinkIsFoundOnACrowdedHost) {
  TwoEnds pair;
  pair.set_both({.mbps = 50, .queue = 200ms});
  for (TwoEnds::End& end : pair.ends) end.longest_pause = 8ms;
  pair.offer(80, 3s);
  const Instant steady = pair.now;
  pair.offer(80, 3s);
  EXPECT_NEAR(static_cast<double>(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond)) * 8e-6, 50, 10);
  pair.run_for(1s);
  EXPECT_LT(pair.delay_quantile(0.5, steady), 100ms);
  EXPECT_FALSE(pair.was_ever_costed_out());
}

TEST(Congestion, RandomLossDoesNotWearDownAFullLinksPace) {
  for (const double loss : {0.003, 0.02, 0.1}) {
    TwoEnds pair;
    pair.set_both({.delay = 20ms, .mbps = 10, .queue = 40ms});
    pair.offer(15, 3s);
    pair.ends[0].fibre.loss = loss;
    const Instant lossy = pair.now;
    pair.offer(15, 8s);
    pair.run_for(1s);
    EXPECT_GE(delivered_mbps(pair, lossy, 8s), 0.9 * 10 * kPayloadShare * (1 - loss)) << loss;
  }
}

TEST(Congestion, AFloodPutsLittleIntoABottomlessQueue) {
  TwoEnds pair;
  pair.set_both({.mbps = 10, .queue = 1h});
  pair.offer(200, 1s);
  EXPECT_LT(pair.ends[0].fibre.bytes_offered, 200e6 / 8 / 4);
}

TEST(Congestion, VoicePassesAFullLinksQueue) {
  for (const bool is_configured : {false, true}) {
    TwoEnds pair;
    pair.set_both({.delay = 0ms, .mbps = 50, .queue = 100ms});
    pair.ends[0].terms.capacity = is_configured ? 50e6 / 8 : kUnpaced;
    pair.ends[0].install();
    pair.offer(80, 2s);
    const Instant steady = pair.now;
    pair.offer(80, 5s, 1200, 0, [&, step = 0]() mutable {
      if (++step % 50 == 0) pair.send(200, kVoice);
    });
    pair.run_for(1s);
    EXPECT_EQ(pair.delivered_share(steady, kVoice), 1);
    EXPECT_LT(pair.delay_quantile(0.99, steady, kVoice), 5ms) << is_configured;
  }
}

TEST(Congestion, AnIdleWorkerWaitsBehindAnothersQueueButNotOnceItIsOvertaken) {
  LinkSession::Shared shared;
  SilenceDetector busy;
  SilenceDetector idle;
  const Instant start(1h);
  for (Duration sent = 10ms; sent < 50ms; sent += 3ms) idle.note_sent(start + sent);
  const auto is_suspect_after_answer = [&](Duration sent, Duration now) {
    busy.note_answer(start + sent, true, start + now);
    busy.note_passed(start + sent);
    busy.compare_notes(shared, start + now);
    idle.compare_notes(shared, start + now);
    return idle.suspect_at() <= start + now;
  };
  EXPECT_FALSE(is_suspect_after_answer(5ms, 100ms));
  EXPECT_FALSE(is_suspect_after_answer(20ms, 130ms));  // Its own answer may be just behind.
  EXPECT_TRUE(is_suspect_after_answer(50ms, 150ms));
}

TEST(Congestion, ALateWorkerDoesNotReviveASilentLink) {
  TwoEnds pair;
  pair.offer(20, 200ms);
  pair.ends[0].fibre.is_cut = true;
  pair.offer(20, 100ms);
  pair.ends[0].verdicts.clear();
  pair.ends[0].paused_until = pair.now + 50ms;
  pair.offer(20, 200ms);
  EXPECT_TRUE(pair.ends[0].verdicts.empty());
}

TEST(Congestion, NoClassStarvesAnother) {
  TwoEnds pair;
  pair.ends[0].terms.capacity = 50e6 / 8;
  pair.ends[0].install();
  pair.offer(100, 3s, 1200, kVoice, [&, step = 0]() mutable {
    if (++step % 50 == 0) pair.send(1000);
  });
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
}

TEST(Congestion, AQueueThatGetsLittleOfTheLinkIsKeptShortToo) {
  TwoEnds pair;
  pair.ends[0].terms.capacity = 50e6 / 8;
  pair.ends[0].install();
  const auto add_bulk = [&, step = 0]() mutable {
    if (++step % 10 == 0) pair.send(1000);
  };
  pair.offer(100, 3s, 1200, kVoice, add_bulk);
  const Instant steady = pair.now;
  pair.offer(100, 2s, 1200, kVoice, add_bulk);
  pair.run_for(1s);
  EXPECT_LT(pair.delay_quantile(0.5, steady), 100ms);
}

TEST(Congestion, EcnCapablePacketsAreMarkedAndNotDropped) {
  TwoEnds pair;
  pair.ends[0].terms.capacity = 50e6 / 8;
  pair.ends[0].install();
  pair.offer(50 * kPayloadShare * 1.05, 1s, 1200, 2);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share({}, 2), 1);
  EXPECT_GT(std::count_if(pair.packets.begin(), pair.packets.end(),
                          [](const auto& each) { return each.was_marked; }),
            0);
}

TEST(Congestion, ALongerRouteIsNotTakenForAQueue) {
  TwoEnds pair;
  pair.offer(50, 1s);
  pair.ends[0].fibre.delay = 30ms;
  pair.offer(50, 1s);
  const Instant settled = pair.now;
  pair.offer(100, 1s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(), 1);
  EXPECT_LT(pair.delay_quantile(0.99, settled), 32ms);
}

TEST(Congestion, ALinkThatGrowsIsUsedAgain) {
  TwoEnds pair;
  pair.set_both({.mbps = 20});
  pair.offer(60, 3s);
  EXPECT_NEAR(static_cast<double>(pair.ends[0].gauge(LinkGauge::kLearntBytesPerSecond)) * 8e-6, 20, 2);
  pair.ends[0].fibre.mbps = 100;
  pair.offer(60, 2s);
  const Instant grown = pair.now;
  pair.offer(60, 1s);
  pair.run_for(1s);
  EXPECT_EQ(pair.delivered_share(grown), 1);
}

}  // namespace
}  // namespace plantain
