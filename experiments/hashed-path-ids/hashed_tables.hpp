// BANANAS's hashed path IDs. A path's ID is a hash of its hops, and a router can forward an ID only if
// it has an entry for it. So a path is valid only if the next router holds the rest of it, and to know
// that, each router must work out what every other router holds. The packet stays addressed to its
// destination, so a legacy router adds only its default next hop.
//
// One Dijkstra search with k labels per router, back from the destination, computes and validates at once.
#pragma once

#include <queue>
#include <vector>

#include "core/paths/ball.hpp"
#include "core/paths/edge_path.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {

// What every router holds for one destination.
class HashedPaths {
 public:
  struct Entry {
    Cost cost = 0;
    std::uint32_t id = 0;
    std::uint32_t rest = 0;  // The entry at the next router.
    EdgeIndex edge = kNoEdge;
    NodeIndex node = 0;

    bool operator<(const Entry& other) const { return std::tie(other.cost, other.id) < std::tie(cost, id); }
  };

  HashedPaths(const Graph& graph, NodeIndex destination, std::size_t k) : held_(graph.modes.size()) {
    const GraphShape& shape = *graph.shape;
    defaults_.fill(graph, destination, Ball::Direction::kToCentre, kUnusable - 1);
    std::priority_queue<Entry> queue;
    for (queue.push({.node = destination}); !queue.empty();) {
      const Entry entry = queue.top();
      queue.pop();
      if (held_[entry.node].size() == k) continue;
      const auto index = static_cast<std::uint32_t>(entries_.size());
      held_[entry.node].push_back(index);
      entries_.push_back(entry);
      for (EdgeIndex out = shape.first_edge(entry.node); out < shape.end_edge(entry.node); ++out) {
        const NodeIndex before = shape.edges()[out].to;
        const EdgeIndex in = shape.edges()[out].reverse;
        if (!is_clean(graph.costs[in]) || held_[before].size() == k || visits(index, before)) continue;
        if (graph.modes[before] == Mode::kLegacy && default_edge(graph, before) != in) continue;
        const auto id = static_cast<std::uint32_t>(scramble(std::uint64_t{entry.id} << 32U | in));
        queue.push({entry.cost + graph.costs[in], id, index, in, before});
      }
    }
  }

  std::size_t count(NodeIndex node) const { return held_[node].size(); }
  const Entry& entry(NodeIndex node, std::size_t nth) const { return entries_[held_[node][nth]]; }
  EdgeIndex default_edge(const Graph& graph, NodeIndex node) const { return defaults_.next_hop(graph, node); }

  // Null on a miss.
  const Entry* look_up(NodeIndex node, std::uint32_t id) const {
    for (const std::uint32_t index : held_[node]) {
      if (entries_[index].id == id) return &entries_[index];
    }
    return nullptr;
  }

  std::vector<Entry> hops(Entry entry) const {
    std::vector<Entry> all;
    for (; entry.edge != kNoEdge; entry = entries_[entry.rest]) all.push_back(entry);
    return all;
  }

 private:
  bool visits(std::uint32_t index, NodeIndex node) const {
    while (index != 0 && entries_[index].node != node) index = entries_[index].rest;
    return entries_[index].node == node;
  }

  std::vector<Entry> entries_;
  std::vector<absl::InlinedVector<std::uint32_t, 8>> held_;
  Ball defaults_;
};

}  // namespace plantain
