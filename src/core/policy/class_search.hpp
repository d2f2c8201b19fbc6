// Finds a class's lightest carriable path and a spare, on snapshots (rule C2). One thread at a time, any
// thread.
#pragma once

#include <map>

#include "core/paths/path_search.hpp"
#include "core/policy/class_weights.hpp"

namespace plantain {

class ClassSearch {
 public:
  // `graph` and `weights` outlive the search.
  ClassSearch(const Graph& graph, NodeIndex source, const ClassWeights& weights);

  // The default route, unless another weighs less. Empty if no clean path leads there.
  EdgePath best(NodeIndex egress);
  // It shares as few links with `best` as it can without more links to avoid, and keeps out of its risk
  // groups if it can. Empty if there is none.
  EdgePath spare(const EdgePath& best);
  // As PathSearch::work().
  std::uint64_t work() const { return search_.work() + thorough_.work() + tree_work_; }

 private:
  PathSearch::Query query_for(NodeIndex egress, const RouteTree& guide) const;
  EdgePath find_round_avoided_links(NodeIndex egress);
  const RouteTree& guide_beside(EdgeIndex first_edge);

  const Graph& graph_;
  const ClassWeights& weights_;
  Graph weighted_;
  RouteTree by_cost_;
  RouteTree by_weight_;
  std::map<EdgeIndex, RouteTree> spare_guides_;  // By the best path's first edge.
  std::vector<EdgeIndex> avoided_;
  PathSearch search_;
  PathSearch thorough_;  // It has no penalties.
  std::uint64_t tree_work_ = 0;
};

}  // namespace plantain
