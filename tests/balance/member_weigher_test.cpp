#include "core/balance/member_weigher.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// Two members that share a fluid by their weights, and refuse what they cannot carry.
struct FluidBundle : testing::Test {
  static constexpr std::array kPorts{PortNumber{1}, PortNumber{2}};

  // Returns the share that is lost.
  double offer(double rate, Duration time) {
    double lost = 0;
    for (const Instant end = now + time; now < end; now += 100ms) {
      for (std::size_t member = 0; member < 2; ++member) {
        const double offered = rate * (member == 0 ? first_share() : 1 - first_share()) / 10;
        const double refused = std::max(offered - rates.at(member) / 10, 0.0);
        readings.at(member).delivered_bytes += offered - refused;
        readings.at(member).refused_bytes += refused;
        lost += refused;
      }
      weigher.review(
          kPorts, [&](PortNumber port) { return readings.at(raw(port) - 1); }, now);
    }
    return lost / rate / static_cast<double>(time / 1.0s);
  }

  double first_share() const {
    MemberWeights weights;
    weigher.add_weights(
        kPorts, [&](PortNumber port) { return readings.at(raw(port) - 1).stated_rate; }, weights);
    return 1 / (1 + weight_of(kPorts[1], weights) / weight_of(kPorts[0], weights));
  }

  MemberWeigher weigher;
  std::array<double, 2> rates{1e6, 10e6};
  std::array<LinkReading, 2> readings;
  Instant now{1h};
};

TEST_F(FluidBundle, SharesFollowStatedRatesOnlyIfAllAreStated) {
  readings[0].stated_rate = 1e6;
  offer(1e6, 5s);
  EXPECT_EQ(first_share(), 0.5);
  readings[1].stated_rate = 9e6;
  EXPECT_NEAR(first_share(), 0.1, 0.005);
}

TEST_F(FluidBundle, AnOverloadLeavesSharesByTheRates) {
  offer(15e6, 5s);
  EXPECT_NEAR(first_share(), 1.0 / 11, 0.02);
  EXPECT_LT(offer(9.5e6, 5s), 0.001);
}

TEST_F(FluidBundle, AThinMemberLosesNextToNothingWhileItsWeightIsTriedAgain) {
  offer(4e6, 2s);
  EXPECT_LT(offer(4e6, 1h), 1e-5);
}

TEST_F(FluidBundle, SharesAreEvenAgainAQuarterOfAnHourAfterAMend) {
  offer(9e6, 5s);
  rates[0] = rates[1];
  offer(9e6, 15min);
  EXPECT_EQ(first_share(), 0.5);
}

}  // namespace
}  // namespace plantain
