// Turns `follow_table` into the exits that forwarding reads.
//
// It also keeps a table of the router's own exits, for packets that have left the device and whose route in
// the followed table would lead back into it (see Capture). Only the exits that such a route hides are needed
// there, which are few, with the routes that discard or throw.
#pragma once

#include "runtime/fib/overlay_table.hpp"
#include "runtime/fib/unread_routes.hpp"

namespace plantain {

class FollowedTable {
 public:
  FollowedTable(std::uint32_t table, RouterId router);
  FollowedTable(const FollowedTable&) = delete;

  // As TableCopy::update(). True if exits() may have changed.
  bool update(int device);
  // Does what else is due.
  void tend();
  TableExits& routes() { return routes_; }
  const ExitTable& exits() { return routes_.exits(); }
  std::span<const ExitEditor::Change> last_changes() const { return changes_; }

 private:
  void keep_own_exits(const ExitEditor::Change& change);
  void copy_own_exits(const IpPrefix& prefix, const Exits& wanted);
  void keep_own_hops();

  UnreadRoutes unread_;
  TableExits routes_;
  std::vector<ExitEditor::Change> changes_;
  RouteWriter own_exits_;
  OverlayTable own_hops_;
  std::set<IpPrefix> unplaced_mixed_;
};

}  // namespace plantain
