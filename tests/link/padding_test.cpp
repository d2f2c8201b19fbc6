// Rule B6: the padding of a link that has shrunk takes no room that another link's traffic needs.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/flows.hpp"

namespace plantain {
namespace {

constexpr PortNumber kPaddedPort{2};
constexpr double kPaddingMbps = 11;

// It shares the first link's fibre.
void add_padded_link(TwoEnds& pair) {
  for (const int index : {0, 1}) {
    TwoEnds::End& end = pair.ends[index];
    const auto session = std::make_shared<LinkSession>(*end.terms.session);
    session->port = session->neighbor_port = kPaddedPort;
    session->shared = std::make_shared<LinkSession::Shared>();
    const LinkTerms padded{
        .session = session, .can_send = true, .padding = index == 0 ? kPaddingMbps * 1e6 / 8 : 0};
    for (Links& worker : end.workers) worker.install(RouterId(index + 1), {{}, end.terms, padded});
  }
}

std::ptrdiff_t lost_beside_padding(const Fibre& uplink, double mbps, unsigned workers) {
  TwoEnds pair(1, {workers, workers});
  pair.set_both(uplink);
  settle(pair);
  play(pair, {{mbps}}, 1s);
  add_padded_link(pair);
  const Instant begun = pair.now;
  play(pair, {{mbps}}, 10s);
  return lost_since(pair, begun + 2s);
}

TEST(Padding, LeavesASharedUplinkToTrafficThatFits) {
  for (const unsigned workers : {1, 4}) {
    for (const Duration queue : {5ms, 50ms, 500ms}) {
      EXPECT_EQ(lost_beside_padding({.mbps = 6, .queue = queue}, 4, workers), 0) << queue / 1ms;
      EXPECT_EQ(lost_beside_padding({.delay = 25ms, .mbps = 12, .queue = queue}, 8, workers), 0)
          << queue / 1ms;
    }
  }
}

TEST(Padding, ThatHasRestedStillShowsAMend) {
  TwoEnds pair;
  pair.set_both({.mbps = 6, .queue = 50ms});
  add_padded_link(pair);
  play(pair, {{4}}, 6s);
  pair.ends[0].fibre.mbps = 20;
  play(pair, {{4}}, 3500ms);
  const auto delivered = [&] {
    return static_cast<double>(pair.ends[0].links.figures(kPaddedPort)->gauges(LinkGauge::kDeliveredBytes));
  };
  const double before = delivered();
  play(pair, {{4}}, 1s);
  EXPECT_NEAR((delivered() - before) * 8e-6, kPaddingMbps, 1);
}

// A known issue. Each time that the padding fills the uplink, the other link slows down for a trial.
TEST(Padding, StillCostsPacketsOnANearlyFullUplink) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_beside_padding({.delay = 80ms, .mbps = 6, .queue = 50ms}, 5, 1), 0),
                          "lost_beside_padding");
}

}  // namespace
}  // namespace plantain
