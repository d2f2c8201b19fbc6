// Keeps the other boxes' prefixes in the router's own table, beside an IGP.
#pragma once

#include "core/forward/prefix_routes.hpp"
#include "runtime/fib/device_flushes.hpp"
#include "runtime/fib/igp_routes.hpp"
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
  int descriptor() const { return igp_routes_->descriptor(); }

  bool is_behind() const { return is_behind_; }
  const RouteWriter& writer() const { return installed_; }

 private:
  void place(const IpPrefix& prefix);

  const int device_;
  PrefixRoutes routes_{true};
  std::unique_ptr<IgpRoutes> igp_routes_;
  RouteWriter installed_;  // After that, so that its routes go first.
  DeviceFlushes flushes_;
  bool is_behind_ = true;
};

}  // namespace plantain
