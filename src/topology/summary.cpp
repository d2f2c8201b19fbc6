#include "topology/summary.hpp"

#include <algorithm>
#include <atomic>
#include <limits>
#include <numeric>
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

// Grows each tree again, from the first of its routers by `before`.
template <typename Before>
Forest regrown(const Topology& topology, const Forest& old, Before before) {
  Forest forest(old.order.size());
  for (auto tree = old.order.begin(); tree != old.order.end();) {
    const auto next =
        std::find_if(tree + 1, old.order.end(), [&](RouterIndex router) { return old.depth[router] == 0; });
    forest.grow(topology, *std::min_element(tree, next, before));
    tree = next;
  }
  return forest;
}

// Moves each root towards the middle: to the router that is nearest to all the outposts found so far.
Forest centred(const Topology& topology, Forest forest) {
  constexpr int kOutposts = 6;
  std::vector<std::uint32_t> reach(forest.order.size());
  for (int i = 0; i < kOutposts; ++i) {
    const Forest from_outpost = regrown(
        topology, forest, [&](RouterIndex a, RouterIndex b) { return forest.depth[a] > forest.depth[b]; });
    for (const RouterIndex router : forest.order)
      reach[router] = std::max(reach[router], from_outpost.depth[router]);
    forest = regrown(topology, forest, [&](RouterIndex a, RouterIndex b) { return reach[a] < reach[b]; });
  }
  return forest;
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

// Searches from the deepest routers first. Those within d hops of a root are within 2d of each other, so they
// need no search once a distance of 2d is known.
std::size_t diameter_hops(const Topology& topology, Forest forest) {
  const Graph graph = to_graph(topology);
  std::vector<RouterIndex>& order = forest.order;
  std::stable_sort(order.begin(), order.end(),
                   [&](RouterIndex a, RouterIndex b) { return forest.depth[a] > forest.depth[b]; });
  std::atomic<std::size_t> longest = 0;
  in_parallel(
      usable_cores(), (order.size() + kRootsAtOnce - 1) / kRootsAtOnce, [&](unsigned, std::size_t batch) {
        const std::span rest = std::span(order).subspan(batch * kRootsAtOnce);
        if (std::size_t{2} * forest.depth[rest.front()] <= longest) return;
        const std::size_t found =
            farthest_from(*graph.shape, rest.first(std::min(rest.size(), kRootsAtOnce)));
        for (std::size_t known = longest; known < found && !longest.compare_exchange_weak(known, found);) {
        }
      });
  return longest;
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
  summary.diameter_hops = diameter_hops(topology, centred(topology, std::move(forest)));
  return summary;
}

}  // namespace plantain
