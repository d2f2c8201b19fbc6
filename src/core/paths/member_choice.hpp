// Where a path ID names one member of a bundle, searches find the lowest ports. This deals paths among all.
#pragma once

#include <vector>

#include "core/paths/edge_path.hpp"

namespace plantain {

// Paths take a bundle's members in turn, in an order that differs for each source and egress. While the
// shortest leaves a member unused, copies of it are added, up to `most_paths`. Their routers, costs and
// labels stay, and so do the first two paths' places and whether they share a link.
void deal_members(const Graph& graph, std::size_t most_paths, std::vector<EdgePath>& paths);

}  // namespace plantain
