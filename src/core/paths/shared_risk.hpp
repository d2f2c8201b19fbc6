// Which risk groups paths cross, which two of them share, and which no path can avoid.
#pragma once

#include <string>
#include <vector>

#include "core/forward/path_table.hpp"
#include "core/paths/edge_path.hpp"

namespace plantain {

// In order, each once.
using RiskSet = std::vector<LabelIndex>;

RiskSet risks_on(const GraphShape& shape, EdgeSpan path);
RiskSet in_both(std::span<const LabelIndex> a, std::span<const LabelIndex> b);
RiskSet in_either(std::span<const LabelIndex> a, std::span<const LabelIndex> b);
RiskSet all_but(std::span<const LabelIndex> these, std::span<const LabelIndex> unwanted);
RiskSet shared_risks(const GraphShape& shape, EdgeSpan a, EdgeSpan b);

// Two tunnels of the path that cross the same stock router, if there are any (rule I6).
std::optional<std::pair<EdgeIndex, EdgeIndex>> recrossing(const GraphShape& shape, EdgeSpan path);

// By node: the groups that every clean path from `source` to it crosses. Empty where there is no such path.
std::vector<RiskSet> unavoidable_risks(const Graph& graph, NodeIndex source);

// The names of those that the pair in use shares. Empty if there is no pair.
std::vector<std::string> risks_shared_by_pair(const PathTable& table, const GraphShape& shape,
                                              RouterId egress);

}  // namespace plantain
