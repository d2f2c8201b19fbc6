#include "tools/topology/topology.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "support/refusal.hpp"
#include "tools/topology/forest.hpp"
#include "tools/topology/meshes.hpp"
#include "tools/topology/summary.hpp"

namespace plantain {
namespace {

using testing::HasSubstr;

Topology with_routers(std::size_t count) {
  Topology topology;
  for (std::size_t i = 0; i < count; ++i) topology.add_router({"r" + std::to_string(i)});
  return topology;
}

Topology chain_with_a_double_link() {
  Topology topology = with_routers(3);
  topology.add_link({1, 2, 5, 6});
  topology.add_link({0, 1});
  topology.add_link({2, 1});
  return topology;
}

TEST(Topology, PortsAreNumberedInFileOrderAtEachRouter) {
  const Topology topology = chain_with_a_double_link();
  EXPECT_EQ(topology.links()[2].port_at(1), PortNumber{3});
  EXPECT_EQ(topology.links()[2].port_at(2), PortNumber{2});
  EXPECT_EQ(topology.link_at(1, PortNumber{2}), 1);
  EXPECT_EQ(topology.link_at(1, PortNumber{4}), std::nullopt);
}

TEST(Topology, ALinkIsNamedByItsEndsInEitherOrderAndItsOrdinal) {
  const Topology topology = chain_with_a_double_link();
  EXPECT_EQ(topology.link_named("r2", "r1"), 0);
  EXPECT_EQ(topology.link_named("r1", "r2", 1), 2);
  EXPECT_EQ(topology.ordinal_of(2), 1);
  EXPECT_THAT(refusal_of([&] { topology.link_named("r1", "r2", 2); }), HasSubstr("numbered from 0 to 1"));
  EXPECT_EQ(refusal_of([&] { topology.link_named("r0", "r2"); }), R"(no link joins "r0" and "r2")");
}

TEST(Topology, TheGraphHasEachDirectionsCost) {
  const Graph graph = to_graph(chain_with_a_double_link());
  EXPECT_EQ(graph.costs[graph.shape->edge_at({router_id(1), PortNumber{1}})], 5);
  EXPECT_EQ(graph.costs[graph.shape->edge_at({router_id(2), PortNumber{1}})], 6);
}

TEST(Topology, TheLimitsAreReachedAndThenEnforced) {
  Topology topology = with_routers(65'535);
  EXPECT_EQ(refusal_of([&] { topology.add_router({"one more"}); }), "more than 65535 routers");
  for (RouterIndex spoke = 1; spoke <= 255; ++spoke) topology.add_link({0, spoke});
  EXPECT_EQ(refusal_of([&] { topology.add_link({300, 0}); }), R"(router "r0" has more than 255 links)");
  EXPECT_TRUE(topology.links_of(300).empty());
}

constexpr std::size_t kFar = 1000;

// Floyd and Warshall's algorithm.
std::vector<std::vector<std::size_t>> hops_without(const Topology& topology,
                                                   std::optional<LinkIndex> removed) {
  const std::size_t count = topology.routers().size();
  std::vector hops(count, std::vector(count, kFar));
  for (std::size_t i = 0; i < count; ++i) hops[i][i] = 0;
  for (LinkIndex i = 0; i < topology.links().size(); ++i) {
    const TopologyLink& link = topology.links()[i];
    if (i != removed) hops[link.a][link.b] = hops[link.b][link.a] = 1;
  }
  for (std::size_t via = 0; via < count; ++via) {
    for (auto& row : hops) {
      for (std::size_t to = 0; to < count; ++to) row[to] = std::min(row[to], row[via] + hops[via][to]);
    }
  }
  return hops;
}

std::size_t diameter_by_brute_force(const Topology& topology) {
  std::size_t diameter = 0;
  for (const auto& row : hops_without(topology, std::nullopt)) {
    for (const std::size_t hops : row) diameter = std::max(diameter, hops == kFar ? 0 : hops);
  }
  return diameter;
}

TEST(TopologySummary, TheDiameterIsFoundWhereverItsEndsAreListed) {
  for (const RouterIndex count : {63, 64, 65, 128, 300}) {
    Topology line = with_routers(count);
    // Router 0 is in the middle, and the ends come last.
    for (RouterIndex i = 1; i < count; ++i) line.add_link({i, i < 3 ? 0 : i - 2});
    EXPECT_EQ(summarize(line).diameter_hops, count - 1);
  }
}

TEST(TopologySummary, LargeLaddersAndGridsAreMeasuredExactly) {
  for (const auto& [width, height] :
       {std::pair<std::size_t, std::size_t>{1, 60'000}, {2, 30'000}, {240, 250}}) {
    Topology grid = with_routers(width * height);
    for (RouterIndex i = 1; i < width * height; ++i) {
      if (i % width != 0) grid.add_link({i - 1, i});
      if (i >= width) grid.add_link({i - width, i});
    }
    const TopologySummary summary = summarize(grid);
    EXPECT_EQ(summary.diameter_hops, width + height - 2);
    EXPECT_EQ(summary.bridges, width == 1 ? height - 1 : 0);
  }
}

TEST(TopologySummary, SkippingSearchesNeverShortensTheDiameter) {
  std::mt19937 random(2);
  for (int round = 0; round < 30; ++round) {
    constexpr std::size_t kCount = 200;
    Topology topology = with_routers(kCount);
    for (std::size_t links = 150 + random() % 200; links > 0; --links) {
      const RouterIndex a = random() % kCount;
      topology.add_link({a, (a + 1 + random() % (kCount - 1)) % kCount});
    }
    ASSERT_EQ(summarize(topology).diameter_hops, diameter_by_brute_force(topology)) << to_json(topology);
  }
}

// Joins `from` to `to` through new routers.
void add_chain(Topology& topology, RouterIndex from, RouterIndex to, std::size_t inner) {
  for (; inner > 0; --inner) {
    const RouterIndex next = topology.add_router({"r" + std::to_string(topology.routers().size())});
    topology.add_link({std::exchange(from, next), next});
  }
  topology.add_link({from, to});
}

TEST(TopologySummary, RingsAreMeasuredExactly) {
  for (const std::size_t count : {2, 3, 8, 9, 10, 11, 65'534, 65'535}) {
    Topology ring = with_routers(1);
    add_chain(ring, 0, 0, count - 1);
    EXPECT_EQ(summarize(ring).diameter_hops, count / 2);
  }
}

TEST(TopologySummary, TheDiameterOfChainsAndRingsAgreesWithBruteForce) {
  std::mt19937 random(3);
  for (int round = 0; round < 500; ++round) {
    const std::size_t junctions = 1 + random() % 6;
    Topology topology = with_routers(junctions);
    for (std::size_t chains = 1 + random() % 7; chains > 0; --chains) {
      const RouterIndex from = random() % junctions;
      const RouterIndex to = random() % junctions;
      add_chain(topology, from, to, (from == to ? 1 : 0) + random() % 20);
    }
    ASSERT_EQ(summarize(topology).diameter_hops, diameter_by_brute_force(topology)) << to_json(topology);
  }
}

// Links are short, so the network is thin and is measured region by region.
TEST(TopologySummary, TheDiameterOfThinRingsAgreesWithASearchFromEveryRouter) {
  std::mt19937 random(4);
  for (int round = 0; round < 40; ++round) {
    const std::size_t count = 300 + random() % 900;
    Topology topology = with_routers(count);
    for (RouterIndex router = 0; router < count; ++router) {
      for (std::size_t links = 1 + random() % 2; links > 0; --links)
        topology.add_link({router, (router + 1 + random() % (1 + round % 4)) % count});
    }
    for (int chain = 0; chain < round % 5; ++chain)
      add_chain(topology, random() % count, random() % count, 1 + random() % 300);
    std::size_t diameter = 0;
    for (RouterIndex root = 0; root < topology.routers().size(); ++root) {
      Forest tree(topology.routers().size());
      tree.grow(topology, root);
      diameter = std::max<std::size_t>(diameter, tree.depth[tree.order.back()]);
    }
    ASSERT_EQ(summarize(topology).diameter_hops, diameter) << round;
  }
}

TEST(TopologySummary, BridgesMeshesAndDiameterAgreeWithBruteForce) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    const std::size_t count = 2 + random() % 12;
    Topology topology = with_routers(count);
    for (std::size_t links = random() % (2 * count); links > 0; --links) {
      const RouterIndex a = random() % count;
      topology.add_link({a, (a + 1 + random() % (count - 1)) % count});
    }
    std::size_t bridges = 0;
    std::vector cuts(1, hops_without(topology, std::nullopt));
    for (LinkIndex i = 0; i < topology.links().size(); ++i) {
      cuts.push_back(hops_without(topology, i));
      bridges += cuts.back()[topology.links()[i].a][topology.links()[i].b] == kFar ? 1 : 0;
    }
    const std::vector<RouterIndex> mesh = label_meshes(topology);
    for (RouterIndex a = 0; a < count; ++a) {
      for (RouterIndex b = 0; b < count; ++b) {
        const bool can_be_cut =
            std::ranges::any_of(cuts, [&](const auto& hops) { return hops[a][b] == kFar; });
        ASSERT_EQ(mesh[a] != mesh[b], can_be_cut) << to_json(topology);
      }
    }
    ASSERT_EQ(summarize(topology).bridges, bridges) << to_json(topology);
    ASSERT_EQ(summarize(topology).diameter_hops, diameter_by_brute_force(topology)) << to_json(topology);
  }
}

}  // namespace
}  // namespace plantain
