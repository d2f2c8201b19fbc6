// Keeps the backbone's prefixes in a border's main table, beside BGP's routes. Each goes by the gateway that
// names its owner, which BGP copies to the routes that it resolves. They stay when the router ends, and its
// next life takes them over.
#pragma once

#include "core/forward/steady_routes.hpp"
#include "runtime/fib/device_flushes.hpp"
#include "runtime/fib/gateways.hpp"
#include "runtime/fib/quick_returns.hpp"
#include "runtime/fib/route_writer.hpp"

namespace plantain {

// As InstalledTable.
class BorderTable {
 public:
  BorderTable(RouterId router, int device);
  BorderTable(const BorderTable&) = delete;
  ~BorderTable() {
    installed_.abandon();
    next_hops_.abandon();
  }

  void follow(const ForwardingTable& forwarding) { routes_.wanted().follow(forwarding); }
  void check_now() {
    installed_.check_now();
    next_hops_.check_now();
  }
  Instant step();
  int descriptor() const { return flushes_.descriptor(); }

  bool is_behind() const { return is_behind_; }
  const RouteWriter& writer() const { return installed_; }

 private:
  void keep_shift(bool was_flushed, Instant now);
  void place(const IpPrefix& prefix, Instant now);

  const int device_;
  SteadyRoutes routes_;
  Gateways gateways_;
  RouteWriter installed_;
  RouteWriter next_hops_;
  DeviceFlushes flushes_;
  QuickReturns quick_returns_;
  Instant mend_gateways_at_{};
  bool is_behind_ = true;
  std::uint32_t losses_ = 0;
  std::uint32_t metric_shift_ = 0;
  Instant shifted_until_ = kNever;
  Instant awaits_bgp_until_{};
};

// For a border whose router is away: BGP loses its next hops, and the networks stay, so that no packet for
// either takes a shorter route.
void fence_single_addresses(RouterId router, int device, const std::function<bool()>& is_called_off);

}  // namespace plantain
