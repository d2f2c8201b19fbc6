// Plans one source's paths on one snapshot. Trees, stretches, cuts, proofs and hard pairs found for one
// egress serve the next, so keep a planner for a whole batch. One thread at a time, any thread.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/forward/path_table.hpp"
#include "core/paths/pair_search.hpp"
#include "core/paths/pair_separator.hpp"
#include "core/paths/pair_splicer.hpp"
#include "core/paths/path_search.hpp"
#include "core/paths/path_settings.hpp"

namespace plantain {

// In PathSearch::work(): what a router spends on one egress at first, and at most.
inline constexpr std::uint64_t kFirstEffort = 40'000;
inline constexpr std::uint64_t kMostEffort = 64 * kFirstEffort;

struct PathPlan {
  PairStatus status = PairStatus::kUndecided;
  std::vector<EdgePath> paths;  // The pair first, if it was found.
};

class PathPlanner {
 public:
  // `graph` outlives the planner. With `max_paths` at 2 it looks only for pairs.
  PathPlanner(const Graph& graph, NodeIndex source, PathSettings settings);
  // The same, given the source's tree on `graph`.
  PathPlanner(const Graph& graph, NodeIndex source, PathSettings settings, RouteTree tree);
  PathPlanner(const PathPlanner&) = delete;
  PathPlanner& operator=(const PathPlanner&) = delete;

  void change_settings(PathSettings settings);

  // `egress` is upgraded and is not the source.
  PathPlan plan(NodeIndex egress, std::uint64_t effort, Separation separation = Separation::kQuick);

  std::uint64_t work() const {
    return search_.work() + splicer_.work() + (separator_ ? separator_->work() : 0);
  }
  // Whether a new planner would have much to find out again.
  bool has_met_obstacle() const;

 private:
  // The clean edges into a router: whence each comes, and its cost.
  using Approaches = absl::InlinedVector<std::pair<NodeIndex, Cost>, 2>;

  // The second path may not start as the first does, which the source's tree cannot tell the search.
  struct SecondGuide {
    std::uint64_t work_without = 0;
    std::optional<RouteTree> tree;
  };

  PathPlan plan_by_lowest_ports(NodeIndex egress, std::uint64_t effort, Separation separation);
  PathPlan plan_pair(NodeIndex egress, std::uint64_t effort, Separation separation);
  // Null if there is nothing to separate.
  PairSeparator* separator_for(Separation separation);
  PairResult find_pair(const EdgePath& shortest, NodeIndex egress, std::uint64_t effort);
  void learn(const PairResult& result, std::uint64_t work_spent);
  PairResult search_for_pair(const EdgePath& shortest, NodeIndex egress, std::uint64_t effort);
  std::optional<EdgePair> pair_with(const EdgePath& first, NodeIndex egress, std::uint64_t max_work);
  bool is_behind_bridge(const EdgePath& first, NodeIndex egress);
  void add_alternatives(PathPlan& plan, NodeIndex egress);
  Approaches approaches(NodeIndex egress) const;
  std::optional<PathPlan> redirected(PathPlan plan, NodeIndex egress) const;

  const Graph& graph_;
  const GraphShape& shape_;
  NodeIndex source_;
  PathSettings settings_;
  RouteTree tree_;
  PathSearch search_;
  PairSplicer splicer_;
  std::optional<PairSeparator> separator_;
  std::uint64_t long_search_work_ = 0;
  std::uint64_t undecided_work_ = 0;
  std::unordered_map<EdgeIndex, SecondGuide> second_guides_;  // By the first path's first edge.
  std::vector<bool> behind_bridge_;
  std::vector<bool> has_no_pair_;  // By node, as far as is proven.
  std::map<Approaches, PathPlan> twin_plans_;
};

}  // namespace plantain
