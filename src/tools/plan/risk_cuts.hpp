// Which routers would lose each other if all the links of one risk group failed. Only a new link cures that.
#pragma once

#include <string>
#include <vector>

#include "tools/plan/census.hpp"

namespace plantain {

struct RiskCut {
  std::string group;
  PairTally lost;  // Of all routers, upgraded or not.
  // Each is cut off from every router outside it. The largest piece of what was connected is not among them.
  std::vector<std::vector<NodeIndex>> islands;
  std::vector<std::pair<NodeIndex, NodeIndex>> first_pairs;  // Of those lost. All could be many millions.
};

// The groups that cut off any pair, from the most traffic to the least.
std::vector<RiskCut> find_risk_cuts(const Graph& graph, const TrafficMatrix& traffic);

}  // namespace plantain
