#include "runtime/kernel_table.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr int kUnnamed = 0;

}  // namespace

void KernelTable::read_again(int interface) {
  if (interface == kAll) {
    notices_.discard();
    interfaces_.clear();
    for (const KernelInterface& found : kernel_interfaces()) interfaces_[found.index] = found;
    used_interfaces_.clear();
  }
  // A notice can go out before the routes that it dooms have gone. This waits for the lock that covers both.
  kernel_interface("lo");
  absl::erase_if(ways_, [&](const Way& way) {
    if (interface != kAll && way.next_hop.interface != interface) return false;
    touched_.push_back(way.prefix);
    return true;
  });
  for_each_kernel_route(table_, interface, [this](const KernelRoute& route) {
    note({RouteNotice::Change::kAdded, route});
  });
  std::erase_if(in_doubt_, [&](int other) { return interface == kAll || other == interface; });
}

void KernelTable::note(const RouteNotice& notice) {
  const KernelRoute& route = notice.route;
  const bool is_local =
      route.prefix.address != IpAddress{route.prefix.address.family} && !is_routable(route.prefix.address);
  if (route.table != table_ || is_local) return;
  touched_.push_back(route.prefix);
  if (notice.change == RouteNotice::Change::kReplaced) {
    auto way = ways_.lower_bound({route.prefix, route.metric});
    while (way != ways_.end() && way->prefix == route.prefix && way->metric == route.metric)
      way = ways_.erase(way);
  }
  for (const KernelRoute::NextHop& next_hop : route.next_hops) {
    const Way way{route.prefix, route.metric, route.is_unicast, next_hop};
    if (notice.change == RouteNotice::Change::kRemoved) {
      ways_.erase(way);
    } else {
      ways_.insert(way);
      if (route.is_unicast) used_interfaces_.insert(next_hop.interface);
    }
  }
}

// The kernel removes or revives some of an interface's routes without notice.
void KernelTable::note(const InterfaceNotice& notice) {
  const KernelInterface& now = notice.interface;
  const KernelInterface before = std::exchange(interfaces_[now.index], now);
  if (before.is_up == now.is_up && before.has_carrier == now.has_carrier) return;
  // Without it go whole routes of several next hops, and those that do not say which they have.
  const bool reaches_others =
      (!now.is_up && used_interfaces_.contains(now.index)) || used_interfaces_.contains(kUnnamed);
  in_doubt_.insert(reaches_others ? kAll : now.index);
  // What comes back may have lost its routes meanwhile, so it waits for the table to be read.
  if (now.has_carrier || !used_interfaces_.contains(now.index)) return;
  for (const Way& way : ways_) {
    if (way.next_hop.interface == now.index) touched_.push_back(way.prefix);
  }
}

void KernelTable::poll_carriers() {
  for (const int index : used_interfaces_) {
    const auto known = interfaces_.find(index);
    if (known == interfaces_.end() || known->second.is_reported_promptly) continue;
    if (const auto interface = kernel_interface(known->second.name)) note(InterfaceNotice{*interface});
  }
}

bool KernelTable::leads_out(int interface) const {
  if (interface == kUnnamed) return true;  // The kernel removes a next hop object that loses its carrier.
  const auto known = interfaces_.find(interface);
  return known != interfaces_.end() && known->second.has_carrier && known->second.name != own_device_;
}

// A black hole with a better metric hides the routes after it.
bool KernelTable::can_deliver(const IpPrefix& prefix) const {
  for (auto way = ways_.lower_bound({prefix}); way != ways_.end() && way->prefix == prefix && way->is_unicast;
       ++way) {
    if (leads_out(way->next_hop.interface)) return true;
  }
  return false;
}

KernelTable::Changes KernelTable::update() {
  if (is_in_doubt() && touched_.empty()) read_again(*in_doubt_.begin());
  notices_.read(
      [this](const KernelNotice& notice) { std::visit([this](const auto& one) { note(one); }, notice); });
  Changes changes;
  for (const IpPrefix& prefix : std::exchange(touched_, {})) {
    if (can_deliver(prefix)) {
      if (deliverable_.insert(prefix).second) changes.added.push_back(prefix);
    } else if (deliverable_.erase(prefix) != 0) {
      changes.removed.push_back(prefix);
    }
  }
  return changes;
}

}  // namespace plantain
