// Turns the route tree into forwarding's table, and remembers how each route last moved (rule P2).
#pragma once

#include <memory>
#include <vector>

#include "common/base/time.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class RouteKeeper {
 public:
  // A move counts as recent until the first call that is `memory` later.
  void follow(const GraphShape& shape, const RouteTree& tree, Duration memory, Instant now);
  // Whether such a call is needed although the tree has not changed.
  bool is_due(Instant now) const { return now >= due_; }
  const std::shared_ptr<const RouteTable>& table() const { return table_; }

 private:
  std::shared_ptr<const RouteTable> table_ = std::make_shared<RouteTable>();
  std::vector<Instant> recent_until_;  // By router id.
  Instant due_ = kNever;
};

}  // namespace plantain
