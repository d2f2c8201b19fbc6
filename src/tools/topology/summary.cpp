#include "tools/topology/summary.hpp"

#include <algorithm>
#include <utility>

#include "tools/topology/diameter.hpp"
#include "tools/topology/meshes.hpp"

namespace plantain {

TopologySummary summarize(const Topology& topology) {
  TopologySummary summary;
  Forest forest = Forest::spanning(topology);
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    summary.largest_degree = std::max(summary.largest_degree, topology.links_of(router).size());
    summary.routers_without_position += topology.routers()[router].position ? 0 : 1;
    summary.components += forest.depth[router] == 0 ? 1 : 0;
  }
  const std::vector<RouterIndex> mesh = label_meshes(topology);
  for (LinkIndex link = 0; link < topology.links().size(); ++link) {
    summary.parallel_links += topology.ordinal_of(link) > 0 ? 1 : 0;
    summary.bridges += mesh[topology.links()[link].a] != mesh[topology.links()[link].b] ? 1 : 0;
  }
  summary.diameter_hops = diameter_hops(topology, std::move(forest));
  return summary;
}

}  // namespace plantain
