// Moves a pair's two paths apart, until they share as few risk groups as can be found. The problem is
// NP-hard, so it goes by stages, and stops as soon as the pair shares only groups that no path avoids. What
// it learns for one egress serves the next. A PathPlanner owns one, if the graph has groups.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/paths/path_search.hpp"
#include "core/paths/shared_risk.hpp"

namespace plantain {

// How hard to try for a pair that shares no risk group.
enum class Separation : std::uint8_t { kNone, kQuick, kThorough };

class PairSeparator {
 public:
  // `search` and `tree` are the source's, and outlive it, as `graph` does.
  PairSeparator(const Graph& graph, NodeIndex source, PathSearch& search, const RouteTree& tree);

  // In both, the paths are carriable, share no link and lead to one egress, and so they remain.
  // How many groups they share that some path avoids.
  std::size_t excess(EdgeSpan a, EdgeSpan b) const;
  void separate(EdgePair& pair, Separation separation);

  // What it has done besides its searches, as PathSearch::work() counts.
  std::uint64_t work() const { return work_; }

 private:
  // Every pair to these egresses shares at least `fewest` of these groups.
  struct Dilemma {
    RiskSet groups;
    std::size_t fewest = 0;
    std::vector<bool> binds;  // By node.
  };

  // A penalty beside the source would have an unguided search try the whole network first.
  struct Guide {
    std::uint64_t work_without = 0;
    std::optional<RouteTree> tree;
  };

  NodeIndex egress_of(EdgeSpan path) const { return shape_.edges()[path.back()].to; }
  // Finds each path again, away from the other, while that helps. Quick, but it may miss the best.
  void reroute(EdgePair& pair);
  // Finds the best, or leaves the pair alone if it runs out of work first.
  void minimize(EdgePair& pair);
  std::optional<EdgePath> partner_for(const EdgePath& path);
  RouteTree tree_away_from(EdgeIndex first, const RiskSet& groups);
  std::uint64_t all_work() const { return search_.work() + work_; }
  std::uint64_t work_left() const;

  const Graph& graph_;
  const GraphShape& shape_;
  PathSearch& search_;
  const RouteTree& tree_;
  std::vector<RiskSet> unavoidable_;                       // By node.
  std::map<std::pair<EdgeIndex, RiskSet>, Guide> guides_;  // By the other path's first edge, and its groups.
  std::vector<Dilemma> dilemmas_;
  std::uint64_t work_ = 0;
  std::uint64_t work_limit_ = 0;  // Of all_work(), for this egress.
  std::uint64_t earned_ = 0;
  std::uint64_t spent_ = 0;
};

}  // namespace plantain
