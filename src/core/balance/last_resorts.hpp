// The view in which detours are sought (rule B3). A drained or lossy link that traffic has to cross anyway
// must not end the balancing before and after it.
#pragma once

#include "core/routing/graph.hpp"

namespace plantain {

// Its clean paths from `source` are those with the least penalty that their end can be reached with. No way
// between two routers of such a path has less, so a default route in this view is one in `graph` too.
GraphPtr with_last_resorts(const GraphPtr& graph, NodeIndex source);

}  // namespace plantain
