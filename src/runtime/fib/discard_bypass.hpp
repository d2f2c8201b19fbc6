// Leads packets round the main table's black holes to the longer routes of other tables.
//
// Captured packets try the main table first, and no rule can pass over a route that discards. So an aggregate
// there would hide the customers inside it, and an unreachable default route everything. Two tables come
// before it, one for captured packets and one for those from the device. They are empty unless it has such a
// route, and they throw what it has a longer route for.
//
// Nor does a rule always pass over an IPv6 default route that delivers. Linux takes the length from a cached
// route, which may be a path MTU's, or another prefix's with the same next hop object.
#pragma once

#include "common/base/ids.hpp"
#include "runtime/fib/table_exits.hpp"

namespace plantain {

class DiscardBypass {
 public:
  // With no followed table, only a default route is bypassed, and only for what is captured.
  DiscardBypass(RouterId router, int device, TableExits& main, TableExits* followed,
                const std::vector<IpPrefix>& captured);

  void follow_main(std::span<const ExitEditor::Change> changes);
  void follow_followed(std::span<const ExitEditor::Change> changes);
  // As RouteWriter::mend().
  void mend();

 private:
  bool is_bypassed(const IpAddress& address, ExitTable::Match in_main) const;
  bool is_inside_bypassed(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix);

  const int device_;
  TableExits& main_;
  TableExits* const followed_;
  const std::set<IpPrefix> captured_;  // Empty for all.
  RouteWriter inward_;
  RouteWriter outward_;
};

}  // namespace plantain
