#include "lab/check/mixtures.hpp"

#include <gtest/gtest.h>

#include <set>

#include "lab/emulation/random.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

std::set<PortNumber> ports_in_any_mixture(const Topology& topology, CostRanges costs,
                                          RouterIndex destination) {
  // A cost between a link's two matters only where it makes a bundle.
  std::set<std::uint64_t> own_costs;
  for (const LinkIndex link : topology.links_of(0))
    own_costs.insert({costs[link][0].lowest, costs[link][0].highest});
  for (const LinkIndex link : topology.links_of(0)) {
    const CostRange range = costs[link][0];
    if (range.lowest == range.highest) continue;
    std::set<PortNumber> ports;
    for (const std::uint64_t cost : own_costs) {
      costs[link][0] = {cost, cost};
      if (range.lowest <= cost && cost <= range.highest)
        ports.merge(ports_in_any_mixture(topology, costs, destination));
    }
    return ports;
  }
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
  const std::optional<LinkIndex> named =
      topology.link_at(0, default_ports(topology, costs, &CostRange::lowest, destination)[0]);
  std::set<PortNumber> members;
  for (const LinkIndex link : topology.links_of(0)) {
    if (named && topology.links()[link].b == topology.links()[*named].b &&
        costs[link][0].lowest == costs[*named][0].lowest)
      members.insert(topology.links()[link].port_a);
  }
  return members;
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

// Costs differ widely, most links of the destination may be down, and no two networks are alike.
TEST(Mixtures, TheSearchIsExactOnDrawnNetworksWhoseDestinationMayBeCutOff) {
  constexpr RouterIndex kRouters = 8;
  std::array<int, 2> answers{};
  for (std::uint64_t seed = 1; seed <= 3000; ++seed) {
    Random random(seed);
    Topology topology;
    for (RouterIndex router = 0; router < kRouters; ++router)
      topology.add_router({.name = std::to_string(router)});
    CostRanges costs;
    for (int doubts_left = 6; costs.size() < 15;) {
      const RouterIndex a = random.below(kRouters - 1);
      const RouterIndex b = a + 1 + random.below(std::min<RouterIndex>(3, kRouters - 1 - a));
      topology.add_link({.a = a, .b = b});
      auto& sides = costs.emplace_back();
      for (CostRange& range : sides) range.include(1 + random.below(20));
      const bool is_last_link = b == kRouters - 1;
      if (random.chance(is_last_link ? 0.9 : 0.3) && --doubts_left >= 0)
        sides[0].include(is_last_link || random.chance(0.6) ? kFar : 1 + random.below(40));
    }
    const std::set<PortNumber> ports = ports_in_any_mixture(topology, costs, kRouters - 1);
    for (const LinkIndex link : topology.links_of(0)) {
      const bool found =
          begins_a_default_route(topology, costs, {link, 0}, kRouters - 1, CheckOptions{}.max_mixtures)
              .value();
      EXPECT_EQ(found, ports.contains(topology.links()[link].port_a)) << "seed " << seed << ", link " << link;
      ++answers.at(found ? 1 : 0);
    }
  }
  EXPECT_GT(std::ranges::min(answers), 2000);
}

// The search comes to e by d first, for 5. Only the way by c, for 3, makes a's hop to b the shorter.
TEST(Mixtures, ALinkThatMayBeDownCanShortenTheWayToARouterThatWasReachedWithoutIt) {
  const Topology topology = topology_of("ab bc bd de ce ef af fg");
  CostRanges costs;
  for (const CostRange range :
       {CostRange{1, 1}, {1, 1}, {2, 2}, {2, 2}, {1, kFar}, {3, 3}, {7, 7}, {1, kFar}})
    costs.push_back({range, range});
  EXPECT_EQ(begins_a_default_route(topology, costs, {0, 0}, 6, 100), true);
  costs[4][0].lowest = 3;
  EXPECT_EQ(begins_a_default_route(topology, costs, {0, 0}, 6, 100), false);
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

// As after a burst of false alarms. Depth first, a wrong turn near the source takes all the tries.
TEST(Mixtures, AWrongFirstTurnIsGivenUpThoughMostOfABackbonesLinksAreInDoubt) {
  const Topology topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json");
  Random random(681);
  CostRanges costs;
  for (const TopologyLink& link : topology.links()) {
    const bool is_in_doubt = random.chance(0.6);
    costs.push_back({CostRange{link.cost_ab, is_in_doubt ? kFar : link.cost_ab},
                     CostRange{link.cost_ba, is_in_doubt ? kFar : link.cost_ba}});
  }
  const RouterIndex destination = random.below(topology.routers().size());
  const RouterIndex source = random.below(topology.routers().size());
  for (const LinkIndex link : topology.links_of(source)) {
    const LinkEnd hop = end_at(topology, link, source);
    EXPECT_TRUE(begins_a_default_route(topology, costs, hop, destination, 2000).has_value()) << link;
  }
}

// Real routers sent packets by these ways, 0.9 s after p52-c1 had crashed and 0.3 s after the cut.
TEST(Mixtures, RoutersMayTryEachLinkOfADestinationThatHasJustCrashed) {
  const Topology topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json");
  const RouterIndex crashed = topology.router_named("p52-c1");
  const auto link_between = [&](const char* from, const char* to) {
    const RouterIndex near = topology.router_named(from);
    const auto leads_there = [&](LinkIndex link) {
      return topology.links()[link].other(near) == topology.router_named(to);
    };
    return end_at(topology, *std::ranges::find_if(topology.links_of(near), leads_there), near);
  };
  CostRanges costs;
  for (const TopologyLink& link : topology.links()) {
    const bool has_failed =
        link.a == crashed || link.b == crashed || costs.size() == link_between("p49-c2", "p16-c1").link;
    costs.push_back({CostRange{link.cost_ab, has_failed ? kFar : link.cost_ab},
                     CostRange{link.cost_ba, has_failed ? kFar : link.cost_ba}});
  }
  const auto allows = [&](const char* from, const char* to) {
    return begins_a_default_route(topology, costs, link_between(from, to), crashed,
                                  CheckOptions{}.max_mixtures);
  };
  for (const auto& way :
       {std::vector{"p52-c2", "p59-c2", "p59-c1", "p21-c1", "p27-c1", "p27-c2", "p47-c2", "p55-c1", "p01-c1"},
        std::vector{"p21-c1", "p21-c2", "p49-c1", "p13-c1", "p16-c1"}}) {
    for (std::size_t hop = 1; hop < way.size(); ++hop)
      EXPECT_EQ(allows(way[hop - 1], way[hop]), true) << way[hop - 1] << " to " << way[hop];
  }
  EXPECT_EQ(allows("p59-c1", "p14-c1"), false);
}

}  // namespace
}  // namespace plantain
