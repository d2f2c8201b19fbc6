// Rule L10.
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

bool is_capable(ByteView /*datagram*/, std::uint8_t tos) { return (tos & kEcnBits) != 0; }

std::ptrdiff_t marked_since(const TwoEnds& pair, Instant from) {
  return std::ranges::count_if(pair.packets,
                               [&](const auto& packet) { return packet.sent >= from && packet.was_marked; });
}

TEST(Ecn, ALinkThatDropsWhatIsCapableCarriesOnWithoutIt) {
  for (const unsigned workers : {1U, 4U}) {
    for (const Duration delay : {2ms, 25ms, 150ms}) {
      SCOPED_TRACE(testing::Message() << workers << " workers, " << delay / 1ms << " ms");
      TwoEnds pair(1, {workers, workers});
      pair.set_both({.delay = delay});
      settle(pair);
      TwoEnds::End& end = pair.ends[0];
      end.fibre.filters_out = is_capable;
      const Instant owed = pair.now + 2s;
      play(pair, {{.mbps = 5, .tos = kEct0}}, 6s);
      end.verdicts.clear();
      play(pair, {{.mbps = 5, .tos = kEct0}}, 22s);
      EXPECT_EQ(lost_since(pair, owed), 0);
      EXPECT_EQ(end.count(LinkEvent::kEcnFailures), workers);
      EXPECT_EQ(end.gauge(LinkGauge::kLearntBytesPerSecond), 0U);
      EXPECT_FALSE(pair.was_ever_costed_out());
    }
  }
}

TEST(Ecn, IsUsedAgainOnceItPasses) {
  TwoEnds pair;
  pair.ends[0].fibre.filters_out = is_capable;
  play(pair, {{.mbps = 5, .tos = kEct0}}, 1s);
  int capable = 0;
  pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t tos) {
    capable += is_capable(datagram, tos);
    return false;
  };
  play(pair, {{.mbps = 5, .tos = kEct0}}, 8s);
  EXPECT_EQ(capable, 0);
  play(pair, {{.mbps = 5, .tos = kEct0}}, 3s);
  EXPECT_GT(capable, 1000);
}

TEST(Ecn, HidesNoOtherLoss) {
  for (const double loss : {0.05, 0.5}) {
    TwoEnds pair;
    pair.ends[0].fibre.loss = loss;
    play(pair, {{.mbps = 5, .tos = kEct0}}, 3s);
    EXPECT_GT(pair.ends[0].verdict().loss_grade, 0U) << loss;
  }
}

TEST(Ecn, MarksOnWhatLeftWithoutItCountForNothing) {
  TwoEnds pair;
  pair.ends[0].fibre.rewrites_tos = [](std::uint8_t tos) { return tos | kCongestionExperienced; };
  pair.run_for(200ms);
  play(pair, {{.mbps = 5, .tos = kEct0}, {1}}, 1s);
  EXPECT_EQ(marked_since(pair, {}), 0);
  EXPECT_GT(pair.ends[1].count(LinkEvent::kMarksIgnored), 0U);
}

TEST(Ecn, MarksOnAllThatIsCapableCountForNothingUntilOneIsSpared) {
  TwoEnds pair;
  double share = 1;
  pair.ends[0].fibre.rewrites_tos = [&](std::uint8_t tos) {
    return (tos & kEcnBits) != 0 && pair.random.chance(share) ? tos | kCongestionExperienced : tos;
  };
  play(pair, {{.mbps = 5, .tos = kEct0}}, 2100ms);
  const Instant distrusted = pair.now;
  play(pair, {{.mbps = 5, .tos = kEct0}}, 1s);
  EXPECT_EQ(marked_since(pair, distrusted), 0);
  share = 0.5;
  play(pair, {{.mbps = 5, .tos = kEct0}}, 4s);
  EXPECT_GT(marked_since(pair, pair.now - 1s), 250);
}

}  // namespace
}  // namespace plantain
