// Decides whether two link-disjoint carriable paths exist, when the quick way has found none.
#pragma once

#include "core/forward/path_table.hpp"
#include "core/paths/path_search.hpp"
#include "core/paths/shared_risk.hpp"

namespace plantain {

// Banning or penalizing this many edges takes about as long as looking at a router.
inline constexpr std::uint64_t kMarksPerWork = 8;

// The paths may share these risk groups, and a few more.
struct RiskLimit {
  RiskSet groups;
  std::size_t more = 0;
};

struct PairResult {
  PairStatus status = PairStatus::kUndecided;  // Found, impossible or undecided.
  EdgePair paths;
  std::vector<bool> impossible_for;  // If impossible: by node, the egresses for which the same proof holds.
  RiskSet dilemma;                   // The same: the risk groups on which the proof rests.
  std::uint64_t work = 0;            // Spent on risk groups, besides the searches.
};

// Gives up, undecided, after about `effort` of PathSearch::work(). `search` has no penalties.
PairResult search_pair(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
                       std::uint64_t effort, std::optional<RiskLimit> limit = {});

}  // namespace plantain
