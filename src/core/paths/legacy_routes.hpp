// The default routes that stretches must follow on one snapshot, worked out as searches ask for them.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "core/paths/ball.hpp"

namespace plantain {

class LegacyRoutes {
 public:
  explicit LegacyRoutes(const Graph& graph) : graph_(graph) {}

  // Whether `edge` is a legacy router's next hop to `end`, which it reaches that way at `cost`. It says no
  // if finding out would take more than `max_work`.
  bool is_next_hop(EdgeIndex edge, NodeIndex end, Cost cost,
                   std::uint64_t max_work = std::numeric_limits<std::uint64_t>::max());

  // The edges out of `node` by which a stretch from `start` may go on. The first call for a start costs a
  // tree.
  std::span<const EdgeIndex> onward_edges(NodeIndex start, NodeIndex node);
  bool has_tree_from(NodeIndex start) const { return from_.contains(start); }

  // As PathSearch::work().
  std::uint64_t work() const { return work_; }

 private:
  // The legacy routers' next hops to one of them, as far out as has been needed.
  struct NextHops {
    Cost radius = 0;
    std::size_t ball_size = 0;
    std::vector<EdgeIndex> edges;  // Sorted.
  };

  std::span<const EdgeIndex> out_of(NodeIndex node, std::span<const EdgeIndex> sorted) const;
  std::vector<EdgeIndex> stretches_from(NodeIndex start);

  const Graph& graph_;
  std::unordered_map<NodeIndex, NextHops> to_;
  std::unordered_map<NodeIndex, std::vector<EdgeIndex>> from_;  // Sorted.
  Ball ball_;
  std::uint64_t work_ = 0;
};

}  // namespace plantain
