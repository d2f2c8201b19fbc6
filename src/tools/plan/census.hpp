// Runs the routers' own search for every pair of upgraded routers, on all cores.
#pragma once

#include <vector>

#include "core/forward/path_table.hpp"
#include "core/routing/graph.hpp"
#include "tools/plan/traffic_matrix.hpp"

namespace plantain {

struct PairTally {
  std::size_t pairs = 0;  // Ordered: a to b and b to a are two.
  double traffic = 0;     // As a share of all traffic.

  PairTally& operator+=(const PairTally& other) {
    pairs += other.pairs;
    traffic += other.traffic;
    return *this;
  }
};

// The graph has two link-disjoint paths for it, but the search has no two that are carriable.
struct StuckPair {
  NodeIndex from = 0;
  NodeIndex to = 0;
  PairStatus status{};  // Impossible or undecided.
};

struct Census {
  PairTally spreading;
  PairTally no_disjoint_paths;
  PairTally impossible;
  PairTally undecided;
  std::vector<StuckPair> stuck;  // In order of source, then of destination.

  Census& operator+=(const Census& other);
  PairTally upgraded() const;
};

std::vector<NodeIndex> upgraded_routers(const Graph& graph);

// Counts the pairs from `sources`, which are upgraded, to every other upgraded router. `mesh` is from
// label_meshes().
Census take_census(const Graph& graph, std::span<const NodeIndex> sources, std::span<const RouterIndex> mesh,
                   const TrafficMatrix& traffic);

}  // namespace plantain
