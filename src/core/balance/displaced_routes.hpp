// Where default routes can have gone when they left a link (rule B7).
#pragma once

#include <absl/container/btree_set.h>

#include <span>
#include <vector>

#include "core/routing/graph.hpp"

namespace plantain {

// `left`, which cost `left_cost`, is unusable in `without`. False only if no default route has moved from it
// to `other`. To be sure of the opposite would take a tree for each router.
bool may_inherit_routes(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other);

using OwnerSets = absl::btree_set<std::vector<RouterId>>;  // Each owns a prefix together.

// The edges by which the near end of `left` now reaches the sets that it used to reach over it, at under
// `limit`.
std::vector<EdgeIndex> ways_to_owners(const Graph& without, EdgeIndex left, Cost left_cost,
                                      const OwnerSets& sets, Cost limit);

// Whether some of the traffic that has left `left` can do without `other`: what goes further or to another
// owner, or comes from beyond `other` or from a router that has another way.
bool may_avoid(const Graph& without, EdgeIndex left, Cost left_cost, const OwnerSets& sets, EdgeIndex other);

// Whether some default route takes both links, in these directions.
bool share_a_route(const Graph& graph, EdgeIndex one, EdgeIndex other);

// Whether `link` is a legacy router's, and at `cost` is on the default route of an upgraded router that
// `way_round` passes. That router can then divide its traffic between the two.
bool would_draw_steered_traffic(const Graph& graph, Address link, Cost cost,
                                std::span<const Address> way_round);

}  // namespace plantain
