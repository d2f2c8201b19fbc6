// Watches what the host can deliver: the TUN device, and the kernel table whose routes are advertised. It has
// a thread of its own, since the kernel can keep it waiting.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "common/base/time.hpp"
#include "daemon/host/device_checks.hpp"
#include "daemon/host/tunnel_probes.hpp"
#include "runtime/fib/capture.hpp"
#include "runtime/fib/kernel_table.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

class HostMonitor {
 public:
  // Called on the watch's thread.
  struct Listener {
    std::function<void(bool is_up)> device_changed;  // It counts as up until then.
    std::function<void(KernelTable::Changes)> routes_changed;
    KernelTable::Withdraw circuits_failed;
    std::function<void(IpFamily)> table_read;  // Once for each.
    std::function<void(bool is_over)> limit_crossed;
    std::function<void(std::set<PortNumber>)> tunnels_changed;  // See tunnelled_through().
    std::function<void(Capture::OwnSources)> own_sources_changed;
    std::function<void(bool has_ipv6)> ipv6_changed;  // Of the device, which counts as having it until then.
  };

  // Either may be missing.
  HostMonitor(std::shared_ptr<TunDevice> device, std::optional<std::uint32_t> table, Listener listener);
  ~HostMonitor();

  void set_icmp_source(IcmpSourceCheck check) { new_icmp_source_.put(std::move(check)); }
  void set_capture(Capture capture) { new_capture_.put(std::move(capture)); }
  void set_links(std::map<PortNumber, Destination> links) { new_links_.put(std::move(links)); }

 private:
  void run();
  void look_at_table();
  void poll_carriers();
  void end_first_reading();
  void look_at_device();
  void check_device();
  void check_ipv6();
  void keep_capture();
  void complain(const std::exception& error);

  std::shared_ptr<TunDevice> device_;
  std::optional<KernelTable> table_;
  Listener listener_;
  TunDevice::State state_ = TunDevice::State::kUp;
  bool has_ipv6_ = true;
  bool is_bare_ = false;  // Opened again, but with no address or route yet. It still counts as gone.
  Instant look_again_at_ = kNever;
  std::set<IpFamily> unread_{IpFamily::kV4, IpFamily::kV6};
  Instant check_at_{};
  LatestBox<IcmpSourceCheck> new_icmp_source_;
  IcmpSourceCheck icmp_source_;
  FirewallMonitor firewall_;
  LatestBox<Capture> new_capture_;
  std::optional<Capture> capture_;
  bool may_have_stray_routes_ = true;
  Capture::OwnSources own_sources_;
  std::set<std::string> warnings_;
  Instant keep_capture_at_{};
  LatestBox<std::map<PortNumber, Destination>> new_links_;
  std::map<PortNumber, Destination> links_;
  TunnelProbes probes_;
  std::set<PortNumber> tunnelled_;
  std::string last_complaint_;
  Mailbox<bool> stop_;
  std::thread thread_;
};

}  // namespace plantain
