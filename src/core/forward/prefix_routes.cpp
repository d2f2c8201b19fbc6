#include "core/forward/prefix_routes.hpp"

#include <algorithm>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/routing/graph.hpp"

namespace plantain {
namespace {

Cost distance_to(RouterId router, const ForwardingTable& table) {
  const RouteTable& routes = table.routes_to_owners();
  return reaches(routes, router) ? routes[raw(router)].distance : kUnusable;
}

std::uint32_t metric_for(Cost cost, bool is_last_resort) {
  return std::min<Cost>(without_penalty(cost) + (is_last_resort ? PrefixRoutes::kLastResortMetric : 0),
                        PrefixRoutes::kHighestMetric);
}

}  // namespace

void PrefixRoutes::follow(ForwardingTable table) {
  const ForwardingTable before = std::exchange(table_, std::move(table));
  const PrefixOwners& owners = table_.prefixes->owners();
  has_started_ |= owners.is_settled();
  is_alone_ = true;
  for (std::size_t router = 0; is_alone_ && router < table_.routes->size(); ++router)
    is_alone_ = !can_reach(RouterId(router));
  for (Rank& rank : ranks_) {
    for (auto& [owner, holding] : rank.holdings) {
      const PrefixOwners& earlier = before.prefixes->owners();
      const Cost distance = distance_to(owner, before);
      if (distance == distance_to(owner, table_) && earlier.standing_of(owner) == owners.standing_of(owner) &&
          (distance != kUnusable || earlier.start == owners.start))
        continue;
      holding.left = holding.prefixes.size();
    }
  }
  const auto [added, removed] =
      table_.prefixes->since(before.prefixes ? *before.prefixes : PrefixTable({}, table_.self));
  for (const OwnedPrefix& claim : added) note(claim, true);
  for (const OwnedPrefix& claim : removed) note(claim, false);
}

void PrefixRoutes::avoid(std::shared_ptr<const DetourTest> is_detour) {
  if (is_detour != is_detour_) take_all_again();
  is_detour_ = std::move(is_detour);
}

void PrefixRoutes::note(const OwnedPrefix& claim, bool is_added) {
  Rank& rank = ranks_[claim.group != PrefixGroup::kConfigured];
  Holding& holding = rank.holdings[claim.owner];
  if (is_added) {
    holding.prefixes.insert(claim.prefix);
    if (holding.left != 0) ++holding.left;
  } else {
    PLANTAIN_INVARIANT(holding.prefixes.contains(claim.prefix));
    holding.prefixes.erase(holding.prefixes.find(claim.prefix));
    if (holding.prefixes.empty()) rank.holdings.erase(claim.owner);
  }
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
  return taken;
}

void PrefixRoutes::take_all_again() {
  for (Rank& rank : ranks_) {
    for (auto& [owner, holding] : rank.holdings) holding.left = holding.prefixes.size();
  }
}

bool PrefixRoutes::may_hold_next_hop(const IpPrefix& prefix, RouterId owner) const {
  constexpr std::size_t kFew = 1000;
  const auto found = ranks_[0].holdings.find(owner);
  return found != ranks_[0].holdings.end() && found->second.prefixes.contains(prefix) &&
         (prefix.length == prefix.address.bits() || found->second.prefixes.size() <= kFew);
}

bool PrefixRoutes::is_suspect(RouterId router) const {
  return distance_to(router, table_) >= kSuspectPenalty;
}

bool PrefixRoutes::is_drained(RouterId router) const {
  const PrefixOwners& owners = table_.prefixes->owners();
  const GroupStates& groups = owners.standing_of(router).groups;
  return groups.last_resort && !groups.starting && owners.is_settled();
}

std::optional<PrefixRoutes::Route> PrefixRoutes::route_for(const IpPrefix& prefix, bool may_detour) const {
  const PrefixTable::Way way = table_.prefixes->way_to(prefix, table_.routes_to_owners());
  if (!is_wildcard(prefix.address) && !is_routable(prefix.address)) return std::nullopt;
  const bool stands_in = !has_igp_ && (way.stands_in || prefix.length == 0);
  if (way.is_awaited && !has_igp_)
    return Route{.metric = stands_in ? kStandInMetric : kLastResortMetric, .is_passing = true};
  if (way.owner == RouterId::kNone || way.owner == table_.self) return std::nullopt;
  if (!may_detour && is_detour_ && (*is_detour_)(prefix, way.owner)) return std::nullopt;
  // A lossy way stays: the IGP's is no better, and has no repair.
  const bool is_lossy = way.cost >= kLossyPenalty && way.cost < kSuspectPenalty;
  if (has_igp_ && (way.is_last_resort || !(is_clean(way.cost) || is_lossy))) return std::nullopt;
  const bool is_passing =
      way.cost >= kSuspectPenalty || table_.prefixes->owners().standing_of(way.owner).groups.starting;
  return Route{stands_in ? kStandInMetric : metric_for(way.cost, !is_passing && !is_clean(way.cost)),
               way.owner, is_passing};
}

}  // namespace plantain
