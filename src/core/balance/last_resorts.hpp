// The views in which paths are sought (rules M2 and B3). A drained or lossy link that traffic has to cross
// anyway must not end the spreading and balancing before and after it.
#pragma once

#include "core/paths/stretch_book.hpp"

namespace plantain {

// Its clean paths from `source` are those with the least penalty that their end can be reached with. No way
// between two routers of such a path has less, so a default route in this view is one in `graph` too.
// Routers that cannot be reached for less than `limit` have none.
GraphPtr with_last_resorts(const GraphPtr& graph, NodeIndex source, Cost limit);

class LastResortViews {
 public:
  LastResortViews(RouterId self, Cost limit) : self_(self), limit_(limit) {}

  // The same pointers while those of `given` are.
  const Views& of(const Views& given);

 private:
  RouterId self_;
  Cost limit_;
  Views given_;
  Views views_;
};

}  // namespace plantain
