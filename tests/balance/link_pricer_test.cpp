#include "core/balance/link_pricer.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <random>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// A link of 40 Mbit/s whose sources answer a price one interval late.
class PricedLink {
 public:
  using Load = std::function<double(double price)>;

  // Returns how often the price changed.
  int run(Duration time, const Load& load_at) {
    int changes = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      load = load_at(std::exchange(heard_, price()));
      const double room = reading_.rate * (LinkPricer::kInterval / 1.0s);
      reading_.offered_bytes += load * room + noise_(random_) * std::sqrt(900 * load * room);
      reading_.refused_bytes += refuses ? std::max(load - 1, 0.0) * room : 0;
      changes += pricer_.note(reading_, now_ += LinkPricer::kInterval) ? 1 : 0;
    }
    return changes;
  }
  int run(Duration time, double fixed_load) {
    return run(time, [=](double /*price*/) { return fixed_load; });
  }
  double price() const { return pricer_.price_for({}).price(); }

  double load = 0;
  bool refuses = true;

 private:
  LinkPricer pricer_;
  LinkReading reading_{.rate = 5e6};
  Instant now_{};
  double heard_ = 0;
  std::mt19937 random_{1};
  std::normal_distribution<double> noise_;
};

TEST(LinkPricer, ALinkThatIsNotNearFullHasNoPrice) { EXPECT_EQ(PricedLink().run(600s, 0.75), 0); }

TEST(LinkPricer, TheBurstAfterAStallIsNoLoad) {
  PricedLink link;
  for (int stall = 0; stall < 20; ++stall) {
    EXPECT_EQ(link.run(2s, 0.7) + link.run(200ms, 0.0) + link.run(100ms, 2.1), 0);
  }
}

TEST(LinkPricer, AnExcessIsShedWithinTwoSecondsHoweverLoadAnswersAndThenNothingMoves) {
  for (const double fixed : {0.0, 0.4, 0.75}) {
    for (const double links_in_series : {0.5, 1.0, 3.0}) {
      SCOPED_TRACE(::testing::Message() << fixed << " cannot move, " << links_in_series << " in series");
      const auto load_at = [&](double price) {
        return fixed + (1.6 - fixed) * std::exp(-links_in_series * price);
      };
      PricedLink link;
      link.run(1800ms, load_at);
      EXPECT_LT(link.load, 0.98);
      link.run(15s, load_at);
      EXPECT_LE(link.run(60s, load_at), 3);
      EXPECT_NEAR(link.load, load_aimed_at(link.price()), 0.04);
    }
  }
}

TEST(LinkPricer, ASecondSurgeOfSmallFlowsLeavesNoPriceBehind) {
  const auto surge = [](double price) { return 0.3 + 2.5 * std::exp(-price / 2); };
  for (const Duration pause : {3s, 4s, 5s, 6s, 7s, 8s}) {
    PricedLink link;
    link.run(10s, surge);
    link.run(pause, 0.0);
    link.run(10s, surge);
    link.run(30s, 0.0);
    EXPECT_EQ(link.price(), 0);
  }
}

TEST(LinkPricer, WhereNothingCanMoveThePriceComesToRestAndGoesWithTheLoad) {
  PricedLink link;
  link.run(10s, 1.5);
  EXPECT_EQ(link.price(), kHighestPrice);
  EXPECT_EQ(link.run(60s, 1.5), 0);
  link.run(4s, 0.6);
  EXPECT_LE(link.price(), kPriceWhenFull) << "pairs must have their quarters back within 5 s";
  link.run(15s, 0.6);
  EXPECT_EQ(link.price(), 0);
}

TEST(LinkPricer, OnlyALinkThatRefusesPacketsCountsAsFull) {
  PricedLink link;
  link.refuses = false;
  link.run(30s, 1.5);
  EXPECT_EQ(link.price(), kPriceWhenFull);
}

TEST(LinkPricer, AFlowThatNeitherFitsNorLeavesEnoughIsTriedEverLessOften) {
  int returns = 0;
  bool was_here = true;
  const auto load_at = [&](double price) {
    const bool is_here = price < 0.5;
    returns += is_here && !was_here ? 1 : 0;
    was_here = is_here;
    return is_here ? 1.1 : 0.5;
  };
  PricedLink link;
  link.run(120s, load_at);
  returns = 0;
  link.run(300s, load_at);
  EXPECT_LE(returns, 11);
}

}  // namespace
}  // namespace plantain
