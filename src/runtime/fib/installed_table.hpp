// Keeps the other boxes' prefixes in the router's own table, beside an IGP.
//
// The rules ask the main table before the router's (see Capture), and no rule compares two tables' prefixes.
// So a prefix that has a route there which is no longer also stands in a bypass, which comes before both.
#pragma once

#include "core/forward/prefix_routes.hpp"
#include "runtime/fib/device_flushes.hpp"
#include "runtime/fib/overlay_table.hpp"
#include "runtime/fib/route_writer.hpp"

namespace plantain {

class InstalledTable {
 public:
  InstalledTable(RouterId router, int device);

  void follow(const ForwardingTable& forwarding) { routes_.follow(forwarding); }
  void avoid(std::shared_ptr<const DetourTest> is_detour) { routes_.avoid(std::move(is_detour)); }
  // Somebody has removed some of its routes.
  void check_now();
  // A few milliseconds of work. Returns when there is more. Throws std::runtime_error.
  Instant step();
  // Readable when a step is due sooner.
  int descriptor() { return main_.copy().descriptor(); }

  bool is_behind() const { return is_behind_; }
  const RouteWriter& writer() const { return installed_; }

 private:
  void follow_main();
  void place(const IpPrefix& prefix);
  void place_in_bypass(const IpPrefix& prefix);

  const int device_;
  PrefixRoutes routes_{true};
  TableExits main_;
  std::set<IpFamily> unread_{IpFamily::kV4, IpFamily::kV6};
  OverlayTable bypass_;
  RouteWriter installed_;  // After that, so that its routes go first.
  DeviceFlushes flushes_;
  bool is_behind_ = true;
};

}  // namespace plantain
