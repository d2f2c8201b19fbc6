#include "core/forward/edge_policy.hpp"

#include <algorithm>

#include "core/forward/prefix_table.hpp"

namespace plantain {

EdgePolicy::EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries)
    : settings_(std::move(settings)), deliveries_(std::move(deliveries)) {
  std::vector<IpPrefix> sorted = std::exchange(settings_.extra_sources, {});
  std::ranges::sort(sorted);
  for (const IpPrefix& prefix : sorted) {
    if (!is_extra_source(prefix.address)) settings_.extra_sources.push_back(prefix);
  }
}

bool EdgePolicy::is_extra_source(const IpAddress& source) const {
  const auto after = std::ranges::upper_bound(settings_.extra_sources, source, {}, &IpPrefix::address);
  return after != settings_.extra_sources.begin() && std::prev(after)->contains(source);
}

IpAddress EdgePolicy::icmp_source_for(ByteView packet) const {
  const IpAddress destination = destination_of(packet);
  const auto found = std::ranges::find(settings_.icmp_sources, destination.family, &IpAddress::family);
  return found != settings_.icmp_sources.end() ? *found : destination;
}

bool admits_source(const ForwardingTable& table, const IpAddress& source) {
  return table.prefixes->owns(source) || (table.edge && table.edge->is_extra_source(source));
}

}  // namespace plantain
