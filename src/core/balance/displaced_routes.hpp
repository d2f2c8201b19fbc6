// Where default routes can have gone when they left a link (rule B7).
#pragma once

#include "core/routing/graph.hpp"

namespace plantain {

// `left`, which cost `left_cost`, is unusable in `without`. False only if no default route has moved from it
// to `other`. To be sure of the opposite would take a tree for each router.
bool may_inherit_routes(const Graph& without, EdgeIndex left, Cost left_cost, EdgeIndex other);

}  // namespace plantain
