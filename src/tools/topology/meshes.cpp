#include "tools/topology/meshes.hpp"

#include <numeric>

#include "tools/topology/forest.hpp"

namespace plantain {

// Each link outside a forest closes a cycle through the tree links between its ends, which makes them one
// mesh.
std::vector<RouterIndex> label_meshes(const Topology& topology) {
  const Forest forest = Forest::spanning(topology);
  // Leads up the tree past links that are known to lie on a cycle, so that none is walked twice.
  std::vector<RouterIndex> above(topology.routers().size());
  std::iota(above.begin(), above.end(), 0);
  const auto top = [&](RouterIndex router) {
    while (above[router] != router) router = above[router] = above[above[router]];
    return router;
  };
  for (LinkIndex link = 0; link < topology.links().size(); ++link) {
    RouterIndex a = topology.links()[link].a;
    RouterIndex b = topology.links()[link].b;
    if (forest.uplink[a] == link || forest.uplink[b] == link) continue;
    for (a = top(a), b = top(b); a != b;) {
      RouterIndex& deeper = forest.depth[a] > forest.depth[b] ? a : b;
      above[deeper] = topology.links()[forest.uplink[deeper].value()].other(deeper);
      deeper = top(deeper);
    }
  }
  for (RouterIndex router = 0; router < above.size(); ++router) above[router] = top(router);
  return above;
}

}  // namespace plantain
