#include "daemon/shell/device_checks.hpp"

#include <spdlog/spdlog.h>

#include "runtime/netlink.hpp"

namespace plantain {

void IcmpSourceCheck::run(const TunDevice& device) const {
  const std::optional<IpAddress> source = policy ? policy->icmp_source(IpFamily::kV4) : std::nullopt;
  if (!source) return;
  const bool is_refused = !kernel_accepts_source(*source, device.index());
  if (policy->set_icmp_source_refused(is_refused) == is_refused) return;
  if (!is_refused) return spdlog::info("ICMP errors come from {} again", to_string(*source));
  spdlog::log(is_configured ? spdlog::level::warn : spdlog::level::info,
              "the host would discard ICMP errors from {}, as its own address or by rp_filter, so they come "
              "from each "
              "packet's destination; icmp_sources can name an address that it routes into {}",
              to_string(*source), device.name());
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
