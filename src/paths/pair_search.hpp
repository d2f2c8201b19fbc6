// Decides whether two link-disjoint carriable paths exist, when the quick way has found none.
#pragma once

#include "paths/path_search.hpp"
#include "paths/path_table.hpp"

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
