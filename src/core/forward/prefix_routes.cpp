#include "core/forward/prefix_routes.hpp"

#include <algorithm>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/routing/graph.hpp"

namespace plantain {
namespace {

// Linux finds an IPv4 route's next hop in a list of all those with its device and metric, so adding routes
// with a gateway each takes quadratic time.
constexpr std::size_t kMostOwnGateways = 32;

bool is_single_address(const IpPrefix& prefix) { return prefix.length == prefix.address.bits(); }

bool leaves_some_out(const PrefixOwners::Standing& standing) {
  return standing.groups.withholding || standing.groups.withdrawn.any() || standing.bounds;
}

Cost distance_to(RouterId router, const ForwardingTable& table) {
  const RouteTable& routes = table.routes_to_owners();
  return reaches(routes, router) ? routes[raw(router)].distance : kUnusable;
}

// BIRD takes anything higher than INT32_MAX for unknown.
std::uint32_t metric_for(Cost cost) {
  Cost metric = without_penalty(cost);
  if (!is_clean(cost))
    metric += cost >= kSuspectPenalty ? PrefixRoutes::kSuspectMetric : PrefixRoutes::kLastResortMetric;
  return std::min<Cost>(metric, INT32_MAX);
}

}  // namespace

void PrefixRoutes::follow(ForwardingTable table) {
  const ForwardingTable before = std::exchange(table_, std::move(table));
  const PrefixOwners& owners = table_.prefixes->owners();
  has_started_ |= owners.is_settled();
  for (Rank& rank : ranks_) {
    for (auto& [owner, holding] : rank.holdings) {
      const PrefixOwners& earlier = before.prefixes->owners();
      const Cost distance = distance_to(owner, before);
      if (distance == distance_to(owner, table_) && earlier.standing_of(owner) == owners.standing_of(owner) &&
          (distance != kUnusable || earlier.start == owners.start))
        continue;
      holding.left = holding.prefixes.size();
      has_additions_ |=
          owner != table_.self && (distance == kUnusable || leaves_some_out(earlier.standing_of(owner)));
    }
  }
  const auto [added, removed] =
      table_.prefixes->since(before.prefixes ? *before.prefixes : PrefixTable({}, table_.self));
  for (const OwnedPrefix& claim : added) note(claim, true);
  for (const OwnedPrefix& claim : removed) note(claim, false);
}

void PrefixRoutes::avoid(std::shared_ptr<const DetourTest> is_detour) {
  if (is_detour != is_detour_) take_all_again(false);
  is_detour_ = std::move(is_detour);
}

void PrefixRoutes::note(const OwnedPrefix& claim, bool is_added) {
  Rank& rank = ranks_[claim.group != PrefixGroup::kConfigured];
  Holding& holding = rank.holdings[claim.owner];
  if (claim.prefix.address.family == IpFamily::kV4 && is_single_address(claim.prefix) &&
      (is_added ? holding.ipv4_addresses++ : --holding.ipv4_addresses) == kMostOwnGateways)
    holding.left = holding.prefixes.size();
  if (is_added) {
    holding.prefixes.insert(claim.prefix);
    if (holding.left != 0) ++holding.left;
  } else {
    PLANTAIN_INVARIANT(holding.prefixes.contains(claim.prefix));
    holding.prefixes.erase(holding.prefixes.find(claim.prefix));
    if (holding.prefixes.empty()) rank.holdings.erase(claim.owner);
  }
  has_additions_ |= is_added && claim.owner != table_.self;
  rank.changed.insert(claim.prefix);
}

std::vector<IpPrefix> PrefixRoutes::take_changed(std::size_t most) {
  std::vector<IpPrefix> taken;
  for (auto& [holdings, changed] : ranks_) {
    for (auto& [owner, holding] : holdings) {
      for (; holding.left > 0 && taken.size() < most; --holding.left) {
        const auto next = holding.prefixes.upper_bound(holding.last_taken);
        holding.last_taken =
            taken.emplace_back(next != holding.prefixes.end() ? *next : *holding.prefixes.begin());
      }
    }
    while (!changed.empty() && taken.size() < most) taken.push_back(changed.extract(changed.begin()).value());
  }
  has_additions_ &= taken.size() == most;
  return taken;
}

void PrefixRoutes::take_all_again(bool are_lost) {
  has_additions_ |= are_lost;
  for (Rank& rank : ranks_) {
    for (auto& [owner, holding] : rank.holdings) holding.left = holding.prefixes.size();
  }
}

std::optional<PrefixRoutes::Route> PrefixRoutes::route_for(const IpPrefix& prefix, bool may_detour) const {
  const PrefixTable::Way way = table_.prefixes->way_to(prefix, table_.routes_to_owners());
  if (!is_wildcard(prefix.address) && !is_routable(prefix.address)) return std::nullopt;
  if (way.is_awaited && !has_igp_) return Route{.is_awaited = true};
  if (way.owner == RouterId::kNone || way.owner == table_.self) return std::nullopt;
  if (!may_detour && is_detour_ && (*is_detour_)(prefix, way.owner)) return std::nullopt;
  // A lossy way stays: the IGP's is no better, and has no repair.
  const bool is_lossy = way.cost >= kLossyPenalty && way.cost < kSuspectPenalty;
  if (has_igp_ && (way.is_last_resort || !(is_clean(way.cost) || is_lossy))) return std::nullopt;
  return Route{metric_for(way.cost), gateway_for(prefix, way)};
}

// No address in a network can stand for it: that may be the host's own, or become another router's.
std::optional<IpAddress> PrefixRoutes::gateway_for(const IpPrefix& prefix,
                                                   const PrefixTable::Way& way) const {
  if (prefix.length == 0) return std::nullopt;
  const bool is_crowded = prefix.address.family == IpFamily::kV4 &&
                          ranks_[way.is_learnt].holdings.at(way.owner).ipv4_addresses > kMostOwnGateways;
  return is_single_address(prefix) && !is_crowded ? prefix.address
                                                  : gateway_naming(way.owner, prefix.address.family);
}

}  // namespace plantain
