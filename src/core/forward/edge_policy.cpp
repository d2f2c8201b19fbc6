#include "core/forward/edge_policy.hpp"

#include <algorithm>

#include "core/forward/exit_table.hpp"
#include "core/forward/prefix_table.hpp"

namespace plantain {

EdgePolicy::EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries,
                       PrefixCover own_sources)
    : source_check_(settings.source_check),
      extra_sources_(std::move(settings.extra_sources)),
      own_sources_(std::move(own_sources)),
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
  const ExitTable* exits = table.prefixes->exits();
  return (table.edge && table.edge->is_extra_source(source)) || table.prefixes->owns(source) ||
         (exits != nullptr && exits->has_own_exit(source));
}

}  // namespace plantain
