// Makes pairs out of pairs that were hard to find. An obstacle is in the way of many egresses, so two
// paths that have passed it for one can turn off, along default routes, to the others. It takes no
// search, but may miss a pair, or give a dearer one than a search would.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/paths/edge_path.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class PairSplicer {
 public:
  PairSplicer(const Graph& graph, NodeIndex source) : graph_(graph), source_(source) {}

  // The paths are carriable. Only the last few pairs are kept.
  void learn(const EdgePair& pair);
  bool is_empty() const { return pairs_.empty(); }

  // Two link-disjoint carriable paths.
  std::optional<EdgePair> pair_to(NodeIndex egress);

  // As PathSearch::work().
  std::uint64_t work() const { return work_; }

 private:
  // A place where a path may start on any default route.
  struct Turning {
    EdgePath lead;  // From the source.
    Cost lead_cost = 0;
    RouteTree tree;  // From the end of `lead`.
  };
  using Turnings = std::vector<Turning>;

  // From a turning to a neighbour of the egress, and on to it, since a stretch may be left by any link.
  struct Candidate {
    Cost cost = 0;
    const Turning* turning = nullptr;
    EdgeIndex last_edge = kNoEdge;
    std::optional<EdgePath> path;  // Once it has been needed. Empty if it cannot be used.
  };

  Turnings turnings_of(const EdgePath& path);
  std::vector<Candidate> candidates(const Turnings& turnings, NodeIndex egress);
  const EdgePath& path_of(Candidate& candidate);
  bool repeats_router(const EdgePath& path) const;

  const Graph& graph_;
  NodeIndex source_;
  std::deque<std::array<Turnings, 2>> pairs_;
  std::uint64_t work_ = 0;
};

}  // namespace plantain
