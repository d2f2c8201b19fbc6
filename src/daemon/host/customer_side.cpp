#include "daemon/host/customer_side.hpp"

#include <spdlog/spdlog.h>

#include "daemon/host/succession.hpp"
#include "daemon/host/table_follower.hpp"
#include "daemon/host/table_installer.hpp"
#include "runtime/fib/own_exits.hpp"

namespace plantain {
namespace {

// A network's first address is seldom a host's, and says which router speaks.
void add_icmp_sources(const PrefixSet& prefixes, std::vector<IpAddress>& sources) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const auto found = std::ranges::find_if(prefixes.sorted(), [&](const IpPrefix& prefix) {
      return prefix.address.family == family && prefix.length + 1U < prefix.address.bits() &&
             is_routable(prefix.address);
    });
    if (found != prefixes.sorted().end()) sources.push_back(found->address);
  }
}

// But for the IPv6 prefixes among `kept`.
PrefixSet without_ipv6(const PrefixSet& prefixes, const PrefixSet& kept) {
  const auto is_ipv4 = [](const IpPrefix& prefix) { return prefix.address.family == IpFamily::kV4; };
  const auto ipv6 = std::ranges::partition_point(prefixes.sorted(), is_ipv4);
  if (ipv6 == prefixes.sorted().end()) return prefixes;
  std::vector<IpPrefix> left(prefixes.sorted().begin(), ipv6);
  left.insert(left.end(), std::ranges::partition_point(kept.sorted(), is_ipv4), kept.sorted().end());
  return PrefixSet(std::move(left));
}

std::shared_ptr<TunDevice> open_device(const RouterConfig& config, Succession& succession) {
  if (config.access.tun.empty()) return nullptr;
  return std::make_shared<TunDevice>(config.access.tun, config.workers,
                                     config.kernel.is_border() ? DeviceKind::kTap : DeviceKind::kTun,
                                     succession.take_device());
}

KernelSettings tables_of(const RouterConfig& config) {
  return config.igp ? KernelSettings{.install_table = capture_table_of(config.router.id)} : config.kernel;
}

}  // namespace

CustomerSide::CustomerSide(const RouterConfig& config, Succession& succession)
    : id_(config.router.id),
      device_(open_device(config, succession)),
      device_prefixes_(config.access.tun_prefixes),
      table_(config.advertise_table),
      deliveries_(succession.deliveries()),
      host_{.is_border = config.kernel.is_border(),
            .has_own_exit = config.kernel.is_border() ? host_has_own_exit : nullptr} {
  set_device_mtu(config);
  reconfigure(config);
}

CustomerSide::~CustomerSide() = default;

void CustomerSide::watch(const std::shared_ptr<Inbox>& inbox, ControlPlane& plane,
                         const std::function<void()>& prefixes_changed,
                         const std::function<void()>& tunnels_changed,
                         const std::function<void()>& policy_changed) {
  if (!device_ && !table_) return;
  const auto device_changed = [=, this, &plane](bool is_up) {
    inbox->post([=, this, &plane] {
      is_device_up_ = is_up;
      device_prefixes_.empty() ? plane.withhold_prefixes(!is_up) : prefixes_changed();
    });
  };
  const auto routes_changed = [=, &plane](KernelTable::Changes changes) {
    inbox->post([&plane, held = std::move(changes)]() mutable {
      plane.learn_prefixes({std::move(held.added), std::move(held.removed), std::move(held.groups)});
    });
  };
  const auto circuits_failed = [=, &plane](const GroupSet& groups) {
    inbox->post([=, &plane] { plane.withdraw_groups(groups); });
  };
  const auto table_read = [=, &plane](IpFamily family) {
    inbox->post([=, &plane] { plane.end_first_reading(family); });
  };
  const auto limit_crossed = [=, this](bool is_over) {
    inbox->post([=, this] { leaves_routes_out_ = is_over; });
  };
  const auto take_tunnels = [=, this](const std::set<PortNumber>& ports) {
    inbox->post([=, this] {
      tunnelled_ = ports;
      tunnels_changed();
    });
  };
  const auto take_own_sources = [=, this](const Capture::OwnSources& sources) {
    inbox->post([=, this] {
      host_.addresses = PrefixCover(sources.addresses);
      host_.needs_guard = sources.needs_guard;
      make_policy();
      watch_->set_icmp_source({policy_, configured_icmp_sources_});
      policy_changed();
    });
  };
  const auto ipv6_changed = [=, this](bool has_ipv6) {
    inbox->post([=, this] {
      has_ipv6_ = has_ipv6;
      if (!without_ipv6_.shares_with(configured_)) prefixes_changed();
    });
  };
  if (table_) plane.begin_first_reading();
  watch_.emplace(device_, table_,
                 HostMonitor::Listener{device_changed, routes_changed, circuits_failed, table_read,
                                       limit_crossed, take_tunnels, take_own_sources, ipv6_changed});
  brief_watch();
}

void CustomerSide::make_policy() { policy_ = std::make_shared<EdgePolicy>(edge_, deliveries_, host_); }

void CustomerSide::brief_watch() {
  if (!watch_) return;
  watch_->set_icmp_source({policy_, configured_icmp_sources_});
  watch_->set_capture(capture_);
}

void CustomerSide::watch_links(const std::vector<PortSettings>& ports) {
  if (!watch_) return;
  std::map<PortNumber, Destination> links;
  for (const PortSettings& port : ports) {
    if (!port.roams && !is_loopback(port.neighbor_address.address))
      links[port.number] = {port.neighbor_address, port.outlet};
  }
  watch_->set_links(std::move(links));
}

// Threads are started before anything changes, since the host may refuse them.
void CustomerSide::reconfigure(const RouterConfig& config) {
  const KernelSettings tables = tables_of(config);
  if (tables.install_table && device_ && !installer_)
    installer_ = std::make_unique<TableInstaller>(device_, config.igp.has_value());
  std::optional<std::vector<IpPrefix>> captured_alone;
  if (device_ && config.capture.is_on() && !tables.install_table)
    captured_alone = config.capture.destinations;
  if ((captured_alone || host_.is_border) && !follower_)
    follower_ = std::make_unique<TableFollower>(id_, device_, host_.is_border);
  if (captured_alone != captured_alone_) follower_->follow(captured_alone);
  if (installer_) installer_->guard(id_, config.router.timers.dead);
  kernel_ = tables;
  captured_alone_ = std::move(captured_alone);
  configured_ = config.router.prefixes;
  if (!device_prefixes_.empty())
    without_device_ = PrefixSet(device_prefixes_.not_covered(configured_.sorted()));
  without_ipv6_ = device_ ? without_ipv6(configured_, without_device_) : configured_;
  edge_ = config.edge;
  configured_icmp_sources_ = edge_.icmp_sources;
  add_icmp_sources(configured_, edge_.icmp_sources);
  make_policy();
  capture_ = {config.router.id, config.capture, kernel_, table_};
  brief_watch();
}

void CustomerSide::set_device_mtu(const RouterConfig& config) const {
  if (device_ && !device_->set_mtu(config.router.largest_packet)) {
    spdlog::warn("cannot set the MTU of {0}; run `ip link set {0} mtu {1}`", device_->name(),
                 config.router.largest_packet);
  }
}

void CustomerSide::leave() {
  is_leaving_ = host_.is_border;
  if (is_leaving_) installer_->leave();
}

PrefixSet CustomerSide::prefixes() const {
  if (!is_device_up_ && !device_prefixes_.empty()) return without_device_;
  const PrefixSet& all = has_ipv6_ ? configured_ : without_ipv6_;
  if (!is_leaving_) return all;
  std::vector<IpPrefix> networks;
  std::ranges::copy_if(all.sorted(), std::back_inserter(networks),
                       [](const IpPrefix& prefix) { return prefix.length < prefix.address.bits(); });
  return PrefixSet(std::move(networks));
}

std::shared_ptr<const ForwardingTable> CustomerSide::with_policy(ForwardingTable table) const {
  table.edge = policy_;
  return std::make_shared<ForwardingTable>(std::move(table));
}

void CustomerSide::tell_host(const ForwardingTable& table, bool steps_aside) {
  if (installer_) installer_->install(table, steps_aside);
}

void CustomerSide::avoid(std::shared_ptr<const DetourTest> is_detour) {
  if (installer_) installer_->avoid(std::move(is_detour));
}

KernelStatus CustomerSide::kernel_status() const {
  KernelStatus status{kernel_};
  if (installer_) {
    status.installed_routes = installer_->installed();
    status.refused_routes = installer_->refused();
    status.is_behind = installer_->is_behind();
  }
  return status;
}

}  // namespace plantain
