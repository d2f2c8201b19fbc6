// scenarios/overload-small.toml with a hub that has little CPU to spare. Only virtual time can say how
// little.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/load/load_story.hpp"

namespace plantain::sim {
namespace {

constexpr RouterIndex kSources = 16;
constexpr RouterIndex kSinks = 4;
constexpr double kOrdinaryMbps = 3;
constexpr double kOrdinaryWireMbps = kSources * kOrdinaryMbps * kWireFactor;
// The real hub's overflows once 400 ms of the ordinary traffic wait in it.
constexpr auto kSocketBytes = static_cast<std::size_t>(0.4 * kOrdinaryWireMbps * 1e6 / 8);

// `room` is what the hub can read, as a multiple of the ordinary traffic.
LoadStory overloaded_hub(double room) {
  LoadStory story;
  story.modes.assign(1 + kSources + kSinks, Mode::kMultipath);
  for (RouterIndex spoke = 1; spoke <= kSources + kSinks; ++spoke)
    story.links.push_back({spoke, 0, 10'000, false, 10, 100us});
  for (RouterIndex source = 0; source < kSources; ++source)
    story.demands.push_back({1 + source, {1 + kSources + source % kSinks}});
  story.steps.push_back({0s, LoadStory::Starve{0, room * kOrdinaryWireMbps, 96ms, kSocketBytes}});
  for (const auto& [at, factor] : {std::pair(0s, 1), {3s, 50}, {7s, 1}}) {
    for (std::size_t demand = 0; demand < kSources; ++demand)
      story.steps.push_back({at, LoadStory::Offer{demand, factor * kOrdinaryMbps}});
  }
  return story;
}

double delivered_share(const std::vector<StoryRecord::Bin>& bins, Duration from, Duration to) {
  StoryRecord::Bin sum;
  for (Duration at = from; at < to; at += StoryRecord::kBin) {
    sum.sent += bins.at(at / StoryRecord::kBin).sent;
    sum.delivered += bins.at(at / StoryRecord::kBin).delivered;
  }
  return sum.delivered / sum.sent;
}

TEST(SlowHub, RecoversFromAnOverloadButStillHasALinkWithdrawn) {
  const StoryRecord record = record_of(overloaded_hub(1.5), 5s);
  ASSERT_EQ(record.demands.size(), kSources);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(record.has_lost_a_link), "has_lost_a_link");
  double recovered = 1;
  for (const std::vector<StoryRecord::Bin>& bins : record.demands) {
    EXPECT_GE(delivered_share(bins, 2s, 2700ms), 0.999);
    EXPECT_LT(delivered_share(bins, 4s, 7s), 0.5);
    recovered = std::min(recovered, delivered_share(bins, 9s, 11s));
  }
  EXPECT_GE(recovered, 0.999);
}

}  // namespace
}  // namespace plantain::sim
