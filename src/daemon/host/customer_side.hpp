// A router's side towards its customers, as the control thread sees it: the TUN device, which of its prefixes
// can be delivered, and what forwarding is told about sources and ICMP.
#pragma once

#include "core/control/control_plane.hpp"
#include "core/forward/prefix_cover.hpp"
#include "core/forward/prefix_routes.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/host/host_monitor.hpp"
#include "daemon/host/kernel_status.hpp"
#include "daemon/process/inbox.hpp"

namespace plantain {

class Succession;
class TableFollower;
class TableInstaller;

class CustomerSide {
 public:
  // Opens the TUN device, if there is one.
  CustomerSide(const RouterConfig& config, Succession& succession);
  ~CustomerSide();

  // Not for the control thread once it runs, since the kernel may keep the caller waiting.
  void set_device_mtu(const RouterConfig& config) const;
  const std::shared_ptr<TunDevice>& device() const { return device_; }
  // From now on, has the owner of `inbox` tell `plane` what can be delivered, or call one of the three.
  void watch(const std::shared_ptr<Inbox>& inbox, ControlPlane& plane,
             const std::function<void()>& prefixes_changed, const std::function<void()>& tunnels_changed,
             const std::function<void()>& policy_changed);
  void watch_links(const std::vector<PortSettings>& ports);
  // Whether the port's link is a tunnel that would run through the network itself.
  bool swallows(PortNumber port) const { return tunnelled_.contains(port); }
  // The kernel's table has more prefixes than a router can advertise.
  bool leaves_routes_out() const { return leaves_routes_out_; }
  void reconfigure(const RouterConfig& config);
  // For a stop that is no restart. A border gives up its single addresses, and its routes to others', so that
  // BGP turns away while it still forwards.
  void leave();

  // The configured ones, but for any that the device cannot deliver while the router has others.
  PrefixSet prefixes() const;
  std::shared_ptr<const ForwardingTable> with_policy(ForwardingTable table) const;
  // For each table that the control plane publishes. With `steps_aside`, the host gets no routes.
  void tell_host(const ForwardingTable& table, bool steps_aside);
  void avoid(std::shared_ptr<const DetourTest> is_detour);
  KernelStatus kernel_status() const;

 private:
  void make_policy();
  void brief_watch();

  const RouterId id_;
  const std::shared_ptr<TunDevice> device_;
  const PrefixCover device_prefixes_;
  const std::optional<std::uint32_t> table_;
  const std::shared_ptr<RecentDeliveries> deliveries_;
  PrefixSet configured_;
  PrefixSet without_device_;
  PrefixSet without_ipv6_;
  EdgePolicy::Settings edge_;
  EdgePolicy::Host host_;
  std::shared_ptr<const EdgePolicy> policy_;
  std::vector<IpAddress> configured_icmp_sources_;
  Capture capture_;
  std::optional<std::vector<IpPrefix>> captured_alone_;  // Its destinations, unless BGP or an IGP decides.
  KernelSettings kernel_;
  std::set<PortNumber> tunnelled_;
  bool leaves_routes_out_ = false;
  bool is_leaving_ = false;
  bool is_device_up_ = true;
  bool has_ipv6_ = true;  // The device.
  std::optional<HostMonitor> watch_;
  // Each from when it is first needed. The installer ends first, since an exit has little time.
  std::unique_ptr<TableFollower> follower_;
  std::unique_ptr<TableInstaller> installer_;
};

}  // namespace plantain
