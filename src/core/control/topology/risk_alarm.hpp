// When a link fails, those that share a risk group with it may have failed too (rule L3). An idle one would
// otherwise be found out only after traffic had moved to it.
#pragma once

#include <span>
#include <vector>

#include "core/routing/graph.hpp"

namespace plantain {

// The ports of `self` that still count as working, and share a group with one of `repriced` that does not.
std::vector<PortNumber> ports_at_risk(const Graph& graph, RouterId self, std::span<const EdgeIndex> repriced);

}  // namespace plantain
