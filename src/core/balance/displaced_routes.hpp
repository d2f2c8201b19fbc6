// Where default routes can have gone when they left a link, which cost `left_cost` (rule B7).
#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "core/routing/graph.hpp"

namespace plantain {

using OwnerSets = absl::btree_set<std::vector<RouterId>>;  // Each owns a prefix together.

// False only if no default route has moved from `left` to `other`, nor its router's way to a set's nearest
// owner. To be sure of the opposite would take a tree for each router.
bool may_inherit(const Graph& graph, EdgeIndex left, Cost left_cost, const OwnerSets& sets, EdgeIndex other);

enum class AlternatePath : std::uint8_t {
  kNone,
  kSteered,    // An upgraded router stands where it forks, and can divide the traffic by prices.
  kUnsteered,  // It forks at a legacy router, or leads to another owner.
};

// Of those of the edge's own router that cost less than `limit`.
AlternatePath alternate_path(const Graph& graph, EdgeIndex edge, const OwnerSets& sets, Cost limit);

// Whether some default route takes both links, in these directions.
bool share_a_route(const Graph& graph, EdgeIndex one, EdgeIndex other);

// Whether `left` is a legacy router's, and was on the default route of an upgraded router that its way round
// passes. That router could divide its traffic between the two, but only while default routes take the link.
bool would_draw_steered_traffic(const Graph& graph, EdgeIndex left, Cost left_cost);

}  // namespace plantain
