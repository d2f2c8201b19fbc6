// Keeps the backbone's reachable prefixes in `install_table`.
//
// The host gives a captured packet that finds no route there to BGP's table, which may send it to an
// upstream. So between the two stands the router's table of held prefixes, which BGP does not see. It leads
// into the device whatever is the backbone's though it is not installed, and everything while routes may be
// missing.
//
// Behind that stands the fence, which refuses the packets of all those prefixes. It takes none while their
// routes by the device work, and it stays when the router ends.
#pragma once

#include "core/forward/prefix_routes.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/fib/igp_routes.hpp"
#include "runtime/fib/link_ends.hpp"
#include "runtime/fib/quick_returns.hpp"
#include "runtime/fib/route_writer.hpp"

namespace plantain {

class InstalledTable {
 public:
  // What it has to allow for on the host.
  struct Surroundings {
    bool follows_table = false;
    CaptureSettings capture;
    std::vector<Destination> links;
    std::shared_ptr<const DetourTest> is_detour;
    bool has_lost_exits = false;  // The followed table had IPv4 routes by the device, and has none now.

    bool operator==(const Surroundings&) const = default;
  };

  InstalledTable(std::uint32_t table, RouterId router, int device, bool has_igp);
  InstalledTable(const InstalledTable&) = delete;
  ~InstalledTable() { fence_.abandon(); }

  void follow(const ForwardingTable& forwarding) { routes_.follow(forwarding); }
  void set_surroundings(const Surroundings& surroundings);
  // Somebody has removed some of its routes.
  void check_now();
  // A few milliseconds of work. Returns when there is more. Throws std::runtime_error.
  Instant step();
  // Readable when a step is due sooner.
  int descriptor() const { return igp_routes_ ? igp_routes_->descriptor() : notices_.descriptor(); }

  bool is_behind() const { return is_behind_; }
  std::size_t written() const { return installed_.written(); }
  std::size_t refused() const { return installed_.refused(); }

 private:
  bool spares_links() const;
  std::optional<PrefixRoutes::Route> route_for(const IpPrefix& prefix) const;
  void place(const IpPrefix& prefix);
  void hold_everything(bool holds);
  void remove_leftovers();
  void look_at_links(Instant now);
  bool may_have_lost_routes();
  void shift_metrics(std::uint32_t shift, Instant until);

  const std::uint32_t table_;
  const int device_;
  const bool has_igp_;
  Surroundings surroundings_;
  PrefixRoutes routes_;
  RouteWriter fence_;
  RouteWriter held_;
  std::unique_ptr<IgpRoutes> igp_routes_;  // Only beside an IGP.
  RouteWriter installed_;                  // After that, so that its routes go first.
  std::set<IpPrefix> everything_;          // All that is captured, while that is held.
  LinkEnds link_ends_;
  Instant look_at_links_at_{};
  KernelNotices notices_{KernelNotices::Topics::kInterfacesAndIpv4Addresses};
  bool was_device_down_ = false;
  bool may_have_leftovers_ = true;
  bool is_behind_ = true;
  std::uint32_t losses_ = 0;
  std::uint32_t metric_shift_ = 0;
  Instant shifted_until_ = kNever;
  QuickReturns quick_returns_;
};

}  // namespace plantain
