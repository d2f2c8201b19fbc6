#include "runtime/fib/kernel_table.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

KernelTable::KernelTable(std::uint32_t table, std::size_t limit, Withdraw withdraw)
    : limit_(limit), withdraw_(std::move(withdraw)), copy_(table, [this](std::optional<Via> lost) {
        close_failed_circuits();
        if (lost) ungrouped_.erase(*lost);
      }) {}

void KernelTable::set_takes_ipv6(bool takes_ipv6) {
  if (std::exchange(takes_ipv6_, takes_ipv6) != takes_ipv6) copy_.touch_ipv6_routes();
}

// Only the usual way of taking in every source counts: a route for each half.
bool KernelTable::can_deliver_by_source(const KernelRoutes& routes) const {
  const auto covers = [&](std::uint8_t half) {
    return std::ranges::count(routes, half, &KernelRoute::source_half) != 0;
  };
  return covers(1) && covers(2) && std::ranges::all_of(routes, [&](const KernelRoute& route) {
           return route.source_half == 0 || copy_.outcome_of(route, IpFamily::kV6) == Outcome::kDelivered;
         });
}

// Any route that selects by source hides the prefix's others, unless they are default routes
// (fib6_node_lookup()). Of the routes that are not passed over, IPv4 takes the first. IPv6 looks at those of
// the best metric, or else at all the others, and takes a black hole object or the first of the highest
// preference (find_rr_leaf()). That route hides all others but its siblings.
KernelTable::Delivery KernelTable::delivery_of(const DumpPosition& position) const {
  const IpFamily family = position.address.family;
  if (family == IpFamily::kV6) {
    if (!takes_ipv6_) return Delivery::kNone;
    if (const KernelRoutes* found = copy_.routes_at(DumpPosition::by_source(position.prefix()))) {
      if (can_deliver_by_source(*found)) return Delivery::kAll;
      if (position.prefix().length != 0) return Delivery::kNone;
    }
  }
  const KernelRoutes* entry = copy_.routes_at(position);
  if (entry == nullptr) return Delivery::kNone;
  const KernelRoutes& routes = *entry;
  const KernelRoute* taken = nullptr;
  for (const KernelRoute& route : routes) {
    if (taken != nullptr && taken->metric == routes.front().metric && route.metric != taken->metric) break;
    const Outcome outcome = copy_.outcome_of(route, family);
    if (outcome == Outcome::kPassedOver) continue;
    if (outcome == Outcome::kBlackHoleObject) return Delivery::kNone;
    if (family == IpFamily::kV4) return delivery_by(route, routes, family);
    if (taken == nullptr || route.preference > taken->preference) taken = &route;
  }
  return taken != nullptr ? delivery_by(*taken, routes, family) : Delivery::kNone;
}

KernelTable::Delivery KernelTable::delivery_by(const KernelRoute& taken, const KernelRoutes& routes,
                                               IpFamily family) const {
  bool delivers = false;
  bool loses = false;
  for (const KernelRoute& route : routes) {
    if (&route != &taken && !route.is_sibling_of(taken)) continue;
    delivers |= copy_.outcome_of(route, family) == Outcome::kDelivered;
    for (const KernelRoute::NextHop& hop : route.next_hops)
      loses |= copy_.outcome_of(hop, family) == Outcome::kLost;
  }
  if (!delivers) return Delivery::kNone;
  return loses ? Delivery::kShare : Delivery::kAll;
}

// The one that all of a prefix's routes use, so that it is surely lost when that fails.
std::optional<KernelTable::Via> KernelTable::circuit_of(const DumpPosition& position) const {
  if (position.address.family == IpFamily::kV6 &&
      copy_.routes_at(DumpPosition::by_source(position.prefix())) != nullptr)
    return std::nullopt;
  std::optional<Via> sole;
  const auto is_another = [&](Via via) { return std::exchange(sole, via).value_or(via) != via; };
  for (const KernelRoute& route : *copy_.routes_at(position)) {
    if (!route.is_unicast) continue;
    if (route.object != 0 && is_another(-Via{route.object})) return std::nullopt;
    for (const KernelRoute::NextHop& hop : route.next_hops) {
      if (is_another(hop.interface)) return std::nullopt;
    }
  }
  return sole;
}

PrefixGroup KernelTable::group_for(const DumpPosition& position, Delivery delivery) {
  if (delivery == Delivery::kShare) return PrefixGroup::kImpaired;
  const std::optional<Via> via = circuit_of(position);
  if (!via) return PrefixGroup::kLearnt;
  if (const auto open = circuits_.open().find(*via); open != circuits_.open().end()) return open->second;
  // Counting its routes takes as long as they are many, so it is done as seldom.
  const std::size_t earlier = ungrouped_[*via]++;
  if (earlier % (circuits_.least_size() / 4) != 0 || !copy_.has_users(*via, circuits_.least_size()))
    return PrefixGroup::kLearnt;
  const std::optional<PrefixGroup> group = circuits_.open(*via);
  if (!group) return PrefixGroup::kLearnt;
  ungrouped_.erase(*via);
  if (earlier > 0) copy_.touch_users_of(*via);
  return *group;
}

// If its routes have moved to another circuit, a flag would overtake the news of that.
void KernelTable::close_failed_circuits() {
  std::vector<Via> failed;
  for (const auto& [via, group] : circuits_.open()) {
    if (!copy_.is_working(via)) failed.push_back(via);
  }
  for (const Via via : failed) circuits_.close(via, copy_.has_users(via, CircuitGroups::kFewPrefixes));
  if (!failed.empty()) withdraw_(circuits_.withdrawn());
}

KernelTable::Changes KernelTable::update() {
  Changes changes;
  const auto report = [&](const DumpPosition& position, Delivery delivery) {
    const PrefixGroup group = group_for(position, delivery);
    const auto [entry, is_new] = reported_.emplace(position, group);
    if (!is_new && std::exchange(entry->second, group) == group) return;
    changes.added.push_back(position.prefix());
    changes.groups.push_back(group);
  };
  for (const DumpPosition& touched : copy_.update()) {
    const DumpPosition position = touched.is_by_source() ? DumpPosition::of(touched.prefix()) : touched;
    if (const Delivery delivery = delivery_of(position); delivery != Delivery::kNone) {
      reported_.contains(position) ? report(position, delivery) : void(waiting_.insert(position));
    } else if (waiting_.erase(position) == 0 && reported_.erase(position) != 0) {
      changes.removed.push_back(position.prefix());
    }
  }
  auto next = waiting_.begin();
  for (; next != waiting_.end() && reported_.size() < limit_; ++next) report(*next, delivery_of(*next));
  waiting_.erase(waiting_.begin(), next);
  return changes;
}

}  // namespace plantain
