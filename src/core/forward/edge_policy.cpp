#include "core/forward/edge_policy.hpp"

#include <algorithm>

#include "core/forward/prefix_table.hpp"

namespace plantain {

EdgePolicy::EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries)
    : EdgePolicy(std::move(settings), std::move(deliveries), Host{}) {}

EdgePolicy::EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries, Host host)
    : source_check_(settings.source_check),
      extra_sources_(std::move(settings.extra_sources)),
      host_(std::move(host)),
      icmp_sources_(std::move(settings.icmp_sources)),
      deliveries_(std::move(deliveries)) {}

std::optional<IpAddress> EdgePolicy::icmp_source(IpFamily family) const {
  const auto found = std::ranges::find(icmp_sources_, family, &IpAddress::family);
  return found != icmp_sources_.end() ? std::optional(*found) : std::nullopt;
}

IpAddress EdgePolicy::icmp_source_for(ByteView packet) const {
  const IpAddress destination = destination_of(packet);
  if (is_icmp_source_refused_[destination.family == IpFamily::kV6]) return destination;
  return icmp_source(destination.family).value_or(destination);
}

bool admits_source(const ForwardingTable& table, const IpAddress& source) {
  return (table.edge && table.edge->is_extra_source(source)) || table.prefixes->owns(source) ||
         (table.edge && table.edge->has_own_exit(source));
}

}  // namespace plantain
