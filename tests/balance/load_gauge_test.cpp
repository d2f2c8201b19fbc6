// What links flood of their rates and loads.
#include <gtest/gtest.h>

#include <random>

#include "core/balance/load_reporter.hpp"

namespace plantain {
namespace {

constexpr double kRate = 2.5e6;

// One link, whose packets arrive at random.
struct GaugedLink {
  // Returns how many reports it made.
  int run(Duration time, double share) {
    int reports = 0;
    for (const Instant end = now + time; now < end;) {
      const double bytes = 1000.0 * std::poisson_distribution<int>(share * kRate / 10 / 1000)(random);
      reading.offered_bytes += bytes;
      if (share > 1) reading.refused_bytes += (share - 1) * kRate / 10;
      const auto read = [this](const PortSettings&) { return std::optional(reading); };
      reports += reporter.advance(router, graph, read, now += LinkPricer::kInterval) ? 1 : 0;
    }
    return reports;
  }
  LinkPrice told() const { return decode_load_report(encode_load_report(reporter.report())).at(0); }

  RouterSettings router{.ports = {{.number = PortNumber{1}}}};
  Graph graph{std::make_shared<GraphShape>(std::vector<RouterId>{}, std::span<const Link>{})};
  LinkReading reading{.rate = kRate, .stated_rate = kRate};
  LoadReporter reporter;
  Instant now{};
  std::mt19937_64 random{1};
};

TEST(LoadGauge, AQuietLinkTellsItsRateOnceAndNeedsNoWakeUp) {
  GaugedLink link;
  EXPECT_EQ(link.run(600s, 0.15), 1);
  EXPECT_NEAR(link.told().rate, kRate, kRate / 1000);
  EXPECT_EQ(link.reporter.next_wake(), kNever);
}

TEST(LoadGauge, ALargeChangeIsToldAtOnceAndASteadyLoadHardlyEver) {
  GaugedLink link;
  link.run(1s, 0.01);
  link.run(200ms, 0.6);
  EXPECT_NEAR(link.told().fullness_percent, 60, 15);
  EXPECT_LE(link.run(600s, 0.6), 3);
  EXPECT_LE(link.told().sure_room(), 0.4 * kRate);
  link.run(200ms, 0.01);
  EXPECT_LT(link.told().fullness_percent, 10);
}

TEST(LoadGauge, ASwingingLoadCostsFewReports) {
  GaugedLink link;
  int reports = 0;
  for (int swing = 0; swing < 600; ++swing) reports += link.run(500ms, 0.7) + link.run(500ms, 0.01);
  EXPECT_LT(reports, 170);
}

TEST(LoadGauge, ALearntRateIsToldOnlyFromItsFirstPriceUntilLongAfterItIsForgotten) {
  GaugedLink link;
  link.reading.stated_rate = 0;
  EXPECT_EQ(link.run(10s, 0.5), 0);
  link.run(2s, 1.3);
  EXPECT_TRUE(link.told().is_full);
  link.reading.rate = 0;
  link.run(30s, 0.01);
  EXPECT_EQ(link.told().steps, 0);
  EXPECT_NEAR(link.told().sure_room(), 0.75 * kRate, 0.1 * kRate);
  link.run(40s, 0.01);
  EXPECT_TRUE(link.reporter.report().empty());
}

TEST(LoadGauge, AProbeThatPassesWithdrawsALearntRate) {
  GaugedLink link;
  link.reading.stated_rate = 0;
  link.run(2s, 1.3);
  link.reading.rate = 0;
  link.run(30s, 0.01);
  ++link.reading.probes_passed;
  link.run(100ms, 0.01);
  EXPECT_TRUE(link.reporter.report().empty());
}

TEST(LoadGauge, ARateThatIsNoLongerStatedIsNoLongerTold) {
  GaugedLink link;
  link.run(1s, 0.01);
  link.reading.stated_rate = 4 * kRate;  // The old rate now counts as learnt.
  link.run(100ms, 0.01);
  EXPECT_NEAR(link.told().rate, 4 * kRate, kRate / 100);
  link.reading.stated_rate = link.reading.rate = 0;
  link.run(100ms, 0.01);
  EXPECT_TRUE(link.reporter.report().empty());
}

TEST(LoadReporter, AMendedLinkKeepsItsPriceWhileRoutesComeBack) {
  GaugedLink link;
  link.run(500ms, 1.3);
  link.reading.is_lossy = true;
  link.run(3s, 0.01);
  const std::uint16_t kept = link.told().steps;
  ASSERT_GT(kept, 0);
  link.reading.is_lossy = false;
  link.reporter.note_new_ways(link.now);
  link.run(500ms, 0.01);
  EXPECT_EQ(link.told().steps, kept);
}

TEST(LoadReport, EveryPortsPriceFitsTheAdvertisementBesideTheFullestLinksRates) {
  LoadReport report;
  for (int port = 1; port <= 200; ++port)
    report.push_back({PortNumber(port), std::uint8_t(port), 7, 1 << 30, true});
  const Advert advert({RouterId{1}, kLoadPart}, {}, encode_load_report(report));
  const LoadReport heard = decode_load_report(Advert::decode(advert.bytes()).value().content());
  EXPECT_EQ(std::ranges::count(heard, 7, &LinkPrice::steps), 200);
  EXPECT_EQ(heard.back(), report.back());
  EXPECT_EQ(heard.front().rate, 0);
}

}  // namespace
}  // namespace plantain
