#include "lab/check/possible_routes.hpp"

#include <algorithm>

#include "core/linkstate/events.hpp"

namespace plantain {
namespace {

// A router may fall back on a cost for this long after it has replaced it (P2).
constexpr Duration kMemoryOfCosts = 2s;
constexpr Duration kTimeStep = 250ms;
constexpr std::size_t kMostKept = 10'000;

}  // namespace

PossibleViews::PossibleViews(const Evidence& evidence)
    : evidence_(evidence), is_up_(evidence.topology.links().size()) {
  evidence.for_each_log(LogKind::kControl, [&](std::size_t host, const LogView& log) {
    const RouterIndex router = router_index(log.router);
    log.for_each<ControlRecord>([&](const ControlRecord& record) {
      if (record.kind != ControlKind::kLinkChanged) return;
      const std::optional<LinkIndex> link = evidence.topology.link_at(router, record.port);
      if (!link) return;
      is_up_[*link][end_at(evidence.topology, *link, router).side].emplace_back(
          evidence.common_time(host, record.time), record.to == raw(LinkStatus::kUp));
    });
  });
  for (auto& ends : is_up_) {
    for (auto& history : ends) std::ranges::stable_sort(history, {}, &std::pair<Duration, bool>::first);
  }
}

PossibleViews::Costs PossibleViews::costs_around(RouterIndex member, Duration from, Duration to) const {
  const Duration since =
      from - kMemoryOfCosts - std::max(kRecoveryTime, 2 * evidence_.run.scenario.timers.settling());
  Costs costs{joined_throughout(member, since, to)};
  costs.by_link.resize(is_up_.size());
  for (LinkIndex link = 0; link < is_up_.size(); ++link) {
    const TopologyLink& ends = evidence_.topology.links()[link];
    const bool is_heard_of = costs.is_informed[ends.a] && costs.is_informed[ends.b];
    const bool was_up =
        is_heard_of && was_up_throughout({link, 0}, since, to) && was_up_throughout({link, 1}, since, to);
    for (const unsigned side : {0U, 1U}) {
      CostRange& range = costs.by_link[link][side];
      range = true_range({link, side}, is_heard_of ? since : Duration::min(), to);
      if (!was_up) range.highest = kFar;
    }
  }
  return costs;
}

bool PossibleViews::any_status_changed(Duration from, Duration to) const {
  const auto changed = [&](const Timeline::History<bool>& history) {
    const auto next = std::ranges::lower_bound(history, from, {}, &std::pair<Duration, bool>::first);
    return next != history.end() && next->first <= to;
  };
  return std::ranges::any_of(is_up_, [&](const auto& ends) { return std::ranges::any_of(ends, changed); });
}

// Over healthy links, since news may cross no other in time.
std::vector<bool> PossibleViews::joined_throughout(RouterIndex member, Duration from, Duration to) const {
  const Timeline& timeline = evidence_.timeline;
  std::vector<bool> joined(evidence_.topology.routers().size(), true);
  const auto keep_those_in = [&](const Reach& reach) {
    for (RouterIndex router = 0; router < joined.size(); ++router) {
      if (!reach.healthy->joins({member, router})) joined[router] = false;
    }
  };
  keep_those_in(timeline.reach_at(from));
  for (std::size_t change = timeline.epoch_at(from); change < timeline.epoch_at(to); ++change) {
    keep_those_in(timeline.changes()[change].during);
    keep_those_in(timeline.changes()[change].after);
  }
  return joined;
}

bool PossibleViews::was_up_throughout(LinkEnd end, Duration from, Duration to) const {
  const Timeline::History<bool>& history = is_up_[end.link][end.side];
  const auto next = std::ranges::upper_bound(history, from, {}, &std::pair<Duration, bool>::first);
  return next != history.begin() && next[-1].second && (next == history.end() || next->first > to);
}

CostRange PossibleViews::true_range(LinkEnd end, Duration from, Duration to) const {
  if (evidence_.timeline.may_have_changed(end.link, from, to)) return {0, kFar};
  CostRange range;
  for (const auto& [since, truth] : evidence_.timeline.link_during(end.link, from, to)) {
    const std::uint64_t cost = truth.cost[end.side];
    range.lowest = std::min(range.lowest, truth.drained[end.side] ? cost + kCostOfADrain : cost);
    range.highest = std::max(range.highest, truth.is_clean() ? cost : kFar);
  }
  return range;
}

bool PossibleRoutes::allows(const Hop& hop, RouterIndex destination) {
  if (known_.size() == kMostKept) known_.clear();
  const std::int64_t step = hop.time / kTimeStep;
  const auto [entry, is_new] = known_.try_emplace({step, destination});
  if (is_new) entry->second = next_hops(destination, step * kTimeStep, (step + 1) * kTimeStep + kClockDoubt);
  return entry->second[end_at(topology_, hop.link, hop.router).side][hop.link];
}

// A route that is the shortest in some view is, at the lowest costs, no longer than the shortest at the
// highest.
PossibleRoutes::NextHops PossibleRoutes::next_hops(RouterIndex destination, Duration from,
                                                   Duration to) const {
  const PossibleViews::Costs costs = views_.costs_around(destination, from, to);
  const auto distances_at = [&](std::uint64_t CostRange::*bound) {
    return distances_from(topology_, destination,
                          [&](LinkEnd end) { return costs.by_link[end.link][end.far().side].*bound; });
  };
  const std::vector<std::uint64_t> least = distances_at(&CostRange::lowest);
  const std::vector<std::uint64_t> most = distances_at(&CostRange::highest);
  NextHops allowed;
  for (LinkIndex link = 0; link < costs.by_link.size(); ++link) {
    for (const unsigned side : {0U, 1U}) {
      const RouterIndex router = router_at(topology_, {link, side});
      const std::uint64_t by_link =
          costs.by_link[link][side].lowest + least[topology_.links()[link].other(router)];
      allowed[side].push_back(!costs.is_informed[router] || by_link <= most[router]);
    }
  }
  return allowed;
}

}  // namespace plantain
