#include "runtime/fib/table_exits.hpp"

#include <algorithm>

namespace plantain {
namespace {

using enum Exit::Kind;
using Outcome = TableCopy::Outcome;

}  // namespace

std::vector<ExitEditor::Change> TableExits::update(int device) {
  device_ = device;
  copy_.set_own_device(device);
  std::vector<DumpPosition> touched = copy_.update();
  for (DumpPosition& position : touched) {
    if (position.is_by_source()) position = DumpPosition::of(position.prefix());
  }
  std::ranges::sort(touched);
  touched.erase(std::unique(touched.begin(), touched.end()), touched.end());
  std::vector<ExitEditor::Change> changes;
  changes.reserve(touched.size());
  for (const DumpPosition& position : touched) {
    Exits exits = exits_of(position.prefix());
    // The host still uses a route that only loses its packets.
    if (exits.empty() && has_lost_route(position.prefix())) exits.push_back({kThrow});
    changes.push_back({position.prefix(), std::move(exits)});
  }
  editor_.apply(changes);
  return changes;
}

// Linux ignores a prefix's other routes while one selects by source, except for ::/0.
Exits TableExits::exits_of(const IpPrefix& prefix) const {
  const bool is_ipv6 = prefix.address.family == IpFamily::kV6;
  const KernelRoutes* routes = is_ipv6 ? copy_.routes_at(DumpPosition::by_source(prefix)) : nullptr;
  Exits exits;
  if (routes != nullptr) {
    std::set<IpPrefix, std::greater<>> inner_first;
    for (const KernelRoute& route : *routes) inner_first.insert(route.by_source->sources);
    for (const IpPrefix& sources : inner_first) add_best(DumpPosition::by_source(prefix), sources, exits);
  }
  if (routes == nullptr || prefix.length == 0) add_best(DumpPosition::of(prefix), {}, exits);
  return exits;
}

bool TableExits::has_lost_route(const IpPrefix& prefix) const {
  const KernelRoutes* routes = copy_.routes_at(DumpPosition::of(prefix));
  return routes != nullptr && std::ranges::any_of(*routes, [&](const KernelRoute& route) {
           return !route.is_written_by_router &&
                  copy_.outcome_of(route, prefix.address.family) == Outcome::kLost;
         });
}

void TableExits::add_best(const DumpPosition& position, const IpPrefix& sources, Exits& exits) const {
  const KernelRoutes* routes = copy_.routes_at(position);
  if (routes == nullptr) return;
  absl::InlinedVector<const KernelRoute*, 4> in_order;
  for (const KernelRoute& route : *routes) {
    if (!route.is_written_by_router && (!route.by_source || route.by_source->sources == sources))
      in_order.push_back(&route);
  }
  std::ranges::sort(in_order, {}, [](const KernelRoute* route) {
    return std::tuple(route->by_source ? route->by_source->metric : route->metric, -route->preference, route);
  });
  for (const KernelRoute* route : in_order) {
    if (const auto kind = kind_of(*route, position.address.family)) return exits.push_back({*kind, sources});
  }
}

std::optional<Exit::Kind> TableExits::kind_of(const KernelRoute& route, IpFamily family) const {
  const Outcome outcome = copy_.outcome_of(route, family);
  if (outcome == Outcome::kPassedOver) return std::nullopt;
  if (!route.is_unicast || outcome == Outcome::kBlackHoleObject) return route.is_throw ? kThrow : kDiscard;
  for (const KernelRoute::NextHop& hop : copy_.next_hops_of(route, family)) {
    if (hop.interface == device_) return kBackbone;
    if (copy_.outcome_of(hop, family) == Outcome::kDelivered) return kOwn;
  }
  return std::nullopt;
}

}  // namespace plantain
