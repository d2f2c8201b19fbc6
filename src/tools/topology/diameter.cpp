#include "tools/topology/diameter.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "common/base/parallel.hpp"

namespace plantain {
namespace {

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

// A run of routers that have two links each, and the two just beyond it, which may be one and the same.
struct Chain {
  std::vector<RouterIndex> inner;
  std::array<RouterIndex, 2> ends{};
};

// Shorter ones are cheaper to search along with other routers.
constexpr std::size_t kShortestChain = 8;

std::vector<Chain> long_chains(const Topology& topology) {
  std::vector<Chain> chains;
  std::vector<bool> seen(topology.routers().size());
  const auto claim = [&](RouterIndex router) {
    if (seen[router] || topology.links_of(router).size() != 2) return false;
    seen[router] = true;
    return true;
  };
  for (RouterIndex start = 0; start < seen.size(); ++start) {
    if (!claim(start)) continue;
    Chain chain;
    for (const std::size_t side : {0, 1}) {
      LinkIndex link = topology.links_of(start)[side];
      RouterIndex router = topology.links()[link].other(start);
      for (; claim(router); router = topology.links()[link].other(router)) {
        chain.inner.push_back(router);
        link = topology.links_of(router)[topology.links_of(router)[0] == link ? 1 : 0];
      }
      chain.ends[side] = router;
    }
    if (chain.ends[0] == start) {
      chain.ends[1] = start;  // A bare ring.
    } else {
      chain.inner.push_back(start);
    }
    if (chain.inner.size() >= kShortestChain) chains.push_back(std::move(chain));
  }
  return chains;
}

// Two searches do for the whole chain. From a router outside, its farthest point is halfway round the loop
// that enters by one end and leaves by the other. No two inside are farther apart than that is from an end.
std::size_t farthest_from(const Topology& topology, const Chain& chain) {
  Forest first(topology.routers().size());
  Forest second(topology.routers().size());
  first.grow(topology, chain.ends[0]);
  second.grow(topology, chain.ends[1]);
  for (const RouterIndex router : chain.inner) first.depth[router] = second.depth[router] = 0;
  std::uint32_t outside = 0;
  for (const RouterIndex router : first.order)
    outside = std::max(outside, first.depth[router] + second.depth[router]);
  return (chain.inner.size() + 1 + outside) / 2;
}

struct Search {
  std::span<const RouterIndex> roots;  // The deepest first.
  const Chain* chain = nullptr;        // If they are its inner routers.
};

}  // namespace

// Searches from the deepest routers first. Those within d hops of a root are within 2d of each other, so they
// need no search once a distance of 2d is known.
std::size_t diameter_hops(const Topology& topology, Forest forest) {
  forest = centred(topology, std::move(forest));
  const auto is_deeper = [&](RouterIndex a, RouterIndex b) { return forest.depth[a] > forest.depth[b]; };

  std::vector<Search> searches;
  std::vector<Chain> chains = long_chains(topology);
  std::vector<bool> chained(forest.order.size());
  for (Chain& chain : chains) {
    std::sort(chain.inner.begin(), chain.inner.end(), is_deeper);
    for (const RouterIndex router : chain.inner) chained[router] = true;
    searches.push_back({chain.inner, &chain});
  }
  std::vector<RouterIndex>& others = forest.order;
  std::erase_if(others, [&](RouterIndex router) { return chained[router]; });
  std::stable_sort(others.begin(), others.end(), is_deeper);
  for (std::size_t first = 0; first < others.size(); first += kRootsAtOnce)
    searches.push_back({std::span(others).subspan(first, std::min(kRootsAtOnce, others.size() - first))});
  std::stable_sort(searches.begin(), searches.end(),
                   [&](const Search& a, const Search& b) { return is_deeper(a.roots[0], b.roots[0]); });

  const Graph graph = to_graph(topology);
  std::atomic<std::size_t> longest = 0;
  in_parallel(usable_cores(), searches.size(), [&](unsigned, std::size_t index) {
    const auto& [roots, chain] = searches[index];
    if (std::size_t{2} * forest.depth[roots[0]] <= longest) return;
    const std::size_t found =
        chain != nullptr ? farthest_from(topology, *chain) : farthest_from(*graph.shape, roots);
    for (std::size_t known = longest; known < found && !longest.compare_exchange_weak(known, found);) {
    }
  });
  return longest;
}

}  // namespace plantain
