#include "runtime/table_exits.hpp"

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
  std::ranges::sort(touched);
  touched.erase(std::unique(touched.begin(), touched.end()), touched.end());
  std::vector<ExitEditor::Change> changes;
  for (const DumpPosition& position : touched) {
    if (!position.is_by_source()) changes.push_back({position.prefix(), read(position).exits});
  }
  editor_.apply(changes);
  return changes;
}

TableExits::Reading TableExits::read(const DumpPosition& position) const {
  Reading reading;
  const KernelRoutes* routes = copy_.routes_at(position);
  if (routes == nullptr) return reading;
  absl::InlinedVector<const KernelRoute*, 4> in_order;
  for (const KernelRoute& route : *routes) {
    if (!route.is_written_by_router) in_order.push_back(&route);
  }
  std::ranges::sort(in_order, {}, [](const KernelRoute* route) {
    return std::tuple(route->metric, -route->preference, route);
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
      if (!hop.is_encapsulated) reading.own.push_back({hop.interface, hop.gateway, hop.extra_weight});
    }
  }
}

// An exit that cannot be copied refuses its packets, rather than leave them to a shorter route.
std::optional<WrittenRoute> TableExits::own_route_for(const IpPrefix& prefix) const {
  Reading reading = read(DumpPosition::of(prefix));
  if (!concerns_host(reading.exits)) return std::nullopt;
  const bool is_throw = !has_kind(reading.exits, kOwn) && has_kind(reading.exits, kThrow);
  return WrittenRoute{kOwnExitMetric, std::move(reading.own), is_throw};
}

}  // namespace plantain
