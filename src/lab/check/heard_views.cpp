#include "lab/check/heard_views.hpp"

#include <algorithm>

namespace plantain {
namespace {

// A worker may finish its batch on a table that has been replaced.
constexpr Duration kLongestBatch = 250ms;

std::uint64_t penalty_of(const AdvertLink& link) {
  if (link.condition == LinkCondition::kSuspect) return kCostOfAnAlarm;
  if (is_lossy(link.condition)) return kCostOfLoss << (raw(link.condition) - raw(LinkCondition::kLossy));
  return link.condition == LinkCondition::kDrained || link.cost == kMaxLinkCost ? kCostOfADrain : 0;
}

// What one end said of its link.
struct Listing {
  CostRange cost;
  CostRange penalty;
};

Listing listing_of(PortNumber port, std::span<const Advertised::Version> versions) {
  Listing listing;
  for (const Advertised::Version& version : versions) {
    const AdvertLink* link = version.find(port);
    listing.cost.include(link != nullptr ? link->cost : kFar);
    listing.penalty.include(link != nullptr ? penalty_of(*link) : kFar);
  }
  return listing;
}

CostRange price(const Listing& near, const Listing& far, CostRange drain) {
  const auto at = [&](std::uint64_t CostRange::*bound) {
    const std::uint64_t of_link = std::max(near.penalty.*bound, far.penalty.*bound);
    // The router's drain adds to the link's, but to nothing worse (T2).
    return std::min(near.cost.*bound + of_link + (of_link <= kCostOfADrain ? drain.*bound : 0), kFar);
  };
  const CostRange range{at(&CostRange::lowest), at(&CostRange::highest)};
  // An alarm that the router missed counts on top of the link's next condition (R10).
  return {range.lowest,
          range.highest >= kCostOfAnAlarm && range.highest != range.lowest ? kFar : range.highest};
}

// `times` begins with Duration::min().
Duration last_by(const std::vector<Duration>& times, Duration time) {
  return std::ranges::upper_bound(times, time)[-1];
}

}  // namespace

HeardViews::HeardViews(const Evidence& evidence, const Advertised& advertised)
    : evidence_(evidence),
      advertised_(advertised),
      logged_(logged_lives(evidence)),
      routers_(logged_.size()) {}

HeardViews::Life HeardViews::read(const LoggedLife& logged) const {
  Life life{logged.start};
  life.held.resize(logged_.size());
  bool is_known = logged.log->complete;
  logged.log->for_each<ControlRecord>([&](const ControlRecord& record) {
    const Duration time = evidence_.common_time(logged.host, record.time);
    if (record.kind == ControlKind::kStarted) is_known &= record.tracing != AdvertTracing::kNone;
    if (record.kind == ControlKind::kTurnEnded) life.turns.push_back(std::max(time, life.turns.back()));
    if (record.kind != ControlKind::kAdvertStored || record.part >= kLinkParts) return;
    const std::optional<std::size_t> position =
        advertised_.position_of({record.origin, record.part}, {record.sequence, record.content_hash});
    is_known &= position.has_value();
    if (!position) return;
    life.stores.push_back(std::max(time, life.stores.back()));
    Timeline::History<std::size_t>& held = life.held[router_index(record.origin)][record.part];
    if (held.empty()) held.emplace_back(Duration::min(), 0);
    held.emplace_back(life.stores.back(), *position);
  });
  return is_known ? life : Life{logged.start};
}

// A router dates what it has stored, and forgets old costs, only in its turns. So a stall prolongs its
// memory.
std::optional<HeardViews::Period> HeardViews::period_behind(RouterIndex router, Duration time) const {
  std::vector<Life>& lives = routers_[router].lives;
  std::call_once(routers_[router].is_read, [&] {
    for (const LoggedLife& logged : logged_[router]) lives.push_back(read(logged));
  });
  const std::size_t begun = std::ranges::upper_bound(lives, time, {}, &Life::start) - lives.begin();
  if (begun == 0) return std::nullopt;
  const Life& life = lives[begun - 1];
  const Duration made = last_by(life.turns, time - kLongestBatch);
  if (made == Duration::min()) return std::nullopt;
  const Duration memory = std::max(kMemoryOfCosts, 2 * evidence_.run.scenario.timers.settling());
  const Duration from = last_by(life.stores, last_by(life.turns, made - memory));

  // Until it has a link, it builds no view of what it has stored (O5).
  for (std::uint16_t part = 0; part < kLinkParts; ++part) {
    if (!versions_in({router, begun - 1, from, from}, router, part).front().links.empty())
      return Period{router, begun - 1, from, last_by(life.stores, time + kClockDoubt)};
  }
  return std::nullopt;
}

// With the versions that the router skipped, since it learns of their alarms (R10).
HeardViews::Versions HeardViews::versions_in(const Period& period, RouterIndex origin,
                                             std::uint16_t part) const {
  const Versions all = advertised_.versions(origin, part);
  const Timeline::History<std::size_t>& held = routers_[period.router].lives[period.life].held[origin][part];
  if (held.empty()) return all.first(1);
  const auto [oldest, newest] = std::ranges::minmax(in_force(held, period.from, period.to), {},
                                                    &std::pair<Duration, std::size_t>::second);
  return all.subspan(oldest.second, newest.second - oldest.second + 1);
}

// Rule L16: by router. An accusation counts against the version that it names, or once, as a missed alarm.
std::vector<bool> HeardViews::lost_in(const Period& period) const {
  std::vector<bool> lost(evidence_.topology.routers().size());
  for (RouterIndex accuser = 0; accuser < lost.size(); ++accuser) {
    const Versions versions = versions_in(period, accuser, 0);
    for (const Advertised::Version& version : versions) {
      for (const Accusation& each : version.accusations) {
        const RouterIndex router = router_index(each.router);
        if (router >= lost.size()) continue;
        lost[router] = lost[router] || std::ranges::count(versions.front().accusations, each) == 0 ||
                       std::ranges::count(versions_in(period, router, 0), each.sequence,
                                          &Advertised::Version::sequence) != 0;
      }
    }
  }
  return lost;
}

CostRanges HeardViews::costs_in(const Period& period) const {
  const Topology& topology = evidence_.topology;
  std::vector<CostRange> drains(topology.routers().size());
  for (RouterIndex router = 0; router < drains.size(); ++router) {
    for (const Advertised::Version& version : versions_in(period, router, 0))
      drains[router].include(version.drained && router != period.router ? kCostOfADrain : 0);
  }
  const std::vector<bool> lost = lost_in(period);
  const auto listing_at = [&](LinkEnd end) {
    const PortNumber port = port_at(topology, end);
    Listing listing = listing_of(port, versions_in(period, router_at(topology, end), part_of(port)));
    if (lost[router_at(topology, end)]) listing.penalty.include(kCostOfAnAlarm);
    return listing;
  };
  CostRanges costs(topology.links().size());
  for (LinkIndex link = 0; link < costs.size(); ++link) {
    const std::array listings{listing_at({link, 0}), listing_at({link, 1})};
    for (const unsigned side : {0U, 1U})
      costs[link][side] =
          price(listings[side], listings[1 - side], drains[router_at(topology, {link, side})]);
  }
  return costs;
}

}  // namespace plantain
