#include "core/balance/ways_round.hpp"

#include <algorithm>
#include <utility>

#include "core/balance/displaced_routes.hpp"
#include "core/balance/overrun_watch.hpp"
#include "core/balance/price_scale.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// A router of 0.8.0 never says when a link that it found full would have room.
constexpr Duration kBlindRetry = 1min;

// Removes that router's entries, and returns them.
template <typename Map>
Map take_entries(Map& map, RouterId origin) {
  const auto first = map.lower_bound({origin, PortNumber::kNone});
  const auto last = map.upper_bound({origin, PortNumber{UINT8_MAX}});
  Map taken(first, last);
  map.erase(first, last);
  return taken;
}

}  // namespace

std::vector<PortNumber> WaysRound::hear(RouterId origin, const LoadReport& report, Instant now) {
  std::vector<PortNumber> risen;
  auto old = take_entries(priced_since_, origin);
  for (const LinkPrice& link : report) {
    if (link.steps == 0) continue;
    const Address address{origin, link.port};
    if (link.steps > load_of(address).steps) risen.push_back(link.port);
    priced_since_[address] = old.try_emplace(address, now).first->second;
  }
  loads_.erase(origin);
  if (!report.empty()) loads_[origin] = report;
  return risen;
}

void WaysRound::hear(RouterId origin, const OverrunReport& report, Instant now) {
  auto old = take_entries(overruns_, origin);
  for (const Overrun& link : report.links) {
    const DatedOverrun& before = old[{origin, link.port}];
    const bool is_heavy = !link.is_over && !carriage_of(link).is_responsive();
    overruns_[{origin, link.port}] = {link, link.is_over ? kNever : std::min(before.since, now),
                                      is_heavy ? std::min(before.heavy_since, now) : kNever};
  }
  awaited_.erase(origin);
  if (!report.awaited.empty()) awaited_[origin] = report.awaited;
}

bool WaysRound::is_awaited(Address link) const {
  return std::ranges::any_of(awaited_,
                             [&](const auto& by) { return std::ranges::count(by.second, link) > 0; });
}

LinkPrice WaysRound::load_of(Address link) const {
  const auto report = loads_.find(link.router);
  if (report == loads_.end()) return {};
  const auto found = std::ranges::find(report->second, link.port, &LinkPrice::port);
  return found == report->second.end() ? LinkPrice{} : *found;
}

// A router of 0.8.0 floods no rate and no overrun, only a price.
bool WaysRound::is_full_by_price(Address other) const {
  const LinkPrice link = load_of(other);
  return link.rate == 0 &&
         (link.price() > kPriceWhenFull || link.fullness_percent > 100 * (1 + Carriage::kMostResponsiveLoss));
}

bool WaysRound::loses_over(Address other, double share) const {
  const auto found = overruns_.find(other);
  if (found == overruns_.end()) return is_full_by_price(other);
  const Overrun& overrun = found->second.fact;
  return overrun.lost > share * carriage_of(overrun).offered();
}

// TCP fills any way, so that a link is overrun proves nothing. What it delivers more, and loses, does.
bool WaysRound::does_worse(Address other, const Carriage& carriage, const Absence& absence,
                           Instant now) const {
  const bool is_out = absence.since != kNever;
  const auto found = overruns_.find(other);
  if (found == overruns_.end() || (is_out && found->second.fact.is_over)) {
    if (is_out) return is_full_by_price(other);
    const LinkPrice link = load_of(other);
    return link.rate > 0 ? link.rate - link.load() < carriage.delivered : link.steps > 0;
  }
  const auto& [overrun, since, heavy_since] = found->second;
  const bool was_full_before = !overrun.is_over && since <= absence.since;
  const double room = was_full_before ? 0 : overrun.room;
  const bool is_past_trial = is_out && now > absence.since + kTrialTime;
  if (room >= (is_past_trial && !carriage.is_responsive() ? carriage.offered() : carriage.delivered))
    return false;
  if (overrun.delivered < carriage.delivered) return true;
  const bool loses_more = overrun.lost > carriage.lost;
  // Later, the load that a link had before it was overrun includes the traffic that came to it. And TCP
  // that starts overshoots.
  if (is_past_trial) return loses_more && now - kTrialTime / 2 >= heavy_since;
  return loses_more || carriage.is_responsive();
}

WayRound WaysRound::round(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph,
                          Absence& absence, Instant now) const {
  return search(link, remedy, graph, absence, [&](Address other, bool is_backwards) {
    if (absence.since != kNever && is_full_by_price(other)) absence.next_trial = now + kBlindRetry;
    if (other == absence.culprit && now < absence.next_trial) return true;
    return is_backwards ? loses_over(other, Carriage::kMostResponsiveLoss)
                        : does_worse(other, carriage, absence, now);
  });
}

bool WaysRound::is_needed(Address link, double harm, const Graph& graph, Absence& absence) const {
  // Its own return is what relieved the culprit, so it stays while that has no room for what it carries.
  if (absence.culprit) {
    const LinkPrice culprit = load_of(*absence.culprit);
    if (culprit.rate > 0 && load_of(link).load() * (1 - harm) > culprit.sure_room() &&
        search(link, Remedy::kLastResort, graph, absence, [blamed = *absence.culprit](Address other, bool) {
          return other == blamed;
        }) == WayRound::kWorse)
      return true;
  }
  const auto is_worse = [&](Address other, bool) { return loses_over(other, harm); };
  const auto is_candidate = [&](const auto& entry) { return is_worse(entry.first, false); };
  const bool is_needed =
      (std::ranges::any_of(overruns_, is_candidate) || std::ranges::any_of(priced_since_, is_candidate)) &&
      search(link, Remedy::kLastResort, graph, absence, is_worse) == WayRound::kWorse;
  if (!is_needed) absence.culprit.reset();
  return is_needed;
}

WayRound WaysRound::search(Address link, Remedy remedy, const Graph& graph, Absence& absence,
                           Test is_worse) const {
  const GraphShape& shape = *graph.shape;
  const EdgeIndex index = shape.edge_at(link);
  if (index == kNoEdge) return WayRound::kNone;
  const Edge& edge = shape.edges()[index];
  std::vector<EdgeIndex> left{index};
  if (remedy == Remedy::kLastResort) left.push_back(edge.reverse);
  Graph without = graph;
  for (const EdgeIndex way : left) without.costs.set(way, kUnusable);
  const RouteTree tree(without, edge.from);
  const Cost limit = remedy == Remedy::kLastResort ? kLossyPenalty : kDearerCost;
  if (tree[edge.to].distance >= limit) return WayRound::kNone;

  std::vector<Address> route;
  for (const EdgeIndex hop : tree.route_to(shape, edge.to)) route.push_back(shape.near_end(hop));
  if (std::exchange(absence.route, route) != route && !absence.route.empty()) {
    absence.inherits.clear();
    absence.culprit.reset();
  }
  const auto blame = [&](Address other) {
    absence.culprit = other;
    return WayRound::kWorse;
  };
  for (const Address hop : route) {
    if (is_worse(hop, false)) return blame(hop);
    const Address back = shape.far_end(shape.edge_at(hop));
    if (left.size() > 1 && is_worse(back, true)) return blame(back);
  }
  if (absence.culprit && is_worse(*absence.culprit, false)) return WayRound::kWorse;

  // Routers further back may take other ways than this one would.
  const auto is_to_blame = [&](Address other, Instant since) {
    if (since < absence.since || since - absence.since >= kTrialTime || !is_worse(other, false)) return false;
    const EdgeIndex filled = shape.edge_at(other);
    if (filled == kNoEdge || without.costs[filled] >= kSuspectPenalty) return false;
    const auto [known, is_new] = absence.inherits.try_emplace(other);
    if (is_new) {
      known->second = std::ranges::any_of(left, [&](EdgeIndex way) {
        return may_inherit_routes(without, way,
                                  way == index ? absence.cost : without_penalty(graph.costs[way]), filled);
      });
    }
    return known->second;
  };
  if (absence.since != kNever) {
    for (const auto& [other, dated] : overruns_) {
      if (is_to_blame(other, dated.since)) return blame(other);
    }
    for (const auto& [other, since] : priced_since_) {
      if (is_to_blame(other, since)) return blame(other);
    }
  }
  return WayRound::kOpen;
}

}  // namespace plantain
