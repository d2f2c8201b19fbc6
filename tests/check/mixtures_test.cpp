#include "lab/check/mixtures.hpp"

#include <gtest/gtest.h>

#include <set>

#include "lab/emulation/random.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

std::set<PortNumber> ports_in_any_mixture(const Topology& topology, CostRanges costs,
                                          RouterIndex destination) {
  for (auto& sides : costs) {
    for (CostRange& range : sides) {
      if (range.lowest == range.highest) continue;
      std::set<PortNumber> ports;
      for (const std::uint64_t cost : {std::uint64_t{range.lowest}, std::uint64_t{range.highest}}) {
        range = {cost, cost};
        ports.merge(ports_in_any_mixture(topology, costs, destination));
      }
      return ports;
    }
  }
  return {default_ports(topology, costs, &CostRange::lowest, destination)[0]};
}

TEST(Mixtures, TheSearchFindsExactlyThePortsThatTryingEachDoes) {
  const Topology topology = topology_of("ab ac ad ab bc be cd ce cf df ef eg fg");
  constexpr RouterIndex kDestination = 6;
  std::array<int, 2> answers{};
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    Random random(seed);
    CostRanges costs(topology.links().size());
    for (auto& sides : costs) {
      for (CostRange& range : sides) range.include(random.chance(0.1) ? kFar : 1 + random.below(3));
    }
    for (int changes = 0; changes < 7; ++changes)
      costs[random.below(costs.size())][0].include(random.chance(0.3) ? kFar : 1 + random.below(8));
    const std::set<PortNumber> ports = ports_in_any_mixture(topology, costs, kDestination);
    for (const LinkIndex link : topology.links_of(0)) {
      const bool found =
          begins_a_default_route(topology, costs, {link, 0}, kDestination, CheckOptions{}.max_mixtures)
              .value();
      EXPECT_EQ(found, ports.contains(topology.links()[link].port_a)) << "seed " << seed << ", link " << link;
      ++answers.at(found ? 1 : 0);
    }
  }
  EXPECT_GT(std::ranges::min(answers), 400);
}

// As just after a start, when any link may have seemed down.
TEST(Mixtures, AFewTriesSettleEachHopOnALadderOfUncertainLinks) {
  const Topology topology = topology_of(
      "ab bc cd de ef fg gh hi ij jk kl lm no op pq qr rs st tu uv vw wx xy yz "
      "an bo cp dq er fs gt hu iv jw kx ly mz");
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    CostRanges costs(topology.links().size());
    for (auto& sides : costs) sides.fill({1 + random.below(20), kFar});
    const RouterIndex source = random.below(13);
    const RouterIndex destination = 13 + random.below(13);
    for (const LinkIndex link : topology.links_of(source)) {
      const LinkEnd hop = end_at(topology, link, source);
      EXPECT_EQ(begins_a_default_route(topology, costs, hop, destination, 30), true) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace plantain
