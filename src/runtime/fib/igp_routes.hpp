// Follows the main table for a router beside an IGP, and leads the boxes' prefixes round the routes there
// that are no longer.
//
// The rules ask the main table before the router's (see Capture), and no rule compares two tables' prefixes.
// So such a prefix also stands in a table that comes before both, with throws for the longer routes.
#pragma once

#include "common/base/ids.hpp"
#include "runtime/fib/overlay_table.hpp"

namespace plantain {

class IgpRoutes {
 public:
  IgpRoutes(RouterId router, int device, const RouteWriter& installed);
  IgpRoutes(const IgpRoutes&) = delete;

  // For one that `installed` may have gained or lost.
  void place(const IpPrefix& prefix);
  // For when somebody may have removed the routes by the device.
  void put_back() { bypass_.put_back_routes(); }
  // For exactly this prefix.
  bool has_route(const IpPrefix& prefix);
  // Tells of each prefix whose routes may have changed. Returns when there is more to do. Throws
  // std::runtime_error.
  Instant step(const std::function<void(const IpPrefix&)>& changed);
  // Readable when a step is due sooner.
  int descriptor() { return main_.copy().descriptor(); }
  bool has_read_main() const { return unread_.empty(); }
  bool has_backlog() const { return bypass_.has_backlog(); }

 private:
  const int device_;
  const RouteWriter& installed_;
  TableExits main_;
  OverlayTable bypass_;
  std::set<IpFamily> unread_{IpFamily::kV4, IpFamily::kV6};
};

}  // namespace plantain
