#include "topology/summary.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/parallel.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kUnreached = std::numeric_limits<std::uint32_t>::max();

// Breadth-first trees, one for each call of grow().
struct Forest {
  explicit Forest(std::size_t routers) : depth(routers, kUnreached), uplink(routers) {}

  void grow(const Topology& topology, RouterIndex root) {
    depth[root] = 0;
    order.push_back(root);
    for (std::size_t next = order.size() - 1; next < order.size(); ++next) {
      const RouterIndex router = order[next];
      for (const LinkIndex link : topology.links_of(router)) {
        const RouterIndex neighbour = topology.links()[link].other(router);
        if (depth[neighbour] != kUnreached) continue;
        depth[neighbour] = depth[router] + 1;
        uplink[neighbour] = link;
        order.push_back(neighbour);
      }
    }
  }

  std::vector<std::uint32_t> depth;
  std::vector<std::optional<LinkIndex>> uplink;
  std::vector<RouterIndex> order;
};

// Each link outside the forest closes a cycle through the tree links between its ends. The rest are bridges.
std::size_t count_bridges(const Topology& topology, const Forest& forest) {
  std::vector<bool> on_cycle(topology.links().size());
  for (LinkIndex link = 0; link < on_cycle.size(); ++link) {
    RouterIndex a = topology.links()[link].a;
    RouterIndex b = topology.links()[link].b;
    if (forest.uplink[a] == link || forest.uplink[b] == link) continue;
    on_cycle[link] = true;
    while (a != b) {
      RouterIndex& deeper = forest.depth[a] > forest.depth[b] ? a : b;
      const LinkIndex uplink = forest.uplink[deeper].value();
      on_cycle[uplink] = true;
      deeper = topology.links()[uplink].other(deeper);
    }
  }
  return std::count(on_cycle.begin(), on_cycle.end(), false);
}

using Roots = std::uint64_t;  // One bit for each.
constexpr std::size_t kRootsAtOnce = std::numeric_limits<Roots>::digits;

// The depth of the deepest of the breadth-first searches from `roots`, which share one pass.
std::size_t farthest_from(const GraphShape& shape, std::span<const RouterIndex> roots) {
  std::vector<Roots> reached(shape.node_count());
  std::vector<Roots> arriving(shape.node_count());
  std::vector<std::pair<NodeIndex, Roots>> front;
  for (std::size_t i = 0; i < roots.size(); ++i)
    front.emplace_back(roots[i], reached[roots[i]] = Roots{1} << i);
  std::vector<NodeIndex> next;
  for (std::size_t depth = 0;; ++depth, next.clear()) {
    for (const auto& [node, searches] : front) {
      for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
        const NodeIndex to = shape.edges()[edge].to;
        const Roots fresh = searches & ~reached[to];
        if (fresh != 0 && arriving[to] == 0) next.push_back(to);
        arriving[to] |= fresh;
        reached[to] |= fresh;
      }
    }
    if (next.empty()) return depth;
    front.clear();
    for (const NodeIndex node : next) front.emplace_back(node, std::exchange(arriving[node], 0));
  }
}

// Searches from routers that are close in `order` share the most.
std::size_t diameter_hops(const Topology& topology, std::span<const RouterIndex> order) {
  const Graph graph = to_graph(topology);
  std::vector<std::size_t> farthest(order.size() / kRootsAtOnce + 1);
  in_parallel(usable_cores(), farthest.size(), [&](unsigned, std::size_t batch) {
    const std::span rest = order.subspan(batch * kRootsAtOnce);
    farthest[batch] = farthest_from(*graph.shape, rest.first(std::min(rest.size(), kRootsAtOnce)));
  });
  return *std::max_element(farthest.begin(), farthest.end());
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
  summary.diameter_hops = diameter_hops(topology, forest.order);
  return summary;
}

}  // namespace plantain
