#include "runtime/fib/table_exits.hpp"

#include <algorithm>

namespace plantain {
namespace {

using enum Exit::Kind;
using Outcome = TableCopy::Outcome;

constexpr std::uint32_t kOwnExitMetric = 1;

}  // namespace

bool concerns_host(const Exits& exits) {
  return std::ranges::any_of(exits, [](const Exit& exit) { return exit.kind != kBackbone; });
}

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
    if (exits.empty() && keeps_lost_routes_ && has_lost_route(position.prefix())) exits.push_back({kThrow});
    changes.push_back({position.prefix(), std::move(exits)});
  }
  editor_.apply(changes);
  return changes;
}

// Linux ignores a prefix's other routes while one selects by source, except for ::/0.
Exits TableExits::exits_of(const IpPrefix& prefix) const {
  const bool may_select = by_source_ == BySource::kFollowed && prefix.address.family == IpFamily::kV6;
  const KernelRoutes* routes = may_select ? copy_.routes_at(DumpPosition::by_source(prefix)) : nullptr;
  if (routes == nullptr) return read(DumpPosition::of(prefix)).exits;
  std::set<IpPrefix, std::greater<>> inner_first;
  for (const KernelRoute& route : *routes) inner_first.insert(route.by_source->sources);
  Exits exits;
  for (const IpPrefix& sources : inner_first) {
    for (const Exit& exit : read(DumpPosition::by_source(prefix), sources).exits)
      exits.emplace_back(exit).sources = sources;
  }
  if (prefix.length == 0) std::ranges::copy(read(DumpPosition::of(prefix)).exits, std::back_inserter(exits));
  return exits;
}

bool TableExits::has_lost_route(const IpPrefix& prefix) const {
  const KernelRoutes* routes = copy_.routes_at(DumpPosition::of(prefix));
  return routes != nullptr && std::ranges::any_of(*routes, [&](const KernelRoute& route) {
           return !route.is_written_by_router &&
                  copy_.outcome_of(route, prefix.address.family) == Outcome::kLost;
         });
}

TableExits::Reading TableExits::read(const DumpPosition& position, const IpPrefix& sources) const {
  Reading reading;
  const KernelRoutes* routes = copy_.routes_at(position);
  if (routes == nullptr) return reading;
  absl::InlinedVector<const KernelRoute*, 4> in_order;
  for (const KernelRoute& route : *routes) {
    if (!route.is_written_by_router && (!route.by_source || route.by_source->sources == sources))
      in_order.push_back(&route);
  }
  std::ranges::sort(in_order, {}, [](const KernelRoute* route) {
    return std::tuple(route->by_source ? route->by_source->metric : route->metric, -route->preference, route);
  });
  std::uint16_t rank = routes->front().is_written_by_router ? 1 : 0;
  for (std::size_t i = 0; i < in_order.size() && (reading.exits.empty() || reading.exits.back().kind <= kOwn);
       ++i) {
    if (i > 0 && !in_order[i]->is_sibling_of(*in_order[i - 1])) ++rank;
    take_in(*in_order[i], position.address.family, rank, reading);
  }
  return reading;
}

// The host chooses among its own next hops, so those of a rank make one exit.
void TableExits::take_in(const KernelRoute& route, IpFamily family, std::uint16_t rank,
                         Reading& reading) const {
  Exits& exits = reading.exits;
  const Outcome outcome = copy_.outcome_of(route, family);
  if (outcome == Outcome::kPassedOver) return;
  if (!route.is_unicast || outcome == Outcome::kBlackHoleObject)
    return exits.push_back({route.is_throw ? kThrow : kDiscard, rank});
  for (const KernelRoute::NextHop& hop : copy_.next_hops_of(route, family)) {
    const std::uint16_t weight = hop.extra_weight + 1;
    if (hop.interface == device_) {
      exits.push_back({kBackbone, rank, weight, hop.gateway});
    } else if (copy_.outcome_of(hop, family) == Outcome::kDelivered) {
      Exit* own = std::ranges::find(exits, kOwn, &Exit::kind);
      if (own == exits.end()) own = &exits.emplace_back(Exit{kOwn, rank, 0});
      if (own->rank != rank) continue;
      own->weight += weight;
      reading.own.push_back({.interface = hop.interface,
                             .gateway = hop.gateway,
                             .extra_weight = hop.extra_weight,
                             .encapsulation = hop.encapsulation});
    }
  }
}

std::optional<WrittenRoute> TableExits::own_route_for(const IpPrefix& prefix, const IpPrefix& sources) const {
  Reading reading =
      read(sources.length != 0 ? DumpPosition::by_source(prefix) : DumpPosition::of(prefix), sources);
  if (!concerns_host(reading.exits)) return std::nullopt;
  const bool is_throw = !has_kind(reading.exits, kOwn) && has_kind(reading.exits, kThrow);
  return WrittenRoute{kOwnExitMetric, std::move(reading.own), is_throw};
}

}  // namespace plantain
