// The routers' search against the checker's, which shares no code with it, on real networks.
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/base/parallel.hpp"
#include "lab/check/carriable.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

void expect_no_pair_missed(const Topology& topology, double share) {
  const Scenario scenario{.topology = topology, .modes = draw_modes(topology.routers().size(), share, 1)};
  Graph graph = to_graph(topology);
  graph.modes = scenario.modes;
  const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
  // One source at a time and as one mesh, so that each searches the whole map as a router does.
  const std::vector<RouterIndex> mesh(graph.modes.size());
  const TrafficMatrix traffic(graph.modes.size(), {});
  std::vector<Census> parts(upgraded.size());
  in_parallel(usable_cores(), parts.size(), [&](unsigned, std::size_t index) {
    parts[index] = take_census(graph, {&upgraded[index], 1}, mesh, traffic);
  });
  Census census;
  for (const Census& part : parts) census += part;

  const Snapshot network = Timeline(scenario, {}).snapshot_at(0s);
  const Groups groups = twice_connected_groups(network);
  std::size_t twice_connected = 0;
  for (const NodeIndex from : upgraded) {
    for (const NodeIndex to : upgraded) twice_connected += from != to && groups.joins({from, to}) ? 1 : 0;
  }
  EXPECT_EQ(census.spreading.pairs + census.impossible.pairs, twice_connected);
  const CarriableSearch search(network);
  for (const StuckPair& pair : census.stuck) {
    ASSERT_EQ(search.disjoint_pair({pair.from, pair.to}), Carriable::kImpossible)
        << pair.from << " to " << pair.to;
  }
}

void expect_no_pair_missed(const std::filesystem::path& file) {
  for (const bool unit_costs : {false, true}) {
    const Topology topology = load_topology(file, {.unit_costs = unit_costs});
    for (const double share : {0.2, 0.5, 0.8}) {
      SCOPED_TRACE(::testing::Message() << file << " at " << share << (unit_costs ? ", unit costs" : ""));
      expect_no_pair_missed(topology, share);
    }
  }
}

TEST(Coverage, NoCarriablePairIsMissedOnUnevenCorvel) {
  expect_no_pair_missed(PLANTAIN_SOURCE_DIR "/topologies/corvel-uneven.json");
}

TEST(Coverage, NoCarriablePairIsMissedOnPublicTopologies) {
  const char* folder = std::getenv("PLANTAIN_PUBLIC_TOPOLOGIES");
  if (folder == nullptr) GTEST_SKIP() << "PLANTAIN_PUBLIC_TOPOLOGIES is not set";
  int files = 0;
  for (const std::filesystem::path& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (file.extension() != ".graphml" && file.extension() != ".gml" && file.extension() != ".graph")
      continue;
    expect_no_pair_missed(file);
    ++files;
  }
  EXPECT_GT(files, 0);
}

}  // namespace
}  // namespace plantain
