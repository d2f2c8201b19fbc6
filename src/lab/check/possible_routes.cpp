#include "lab/check/possible_routes.hpp"

#include <algorithm>

#include "lab/check/mixtures.hpp"

namespace plantain {
namespace {

constexpr Duration kRouteTimeStep = 250ms;
constexpr std::size_t kMostKept = 10'000;

}  // namespace

PossibleViews::Costs PossibleViews::costs_around(RouterIndex member, Duration from, Duration to) const {
  const Duration since =
      from - kMemoryOfCosts - std::max(kRecoveryTime, 2 * evidence_.run.scenario.timers.settling());
  Costs costs{joined_throughout(member, since, to)};
  std::vector<bool> is_avoided(costs.is_informed.size());
  for (RouterIndex router = 0; router < is_avoided.size(); ++router)
    is_avoided[router] = advertised_.may_have_been_avoided(router, since, to);
  costs.by_link.resize(evidence_.topology.links().size());
  for (LinkIndex link = 0; link < costs.by_link.size(); ++link) {
    const TopologyLink& ends = evidence_.topology.links()[link];
    const bool is_heard_of = costs.is_informed[ends.a] && costs.is_informed[ends.b];
    // A false alarm moves default routes as a failure does, and only the router that raised it knows of it.
    const bool was_up = is_heard_of && !is_avoided[ends.a] && !is_avoided[ends.b] &&
                        advertised_.was_up_throughout(link, since, to);
    for (const unsigned side : {0U, 1U}) {
      CostRange& range = costs.by_link[link][side];
      range = true_range({link, side}, is_heard_of ? since : Duration::min(), to);
      range.highest =
          std::max(range.highest, was_up ? advertised_.costs_of({link, side}, since, to).highest : kFar);
    }
  }
  return costs;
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

CostRange PossibleViews::true_range(LinkEnd end, Duration from, Duration to) const {
  CostRange range;
  // An event of doubtful time may not have taken effect yet, so any earlier cost may still hold.
  if (evidence_.timeline.may_have_changed(end.link, from, to)) {
    from = Duration::min();
    range.highest = kFar;
  }
  for (const auto& [since, truth] : evidence_.timeline.link_during(end.link, from, to)) {
    const std::uint64_t cost = truth.cost[end.side];
    range.lowest = std::min(range.lowest, truth.drained[end.side] ? cost + kCostOfADrain : cost);
    range.highest = std::max(range.highest, truth.is_clean() ? cost : kFar);
  }
  return range;
}

PossibleRoutes::Question PossibleRoutes::question_of(const Hop& hop, RouterIndex destination) const {
  const std::optional<HeardViews::Period> heard = views_.heard().period_behind(hop.router, hop.time);
  return {heard, heard ? 0 : hop.time / kRouteTimeStep, destination};
}

bool PossibleRoutes::takes_bundle(const Hop& hop, PortNumber named) {
  const std::optional<LinkIndex> link = topology_.link_at(hop.router, named);
  if (!link || hop.link == kNoLink) return false;
  const TopologyLink& one = topology_.links()[*link];
  const TopologyLink& other = topology_.links()[hop.link];
  if (!std::ranges::is_permutation(one.tags, other.tags) ||
      !std::ranges::is_permutation(one.risk_groups, other.risk_groups))
    return false;
  if (bundled_.size() == kMostKept) bundled_.clear();
  const Question question = question_of(hop, hop.router);
  const auto [entry, is_new] = bundled_.try_emplace({question, *link, hop.link});
  if (is_new) {
    entry->second =
        may_share_a_bundle(topology_, costs_for(question).by_link, end_at(topology_, *link, hop.router),
                           end_at(topology_, hop.link, hop.router));
  }
  return entry->second;
}

std::optional<bool> PossibleRoutes::allows(const Hop& hop, RouterIndex destination) {
  if (known_.size() == kMostKept) known_.clear();
  const Question question = question_of(hop, destination);
  const auto [entry, is_new] = known_.try_emplace(question);
  Answers& answers = entry->second;
  if (is_new) {
    PossibleViews::Costs costs = costs_for(question);
    answers = {std::move(costs.is_informed),
               default_ports(topology_, costs.by_link, &CostRange::lowest, destination),
               default_ports(topology_, costs.by_link, &CostRange::highest, destination)};
  }
  if (!answers.is_informed[hop.router] || hop.visit.out == answers.at_lowest[hop.router] ||
      hop.visit.out == answers.at_highest[hop.router])
    return true;
  const auto [searched, is_first] = answers.searched.try_emplace(end_at(topology_, hop.link, hop.router));
  if (is_first)
    searched->second = begins_a_default_route(topology_, costs_for(question).by_link, searched->first,
                                              destination, max_mixtures_);
  return searched->second;
}

PossibleViews::Costs PossibleRoutes::costs_for(const Question& question) const {
  if (question.heard)
    return {std::vector(topology_.routers().size(), true), views_.heard().costs_in(*question.heard)};
  return views_.costs_around(question.destination, question.step * kRouteTimeStep,
                             (question.step + 1) * kRouteTimeStep + kClockDoubt);
}

}  // namespace plantain
