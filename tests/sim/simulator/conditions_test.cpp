// What the simulated links do to real routers' traffic.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/link/base/link_constants.hpp"
#include "lab/sim/network.hpp"
#include "scenario/square.hpp"

namespace plantain::sim {
namespace {

struct Seen {
  std::vector<LinkUse> uses;
  Duration longest_transit{};

  // Of the first link from a to b.
  double fullness(Duration from, Duration to) const {
    double busy_us = 0;
    for (const LinkUse& use : uses) busy_us += use.from >= from && use.to <= to ? use.busy_us : 0;
    return busy_us / ((to - from) / 1.0us);
  }
  std::uint64_t dropped() const {
    std::uint64_t total = 0;
    for (const LinkUse& use : uses) total += use.dropped;
    return total;
  }
};

Seen run_until(Duration end, const std::string& text) {
  const Scenario scenario = load_on_square(
      "upgraded = 0\ntraffic = { flows = 100, pps = 2000, pairs = [['a', 'b']], sweep_pps = 0 }\n" + text);
  Network network(scenario, {}, nullptr);
  const Instant zero(2s);
  network.run_until(zero);
  network.start_traffic();
  for (const Event& event : scenario.events) {
    if (event.at > end) break;
    network.run_until(zero + event.at);
    network.play(event);
  }
  network.run_until(zero + end);

  Seen seen;
  for (const LogView& log : network.records().logs) {
    if (log.kind == LogKind::kLinkUse) {
      log.for_each<LinkUse>([&](const LinkUse& use) {
        if (use.link == 0 && use.side == 0) seen.uses.push_back(use);
      });
    } else if (log.kind == LogKind::kArrivals) {
      log.for_each<Arrival>([&](const Arrival& arrival) {
        seen.longest_transit = std::max<Duration>(seen.longest_transit, arrival.transit_us * 1us);
      });
    }
  }
  return seen;
}

TEST(SimulatedLinks, AnAllLegacyNetworkOffersItsFullestLinkTheLoad) {
  const Seen seen = run_until(5s, "capacity = { load = 0.6 }");
  EXPECT_NEAR(seen.fullness(1s, 5s), 0.6, 0.03);
  EXPECT_EQ(seen.dropped(), 0);
}

TEST(SimulatedLinks, AHighLoadIsReachedByShrinking) {
  const Scenario scenario = load_on_square("traffic = { flows = 1, pps = 1 }\ncapacity = { load = 1.8 }");
  NetworkState state(scenario, 9);
  EXPECT_DOUBLE_EQ(state.conditions({0}).capacity_mbps, 10);
  for (const Event& event : scenario.events) EXPECT_EQ(state.apply(event).links.size(), 5);
  EXPECT_EQ(scenario.events.back().at, 8s);
  EXPECT_DOUBLE_EQ(state.conditions({0}).capacity_mbps, 5);
}

TEST(SimulatedLinks, RoutersAreToldTheFinalCapacitiesOrNone) {
  const auto told = [](const std::string& text) {
    const Scenario scenario = load_on_square("traffic = { flows = 1, pps = 1 }\n" + text);
    return NetworkState(scenario, 9).settings(0, address_of).ports[0].capacity_mbps;
  };
  EXPECT_DOUBLE_EQ(told("capacity = { load = 1.8 }"), 5);
  EXPECT_EQ(told("capacity = { load = 1.8, known = false }"), 0);
  EXPECT_EQ(told(""), 0);
}

TEST(SimulatedLinks, ARateLimitFillsTheQueueAndThenDrops) {
  const Seen seen =
      run_until(1200ms, "events = [{ at = 1, do = 'impair', link = ['a', 'b'], rate_mbps = 2 }]");
  EXPECT_EQ(seen.fullness(0s, 1s), 0);
  EXPECT_GT(seen.fullness(1s, 1100ms), 0.95);
  EXPECT_GT(seen.dropped(), 0);
  EXPECT_GT(seen.longest_transit, 20ms);
}

double longest_transit_ms(int stall_ms, const std::string& target, const std::string& more = "",
                          double at = 1) {
  const std::string stall = "{ at = " + std::to_string(at) +
                            ", do = 'stall', ms = " + std::to_string(stall_ms) + ", " + target + " }";
  return run_until(2s, "events = [" + stall + "]\n" + more).longest_transit / 1.0ms;
}

// A stall is noticed when an acknowledgement is missed, so it matters when between two it begins.
constexpr std::array kMoments{1.0, 1.001, 1.002, 1.003};

double at_best_moment_ms(int stall_ms, const std::string& target, const std::string& more = "") {
  std::vector<double> times;
  times.reserve(kMoments.size());
  for (const double at : kMoments) times.push_back(longest_transit_ms(stall_ms, target, more, at));
  const auto [best, worst] = std::ranges::minmax(times);
  EXPECT_LT(worst - best, kAcknowledgementDelay / 1.0ms);
  return best;
}

TEST(SimulatedLinks, AStallStillHoldsTrafficForOverTenMillisecondsAtItsWorstMoment) {
  double worst = 0;
  for (const double at : kMoments)
    worst = std::max(worst, longest_transit_ms(25, "link = ['a', 'b']", "", at));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst, 10), "worst");
}

TEST(SimulatedLinks, AStallDelaysTrafficByItsLength) {
  EXPECT_LT(run_until(2s, "").longest_transit, 3ms);
  const std::string link = "link = ['a', 'b']";
  for (const std::string router : {"router = 'a'", "router = 'b'"}) {
    EXPECT_NEAR(longest_transit_ms(15, router), 16, 2) << router;
    EXPECT_NEAR(longest_transit_ms(25, router), 26, 2) << router;
  }
  // At the default timers, traffic leaves a link at its first stall (rule L11).
  EXPECT_LT(at_best_moment_ms(25, link), 10);
  // With timers that outlast the stall, it waits.
  const std::string patient = "timers = { suspect_ms = 40 }";
  EXPECT_NEAR(longest_transit_ms(15, link, patient), 16, 2);
  EXPECT_NEAR(longest_transit_ms(25, link, patient), 26, 2);
  // Otherwise it waits for them, and then goes round the ring.
  EXPECT_NEAR(at_best_moment_ms(60, link, patient), 42, 2);
}

}  // namespace
}  // namespace plantain::sim
