#include "daemon/host/device_checks.hpp"

#include <spdlog/spdlog.h>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

void IcmpSourceCheck::run(const TunDevice& device, FirewallMonitor& firewall) const {
  if (!policy) return;
  const bool may_firewall_refuse = firewall.may_filter_by_route();
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const std::optional<IpAddress> source = policy->icmp_source(family);
    if (!source) continue;
    const bool is_refused = !kernel_accepts_source(*source, device.index(), may_firewall_refuse);
    if (policy->set_icmp_source_refused(family, is_refused) == is_refused) continue;
    if (!is_refused) {
      spdlog::info("ICMP errors come from {} again", to_string(*source));
      continue;
    }
    spdlog::log(
        std::ranges::count(configured, *source) != 0 ? spdlog::level::warn : spdlog::level::info,
        "the host would discard ICMP errors from {}, as its own address or by a reverse path filter, so "
        "they come from each packet's destination; icmp_sources can name an address that it routes into {}",
        to_string(*source), device.name());
  }
}

std::set<PortNumber> tunnelled_through(const TunDevice& device,
                                       const std::map<PortNumber, Destination>& links) {
  std::set<PortNumber> ports;
  for (const auto& [port, neighbor] : links) {
    const std::optional<KernelInterface> way = kernel_interface(kernel_way_to(neighbor));
    if (way && way->tunnel && kernel_way_to(*way->tunnel) == device.index()) ports.insert(port);
  }
  if (!ports.empty() && kernel_routes_by_marks()) ports.clear();
  return ports;
}

}  // namespace plantain
