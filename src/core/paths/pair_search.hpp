// Decides whether two link-disjoint carriable paths exist, when the quick way has found none.
#pragma once

#include "core/forward/path_table.hpp"
#include "core/paths/path_search.hpp"

namespace plantain {

struct PairResult {
  PairStatus status = PairStatus::kUndecided;  // Found, impossible or undecided.
  EdgePair paths;
  std::vector<bool> impossible_for;  // If impossible: by node, the egresses for which the same proof holds.
};

// Gives up, undecided, after about `effort` of PathSearch::work(). `search` has no penalties.
PairResult search_pair(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
                       std::uint64_t effort);

}  // namespace plantain
