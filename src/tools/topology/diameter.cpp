#include "tools/topology/diameter.hpp"

#include <algorithm>
#include <atomic>
#include <functional>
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
  front.reserve(roots.size());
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

// Routers that hang together. Every way between one of them and the rest passes a gate.
struct Region {
  std::vector<RouterIndex> members;
  std::vector<RouterIndex> gates;  // The members with a link to the rest.
};

// A region costs a search for each gate, and the square of its size. The root of kMaxRouters balances the
// two.
constexpr std::size_t kRegionSize = 256;
// With more gates, its members are cheaper to search along with other routers.
constexpr std::size_t kMembersPerGate = 8;

// The hops from `root` to each of the `count` nodes that `place` numbers, by way of those alone.
template <typename Place>
std::vector<std::uint32_t> hops_among(const GraphShape& shape, NodeIndex root, std::size_t count,
                                      Place place) {
  std::vector<std::uint32_t> hops(count, kUnreached);
  hops[place(root)] = 0;
  std::vector<NodeIndex> order{root};
  for (std::size_t next = 0; next < order.size(); ++next) {
    const NodeIndex node = order[next];
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      const NodeIndex to = shape.edges()[edge].to;
      if (place(to) >= count || hops[place(to)] != kUnreached) continue;
      hops[place(to)] = hops[place(node)] + 1;
      order.push_back(to);
    }
  }
  return hops;
}

std::vector<Region> regions_of(const Topology& topology, std::span<const RouterIndex> order) {
  std::vector<Region> regions;
  std::vector<std::optional<std::size_t>> region_of(order.size());
  for (const RouterIndex start : order) {
    if (region_of[start]) continue;
    const std::size_t own = region_of[start].emplace(regions.size());
    Region& region = regions.emplace_back(Region{{start}});
    for (std::size_t next = 0; next < region.members.size(); ++next) {
      const RouterIndex router = region.members[next];
      bool is_gate = false;
      for (const LinkIndex link : topology.links_of(router)) {
        const RouterIndex neighbour = topology.links()[link].other(router);
        if (!region_of[neighbour] && region.members.size() < kRegionSize) {
          region_of[neighbour] = own;
          region.members.push_back(neighbour);
        }
        is_gate |= region_of[neighbour] != own;
      }
      if (is_gate) region.gates.push_back(router);
    }
  }
  return regions;
}

// The longest distance from any member, if that is more than `known`. Searches from the gates do for all.
std::size_t farthest_from(const GraphShape& shape, const Region& region, std::size_t known) {
  struct Gate {
    std::vector<std::uint32_t> hops;   // By node.
    std::vector<RouterIndex> members;  // The farthest first.
  };
  std::vector<Gate> gates;
  for (const RouterIndex router : region.gates) {
    Gate& gate = gates.emplace_back(
        Gate{hops_among(shape, router, shape.node_count(), std::identity()), region.members});
    std::sort(gate.members.begin(), gate.members.end(),
              [&](RouterIndex a, RouterIndex b) { return gate.hops[a] > gate.hops[b]; });
  }
  const auto by_way_of = [](const Gate& gate, RouterIndex a, RouterIndex b) {
    return std::size_t{gate.hops[a]} + gate.hops[b];
  };
  const auto note_pair = [&](RouterIndex a, RouterIndex b, std::size_t hops) {
    for (auto gate = gates.begin(); gate != gates.end() && hops > known; ++gate)
      hops = std::min(hops, by_way_of(*gate, a, b));
    known = std::max(known, hops);
  };
  const std::size_t size = region.members.size();
  std::vector<std::uint16_t> place(shape.node_count(), size);
  for (std::size_t member = 0; member < size; ++member) place[region.members[member]] = member;
  for (std::size_t member = 0; member < size && known < size; ++member) {
    const auto within =
        hops_among(shape, region.members[member], size, [&](NodeIndex node) { return place[node]; });
    for (std::size_t other = 0; other < member; ++other)
      note_pair(region.members[member], region.members[other], within[other]);
  }
  for (RouterIndex router = 0; router < place.size() && !gates.empty(); ++router) {
    if (place[router] < size || gates[0].hops[router] == kUnreached) continue;
    const Gate& best = *std::min_element(gates.begin(), gates.end(), [&](const Gate& a, const Gate& b) {
      return by_way_of(a, router, a.members[0]) < by_way_of(b, router, b.members[0]);
    });
    for (const RouterIndex member : best.members) {
      if (by_way_of(best, router, member) <= known) break;
      note_pair(router, member, kUnreached);
    }
  }
  return known;
}

struct Search {
  std::span<const RouterIndex> roots;  // The deepest first.
  const Region* region = nullptr;      // If they are its members.
};

}  // namespace

// Searches from the deepest routers first. Those within d hops of a root are within 2d of each other, so they
// need no search once a distance of 2d is known.
std::size_t diameter_hops(const Topology& topology, Forest forest) {
  forest = centred(topology, std::move(forest));
  const auto is_deeper = [&](RouterIndex a, RouterIndex b) { return forest.depth[a] > forest.depth[b]; };

  std::vector<Search> searches;
  std::vector<RouterIndex> others;
  std::vector<Region> regions = regions_of(topology, forest.order);
  for (Region& region : regions) {
    if (region.members.size() < kMembersPerGate * std::max<std::size_t>(region.gates.size(), 1)) {
      others.insert(others.end(), region.members.begin(), region.members.end());
    } else {
      std::sort(region.members.begin(), region.members.end(), is_deeper);
      searches.push_back({region.members, &region});
    }
  }
  std::stable_sort(others.begin(), others.end(), is_deeper);
  for (std::size_t first = 0; first < others.size(); first += kRootsAtOnce)
    searches.push_back({std::span(others).subspan(first, std::min(kRootsAtOnce, others.size() - first))});
  std::stable_sort(searches.begin(), searches.end(),
                   [&](const Search& a, const Search& b) { return is_deeper(a.roots[0], b.roots[0]); });

  const Graph graph = to_graph(topology);
  std::atomic<std::size_t> longest = 0;
  in_parallel(usable_cores(), searches.size(), [&](unsigned, std::size_t index) {
    const auto& [roots, region] = searches[index];
    if (std::size_t{2} * forest.depth[roots[0]] <= longest) return;
    const std::size_t found = region != nullptr ? farthest_from(*graph.shape, *region, longest)
                                                : farthest_from(*graph.shape, roots);
    for (std::size_t known = longest; known < found && !longest.compare_exchange_weak(known, found);) {
    }
  });
  return longest;
}

}  // namespace plantain
