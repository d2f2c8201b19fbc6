// A router finds its large flows' sizes from few samples, however much it carries.
#include "core/balance/flow_census.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

constexpr double kWireSize = 1064;

struct SampledTraffic {
  // Flow 1 has a fifth of the packets and flow 2 a twentieth, in strict turns. No other flow recurs.
  void run(int counts, unsigned packets_each, bool has_first_flow = true) {
    for (int count = 0; count < counts; ++count) {
      for (unsigned packet = 0; packet < packets_each; ++packet) {
        const std::uint64_t flow = packet % 5 == 0 && has_first_flow ? 1 : packet % 20 == 1 ? 2 : random();
        if (--countdown == 0) countdown = sampler.add({flow, 1000, RouterId{7}});
      }
      FlowSampler::Batch batch = sampler.take(1024);
      most_samples = std::max(most_samples, batch.samples.size());
      census.count(std::move(batch), 100ms);
    }
  }

  FlowSampler sampler;
  FlowCensus census;
  unsigned countdown = 1;
  std::size_t most_samples = 0;
  std::mt19937_64 random{1};
};

TEST(FlowCensus, FindsTheLargeFlowsAndTheirSizesAtAnyRate) {
  for (const unsigned packets : {200, 10'000, 1'000'000}) {
    SampledTraffic traffic;
    traffic.run(15, packets);
    const std::vector<SizedFlow> flows = traffic.census.largest();
    ASSERT_EQ(flows.size(), 2) << packets;
    EXPECT_NEAR(flows[0].size / (10 * packets * kWireSize), 0.2, 0.015);
    EXPECT_NEAR(flows[1].size / (10 * packets * kWireSize), 0.05, 0.007);
    EXPECT_LE(traffic.most_samples, 2048);
  }
}

TEST(FlowCensus, AFlowThatEndsIsGoneWithinHalfASecond) {
  SampledTraffic traffic;
  traffic.run(30, 1000);
  traffic.run(5, 1000, false);
  EXPECT_EQ(traffic.census.largest().at(0).key.hash, 2);
}

}  // namespace
}  // namespace plantain
