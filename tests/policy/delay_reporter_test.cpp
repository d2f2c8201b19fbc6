// Rule C5.
#include "core/policy/delay_reporter.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "core/wire/load_report.hpp"

namespace plantain {
namespace {

constexpr PortNumber kPort{1};

struct DelayReporting : testing::Test {
  // Returns the number of floods.
  int run(Duration span, const std::function<Duration()>& round_trip) {
    int floods = 0;
    const auto read = [&](PortNumber) { return round_trip(); };
    for (const Instant end = now + span; now < end; now += 100ms)
      floods += reporter.advance(router, is_wanted, read, now);
    return floods;
  }
  int run(Duration span, Duration round_trip) {
    return run(span, [=] { return round_trip; });
  }
  Duration told() const { return reporter.report().links.at(0).units * kDelayUnit; }

  RouterSettings router{.ports = {{kPort}}};
  bool is_wanted = true;
  DelayReporter reporter;
  Instant now{1h};
};

TEST_F(DelayReporting, ReadsAndFloodsNothingUnlessSomeRouterAsks) {
  is_wanted = false;
  router.classes = {{{46}, PathChoice::kShortest}};
  int readings = 0;
  EXPECT_EQ(run(1min, [&] { return ++readings * 1ms; }), 0);
  EXPECT_EQ(readings, 0);

  router.classes = {{{46}, PathChoice::kFastest}};
  EXPECT_EQ(run(1min, 20ms), 2);
  EXPECT_EQ(reporter.report(), (DelayReport{true, {{kPort, 200}}}));

  router.mode = Mode::kLegacy;
  EXPECT_EQ(run(1min, 20ms), 1);
  EXPECT_EQ(reporter.report(), DelayReport{});
}

TEST_F(DelayReporting, AnHourOfJitterIsNoNews) {
  std::mt19937 random(1);
  for (const Duration jitter : {1ms, 5ms, 20ms, 200ms}) {
    reporter = {};
    const auto jittery = [&] { return 20ms + jitter * static_cast<int>(random() % 1000) / 1000; };
    EXPECT_EQ(run(1h, jittery), 1) << jitter / 1ms;
  }
}

TEST_F(DelayReporting, APassingQueueOrAnOutageIsNoNews) {
  ASSERT_EQ(run(3s, 20ms), 1);
  for (int round = 0; round < 50; ++round) EXPECT_EQ(run(1900ms, 150ms) + run(300ms, 20ms), 0);
  EXPECT_EQ(run(1min, 0ms), 0);
  EXPECT_EQ(told(), 20ms);
}

TEST_F(DelayReporting, ALastingChangeIsToldOnceWithinFiveSeconds) {
  ASSERT_EQ(run(3s, 20ms), 1);
  for (const Duration round_trip : {24ms, 600ms, 5ms, 3ms}) {
    EXPECT_EQ(run(4300ms, round_trip), 1);
    EXPECT_EQ(told(), round_trip);
  }
}

TEST_F(DelayReporting, ARouterWithSlowBeatsTellsItsDelaysToo) {
  for (int beat = 0; beat < 10; ++beat, now += 400ms) run(100ms, 20ms);
  EXPECT_EQ(told(), 20ms);
}

TEST(DelayReport, SurvivesEncodingAndNeverOverfillsItsPart) {
  DelayReport report{true};
  LoadReport loads;
  for (std::uint8_t port = 1; port != 0; ++port) report.links.push_back({PortNumber{port}, port});
  for (const LinkDelay& link : report.links) {
    AdvertContent content = encode_load_report(loads);
    add_delay_report(content, report);
    const Advert advert({RouterId{1}, kLoadPart}, {}, content);
    EXPECT_LE(advert.bytes().size(), kMaxAdvertSize);
    const DelayReport heard = decode_delay_report(Advert::decode(advert.bytes()).value().content());
    EXPECT_TRUE(heard.asks);
    EXPECT_TRUE(loads.size() > 64 || heard == report) << loads.size();
    loads.push_back({.port = link.port, .rate = 1e6});
  }
}

}  // namespace
}  // namespace plantain
