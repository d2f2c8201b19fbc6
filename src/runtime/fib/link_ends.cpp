#include "runtime/fib/link_ends.hpp"

#include <algorithm>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

std::vector<IpPrefix> LinkEnds::update(const std::vector<Destination>& links) {
  std::map<IpAddress, std::uint8_t> found;
  const auto ask_about = [&](const Destination& end) {
    if (end.outlet.interface != 0) return;  // Linux passes over the routes by any other.
    const std::optional<RouteMessage> way = kernel_route_to(end);
    const bool is_hosts = way && !way->routes.empty() && !way->routes.front().is_written_by_router;
    found[end.endpoint.address] = is_hosts ? way->prefix.length : 0;
  };
  for (const Destination& link : links) {
    ask_about(link);
    const std::optional<KernelInterface> interface = kernel_interface(kernel_way_to(link));
    if (interface && interface->tunnel) ask_about(*interface->tunnel);
  }
  std::vector<std::pair<IpAddress, std::uint8_t>> changed;
  std::ranges::set_symmetric_difference(lengths_, found, std::back_inserter(changed));
  lengths_ = std::move(found);
  std::vector<IpPrefix> prefixes;
  for (const auto& [address, unused] : changed) {
    for (unsigned length = 0; length <= address.bits(); ++length)
      prefixes.push_back({address.masked(length), std::uint8_t(length)});
  }
  return prefixes;
}

bool LinkEnds::would_swallow(const IpPrefix& prefix) const {
  for (auto end = lengths_.lower_bound(prefix.address); end != lengths_.end() && prefix.contains(end->first);
       ++end) {
    if (prefix.length >= end->second) return true;
  }
  return false;
}

}  // namespace plantain
