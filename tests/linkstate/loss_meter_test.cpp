#include "core/linkstate/loss_meter.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

// One direction of a link, on the beat channel or the data channel.
class Loss : public testing::TestWithParam<Channel> {
 protected:
  void arrive(std::uint64_t counter) {
    late_ += counter < window_.highest();
    window_.accept(counter);
  }

  std::uint64_t sample() {
    if (GetParam() == Channel::kBeat) return meter_.sample(window_, {});
    return meter_.sample({}, {1, window_.highest(), window_.accepted(), late_});
  }

  // 48 datagrams a beat. A fifth are held for up to three beats, and the given share never comes.
  std::uint64_t lost_while_reordering(int beats, double loss) {
    std::uint64_t lost = 0;
    for (const int end = beat_ + beats; beat_ < end; ++beat_) {
      for (int i = 0; i < 48; ++i) {
        ++sent_;
        if (std::bernoulli_distribution(loss)(random_)) continue;
        under_way_.emplace(beat_ + (random_() % 5 == 0 ? 1 + random_() % 3 : 0), sent_);
      }
      while (!under_way_.empty() && under_way_.begin()->first <= beat_) {
        arrive(under_way_.extract(under_way_.begin()).mapped());
      }
      lost += sample();
    }
    return lost;
  }

  std::uint64_t sent_ = 0;

 private:
  LossMeter meter_;
  ReplayWindow window_;
  std::uint64_t late_ = 0;
  std::mt19937 random_{1};
  int beat_ = 0;
  std::multimap<int, std::uint64_t> under_way_;
};

TEST_P(Loss, LateDatagramsThatWereCountedAsLostHideNoLaterLoss) {
  const auto lost_after_beats_missing = [&](std::uint64_t missing) {
    sent_ += missing;
    std::uint64_t lost = 0;
    for (int beat = 0; beat < 5; ++beat) {
      for (int i = 0; i < 48; ++i) arrive(++sent_);
      lost += sample();
    }
    return lost;
  };
  EXPECT_EQ(lost_after_beats_missing(20), 20);
  for (std::uint64_t counter = 1; counter <= 20; ++counter) arrive(counter);
  EXPECT_EQ(lost_after_beats_missing(0), 0);
  EXPECT_EQ(lost_after_beats_missing(1), 1);
}

TEST_P(Loss, ReorderingThatNeverStopsIsNoLoss) { EXPECT_EQ(lost_while_reordering(5000, 0), 0); }

TEST_P(Loss, LossShowsThroughReordering) {
  lost_while_reordering(1000, 0);
  EXPECT_GE(lost_while_reordering(100, 0.01), GetParam() == Channel::kBeat ? 30 : 10);
}

INSTANTIATE_TEST_SUITE_P(, Loss, testing::Values(Channel::kBeat, Channel::kData),
                         [](const auto& test) { return test.param == Channel::kBeat ? "Beats" : "Data"; });

}  // namespace
}  // namespace plantain
