#include "core/balance/ways_round.hpp"

#include <algorithm>
#include <utility>

#include "core/balance/overrun_watch.hpp"
#include "core/balance/price_scale.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// Nothing tells when traffic has new destinations, or when a link of 0.8.0 that was full would have room.
constexpr Duration kBlindRetry = 1min;
// Each costs a route tree at every reading.
constexpr std::size_t kMostFurtherWays = 3;

// A price outlasts its load by seconds.
bool is_priced_for_load(const LinkPrice& link) { return link.steps > 0 && link.fullness_percent > 50; }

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
  take_entries(former_rates_, origin);
  for (const FormerRates& link : report.former) former_rates_[{origin, link.port}] = link;
}

std::optional<double> WaysRound::room_wanted_on(Address link) const {
  std::optional<double> least;
  for (const auto& [router, links] : awaited_) {
    for (const AwaitedLink& each : links) {
      if (each.link == link && (least.value_or(0) == 0 || (each.wanted > 0 && each.wanted < *least)))
        least = each.wanted;
    }
  }
  return least;
}

std::span<const AwaitedLink> WaysRound::awaited_by(RouterId router) const {
  const auto found = awaited_.find(router);
  return found != awaited_.end() ? std::span(found->second) : std::span<const AwaitedLink>{};
}

bool WaysRound::is_awaited_by(RouterId router, Address link) const {
  return std::ranges::count(awaited_by(router), link, &AwaitedLink::link) > 0;
}

FormerRates WaysRound::former_rates(Address link) const {
  const auto found = former_rates_.find(link);
  return found == former_rates_.end() ? FormerRates{} : found->second;
}

WaysRound::DatedOverrun WaysRound::overrun_of(Address link) const {
  const auto found = overruns_.find(link);
  return found == overruns_.end() ? DatedOverrun{} : found->second;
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
  return link.rate == 0 && is_priced_for_load(link) &&
         (link.price() > kPriceWhenFull || link.fullness_percent > 100 * (1 + Carriage::kMostResponsiveLoss));
}

bool WaysRound::loses_over(Address link, double share) const {
  const auto found = overruns_.find(link);
  if (found == overruns_.end()) return is_full_by_price(link);
  const Overrun& overrun = found->second.fact;
  return !overrun.is_over && overrun.lost > share * carriage_of(overrun).offered();
}

bool WaysRound::any_loses_over(double share) const {
  const auto loses = [&](const auto& entry) { return loses_over(entry.first, share); };
  return std::ranges::any_of(overruns_, loses) || std::ranges::any_of(priced_since_, loses);
}

double WaysRound::room_on(Address link) const {
  if (const auto found = overruns_.find(link); found != overruns_.end())
    return found->second.fact.is_over ? found->second.fact.room : 0;
  const LinkPrice load = load_of(link);
  if (load.is_full || is_full_by_price(link)) return 0;
  return load.rate > 0 ? std::max(load.rate - load.load(), 0.0) : kUnpaced;
}

// TCP fills any way, so that a link is overrun proves nothing. What it delivers more, and loses, does.
bool WaysRound::does_worse(Address other, const Carriage& carriage, const Absence& absence,
                           Instant now) const {
  const bool is_out = absence.since != kNever;
  const auto found = overruns_.find(other);
  if (found == overruns_.end() || (is_out && found->second.fact.is_over)) {
    if (is_out) return is_full_by_price(other);
    const LinkPrice link = load_of(other);
    return link.rate > 0 ? link.rate - link.load() < carriage.delivered : is_priced_for_load(link);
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

bool WaysRound::does_worse_back(Address other, const Absence& absence) const {
  const Overrun overrun = overrun_of(other).fact;
  if (!overrun.is_over) return loses_over(other, Carriage::kMostResponsiveLoss);
  return absence.since == kNever && overrun.room < absence.traffic_back;
}

// Its router needs a moment of traffic for a verdict. One that keeps the link for longer has its reasons.
bool WaysRound::may_be_left(Address other, const Absence& absence, Instant now) const {
  const DatedOverrun overrun = overrun_of(other);
  const Instant tried = absence.since == kNever ? overrun.since : std::max(overrun.since, absence.since);
  return overrun.fact.has_shrunk && now - kTrialTime < tried;
}

std::optional<Graph> WaysRound::with_shrunken_links_left(const Graph& graph) const {
  std::optional<Graph> later;
  for (const auto& [link, overrun] : overruns_) {
    const EdgeIndex edge = graph.shape->edge_at(link);
    if (!overrun.fact.has_shrunk || edge == kNoEdge || graph.costs[edge] >= kDearerCost) continue;
    if (!later) later = graph;
    later->costs.set(edge, kDearerCost);
  }
  return later;
}

bool WaysRound::may_miss(Address link, Cost cost, Address other, Heading heading, const Graph& graph) const {
  EdgeIndex left = graph.shape->edge_at(link);
  const EdgeIndex avoided = graph.shape->edge_at(other);
  if (left == kNoEdge || avoided == kNoEdge) return true;
  if (heading == Heading::kBack) {
    left = graph.shape->edges()[left].reverse;
    cost = without_penalty(graph.costs[left]);
  }
  Graph without = graph;
  without.costs.set(left, kUnusable);
  return may_avoid(without, left, cost, owner_sets_, avoided);
}

// A router does not know where its link's traffic comes from or goes. So it tries, if `other` would show
// that traffic: by becoming overrun, or by being offered more. TCP offers only what it gets.
bool WaysRound::is_missed(Address link, Address other, const Carriage& carriage, const Graph& graph,
                          Absence& absence, Instant now) const {
  const Overrun overrun = overrun_of(other).fact;
  const Carriage there = overrun.is_over ? Carriage{} : carriage_of(overrun);
  if (absence.since != kNever) {
    const auto before = absence.missed.find(other);
    const bool is_as_before =
        before != absence.missed.end() &&
        std::abs(there.offered() - before->second) < std::min(carriage.delivered, before->second / 2);
    if (is_as_before && now > absence.since + kTrialTime) absence.surely_missed.insert(other);
    return is_as_before || absence.surely_missed.contains(other);
  }
  const bool would_show = there.offered() > 0
                              ? !there.is_responsive() && !carriage.is_responsive() &&
                                    carriage.offered() > 1.5 * kOverrunCoarseness * there.offered()
                              : overrun.is_over || load_of(other).rate > 0;
  // What made a trial fail may have been a surge that has passed.
  const bool has_failed = now < absence.next_guess &&
                          carriage.offered() > (1 - 2 * kOverrunCoarseness) * absence.most_since_guess;
  if (has_failed || !would_show || !may_miss(link, absence.cost, other, Heading::kOnward, graph))
    return false;
  absence.missed[other] = there.offered();
  return true;
}

bool WaysRound::is_too_small(Address other, const Carriage& carriage, const Absence& absence) const {
  const LinkPrice load = load_of(other);
  if (absence.since == kNever) return load.rate > 0 && load.rate - load.load() < carriage.offered();
  return loses_over(other, 0) && load.price() >= kPriceWhenFull && load.fullness_percent > 100;
}

WayRound WaysRound::round(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph,
                          Absence& absence, Instant now) const {
  const WayRound way = compare(link, carriage, remedy, graph, absence, now);
  if (way == WayRound::kWorse && absence.culprit)
    absence.shown_too_small = overruns_.contains(*absence.culprit) ? absence.culprit : std::nullopt;
  if (way != WayRound::kOpen) return way;
  // Detours take a link that is only dearer, though late, unless a legacy router has to lead them into it.
  const bool may_be_shared =
      remedy == Remedy::kLastResort
          ? std::ranges::count(graph.modes, Mode::kMultipath) > 0
          : absence.since == kNever && graph.modes[*graph.shape->node_of(link.router)] == Mode::kMultipath;
  std::vector<Address> before;
  for (const auto& [other, heading] : absence.route) {
    if (heading != Heading::kOnward) continue;
    before.push_back(other);
    if (!absence.missed.contains(other) && is_too_small(other, carriage, absence) &&
        (may_be_shared || would_draw_steered_traffic(graph, link, absence.cost, before)))
      return WayRound::kShort;
  }
  return absence.shown_too_small && !overruns_.contains(*absence.shown_too_small) ? WayRound::kCleared : way;
}

WayRound WaysRound::compare(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph,
                            Absence& absence, Instant now) const {
  const auto is_worse = [&](Address other, Heading heading) {
    if (absence.since != kNever && is_full_by_price(other)) absence.next_trial = now + kBlindRetry;
    if (other == absence.culprit && now < absence.next_trial) return true;
    if (heading == Heading::kBack) return does_worse_back(other, absence);
    return does_worse(other, carriage, absence, now) &&
           !is_missed(link, other, carriage, graph, absence, now);
  };
  const bool is_out = absence.since != kNever;
  // Even if that link lost all that came to it, leaving would gain. Samples know only the first way round.
  const auto is_worse_for_samples = [&](Address other, Heading heading) {
    if (is_out || heading == Heading::kBack ||
        absence.sampled.share_over(other) * carriage.offered() >= carriage.lost / 2 ||
        !does_worse(other, carriage, absence, now))
      return is_worse(other, heading);
    absence.missed.try_emplace(other, 0);
    absence.surely_missed.insert(other);
    return false;
  };
  if (!is_out) {
    absence.missed.clear();
    absence.surely_missed.clear();
  }
  absence.further_culprits.clear();
  const WayRound first = search(link, remedy, graph, absence, is_worse_for_samples);
  if (is_out && first == WayRound::kWorse && now <= absence.since + kTrialTime) {
    absence.next_guess = now + kBlindRetry;
    absence.most_since_guess = 0;
  }
  absence.most_since_guess = std::max(absence.most_since_guess, carriage.offered());
  if (!absence.culprit || first == WayRound::kNone) return first;
  const bool is_onward = absence.heading == Heading::kOnward;
  absence.wanted = is_onward ? carriage.delivered : absence.traffic_back;
  if (first == WayRound::kOpen) {
    // TCP does not show how much it would send.
    const Overrun blamed = overrun_of(*absence.culprit).fact;
    const bool fits =
        is_onward && blamed.is_over && !carriage.is_responsive() && blamed.room > carriage.offered();
    return fits ? WayRound::kCleared : first;
  }

  // A culprit that has shrunk too is left in its turn, so the way after it counts.
  Graph rest = graph;
  for (Address culprit = *absence.culprit;
       may_be_left(culprit, absence, now) && absence.further_culprits.size() < kMostFurtherWays;) {
    const EdgeIndex edge = graph.shape->edge_at(culprit);
    if (edge == kNoEdge) break;
    rest.costs.set(edge, kUnusable);
    Absence further{absence.cost};
    const WayRound next = search(link, remedy, rest, further, is_worse);
    if (next == WayRound::kOpen) return next;
    if (!further.culprit) break;
    culprit = absence.further_culprits.emplace_back(*further.culprit);
  }
  return WayRound::kWorse;
}

class WaysRound::Search {
 public:
  Search(const WaysRound& ways, EdgeIndex index, Remedy remedy, const Graph& graph, Absence& absence,
         Test is_worse)
      : ways_(ways),
        shape_(*graph.shape),
        absence_(absence),
        is_worse_(is_worse),
        without_(graph),
        limit_(remedy != Remedy::kLastResort ? kDearerCost
               : absence.is_for_loss         ? kSuspectPenalty
                                             : kLossyPenalty),
        left_{{Heading::kOnward, index, absence.cost}} {
    const EdgeIndex reverse = shape_.edges()[index].reverse;
    if (remedy == Remedy::kLastResort)
      left_.push_back({Heading::kBack, reverse, without_penalty(graph.costs[reverse])});
    for (const Left& way : left_) without_.costs.set(way.edge, kUnusable);
    for (Left& way : left_)
      way.to_owners = ways_to_owners(without_, way.edge, way.cost, ways.owner_sets_, limit_);
    // A shrunken link is not left for a lossy one. That has to be needed first, for what it would then get.
    if (!absence.is_for_loss || ways.owner_sets_.empty()) return;
    const std::optional<Graph> later = ways.with_shrunken_links_left(without_);
    for (Left& way : left_) {
      if (later && way.to_owners.empty())
        way.to_owners = ways_to_owners(*later, way.edge, way.cost, ways.owner_sets_, limit_);
    }
  }

  WayRound run() {
    const Edge& edge = shape_.edges()[left_[0].edge];
    const RouteTree tree(without_, edge.from);
    const bool leads_to_neighbor = tree[edge.to].distance < limit_;
    std::vector<std::pair<Address, Heading>> route;
    if (leads_to_neighbor) {
      for (const EdgeIndex hop : tree.route_to(shape_, edge.to)) {
        route.emplace_back(shape_.near_end(hop), Heading::kOnward);
        if (left_.size() > 1) route.emplace_back(shape_.far_end(hop), Heading::kBack);
      }
    } else if (absence_.is_for_loss || !left_[0].to_owners.empty()) {
      for (const Left& way : left_) {
        for (const EdgeIndex hop : way.to_owners) route.emplace_back(shape_.near_end(hop), way.heading);
      }
    }
    if (route.empty()) return WayRound::kNone;
    if (std::exchange(absence_.route, route) != route) {
      absence_.inherits.clear();
      absence_.culprit.reset();
    }
    const bool is_worse =
        std::ranges::any_of(route, [this](const auto& hop) { return blames(hop.first, hop.second); }) ||
        (absence_.culprit && raw(absence_.heading) < left_.size() &&
         is_worse_(*absence_.culprit, absence_.heading)) ||
        std::ranges::any_of(left_, [this](const Left& way) { return blames_off_route(way); });
    return is_worse ? WayRound::kWorse : WayRound::kOpen;
  }

 private:
  struct Left {
    Heading heading;
    EdgeIndex edge;
    Cost cost;
    std::vector<EdgeIndex> to_owners;
  };

  bool blames(Address other, Heading heading) {
    if (!is_worse_(other, heading)) return false;
    absence_.culprit = other;
    absence_.heading = heading;
    return true;
  }

  bool is_in_trial(Instant time) const {
    return time >= absence_.since && time - absence_.since < kTrialTime;
  }

  // Routers further back may take other ways than this one would, and traffic may go to other owners.
  bool blames_off_route(const Left& way) {
    if (absence_.since == kNever) return false;
    const auto is_to_blame = [&](Address other, Instant since) {
      return (absence_.is_for_loss || is_in_trial(since)) && is_worse_(other, way.heading) &&
             may_inherit(way, other, is_in_trial(since)) && blames(other, way.heading);
    };
    return std::ranges::any_of(ways_.overruns_,
                               [&](const auto& entry) {
                                 return !entry.second.fact.is_over &&
                                        is_to_blame(entry.first, entry.second.since);
                               }) ||
           std::ranges::any_of(ways_.priced_since_,
                               [&](const auto& entry) { return is_to_blame(entry.first, entry.second); });
  }

  bool may_inherit(const Left& way, Address other, bool is_urgent) {
    const EdgeIndex filled = shape_.edge_at(other);
    if (filled == kNoEdge || without_.costs[filled] >= kSuspectPenalty) return false;
    if (std::ranges::binary_search(way.to_owners, filled)) return true;
    if (const auto known = absence_.inherits.find({other, way.heading}); known != absence_.inherits.end())
      return known->second;
    // Each takes ten trees.
    if (!is_urgent && std::exchange(has_reckoned_, true)) return false;
    return absence_.inherits[{other, way.heading}] = may_inherit_routes(without_, way.edge, way.cost, filled);
  }

  const WaysRound& ways_;
  const GraphShape& shape_;
  Absence& absence_;
  Test is_worse_;
  Graph without_;
  Cost limit_;  // A way that costs so much takes none of the traffic.
  std::vector<Left> left_;
  bool has_reckoned_ = false;
};

WayRound WaysRound::search(Address link, Remedy remedy, const Graph& graph, Absence& absence,
                           Test is_worse) const {
  const EdgeIndex index = graph.shape->edge_at(link);
  return index == kNoEdge ? WayRound::kNone : Search(*this, index, remedy, graph, absence, is_worse).run();
}

}  // namespace plantain
