// Keeps all that forwarding knows of default routes: the present ones, the steady ones, and what links have
// cost of late (rule P2).
#pragma once

#include <memory>
#include <vector>

#include "core/control/topology/ordered_fib.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/routing/recent_costs.hpp"

namespace plantain {

class RouteKeeper {
 public:
  // `repriced` are the edges whose cost has changed since the last call, and `alarmed` those that were
  // suspect in between.
  void learn(GraphPtr latest, std::span<const EdgeIndex> repriced, std::span<const EdgeIndex> alarmed,
             Instant now);
  // Returns whether a router has been cut off or brought back, or left to a last resort or freed from one.
  bool follow(const OrderedFib& views, const OrderedFib::Moves& moves, Instant now);
  // Call it after follow(). `has_doubts` says whether any link is in doubt (rule M7).
  void hope(bool has_doubts);

  const std::shared_ptr<const RouteTable>& table() const { return present_; }
  bool is_in(const ForwardingTable& table) const;
  void put_in(ForwardingTable& table) const;

 private:
  std::shared_ptr<const RouteTable> present_ = std::make_shared<RouteTable>();
  std::shared_ptr<const RouteTable> steady_;
  std::shared_ptr<const RecentCosts> recent_;
  std::shared_ptr<const RouteTable> hopeful_;
  std::vector<RouteTable::Index> moved_;  // In either table, since hope().
  bool may_be_false_alarm_ = false;
  bool had_doubts_ = false;
};

}  // namespace plantain
