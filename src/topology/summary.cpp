#include "topology/summary.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "topology/diameter.hpp"

namespace plantain {
namespace {

// Each link outside the forest closes a cycle through the tree links between its ends. The rest are bridges.
std::size_t count_bridges(const Topology& topology, const Forest& forest) {
  // Leads up the tree past links that are known to lie on a cycle, so that none is walked twice.
  std::vector<RouterIndex> above(topology.routers().size());
  std::iota(above.begin(), above.end(), 0);
  const auto top = [&](RouterIndex router) {
    while (above[router] != router) router = above[router] = above[above[router]];
    return router;
  };
  std::size_t bridges = topology.links().size();
  for (LinkIndex link = 0; link < topology.links().size(); ++link) {
    RouterIndex a = topology.links()[link].a;
    RouterIndex b = topology.links()[link].b;
    if (forest.uplink[a] == link || forest.uplink[b] == link) continue;
    --bridges;
    for (a = top(a), b = top(b); a != b; --bridges) {
      RouterIndex& deeper = forest.depth[a] > forest.depth[b] ? a : b;
      above[deeper] = topology.links()[forest.uplink[deeper].value()].other(deeper);
      deeper = top(deeper);
    }
  }
  return bridges;
}

}  // namespace

TopologySummary summarize(const Topology& topology) {
  TopologySummary summary;
  Forest forest(topology.routers().size());
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    summary.largest_degree = std::max(summary.largest_degree, topology.links_of(router).size());
    summary.routers_without_position += topology.routers()[router].position ? 0 : 1;
    if (forest.depth[router] == kUnreached) {
      forest.grow(topology, router);
      ++summary.components;
    }
  }
  for (LinkIndex link = 0; link < topology.links().size(); ++link) {
    summary.parallel_links += topology.ordinal_of(link) > 0 ? 1 : 0;
  }
  summary.bridges = count_bridges(topology, forest);
  summary.diameter_hops = diameter_hops(topology, std::move(forest));
  return summary;
}

}  // namespace plantain
