#include "core/balance/need_watch.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/overrun_watch.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// For routes to return to the link, and its traffic to be counted.
constexpr Duration kSettling = 900ms;
constexpr Duration kMemory = 1min;
// A link that loses less than this share is harmless: a tenth of what promise 3 allows.
constexpr double kSlightHarm = 1e-4;
// Rates that differ by less may be the same.
constexpr double kMargin = 1.1;

// The share of its traffic that it is taken to lose in spite of repair: what fails four times, or as often as
// a packet's life allows.
double harm_of(const LossyLink& link) {
  const double tries = kLifetime / 1.0s / (std::clamp(link.round_trip, kLifetime / 4, kLifetime) / 1.0s);
  return std::pow(std::min(0.01 * std::exp2(link.loss_grade), 1.0), tries);
}

bool is_harmless(const LossyLink& link) { return harm_of(link) < kSlightHarm; }

// It still floods the rate that it should have.
bool is_left_as_shrunk(Address link, const Graph& graph) {
  const EdgeIndex edge = graph.shape->edge_at(link);
  return edge != kNoEdge && graph.costs[edge] == kDearerCost;
}

const Carriage& traffic_of(const LossyLink& link, Heading heading) {
  return heading == Heading::kOnward ? link.onward : link.back;
}

}  // namespace

bool is_costed_out(Address link, const Graph& graph) {
  const EdgeIndex edge = graph.shape->edge_at(link);
  return edge != kNoEdge && graph.costs[edge] >= kLossyPenalty && graph.costs[edge] < kSuspectPenalty;
}

void NeedWatch::note(const LossyLink& link, const WaysRound& ways, const Graph& graph, Instant now) {
  bool looks_ahead = link.is_in_use && absence_.since == kNever;
  absence_.cost = link.cost;
  absence_.since = std::min(absence_.since, now);
  absl::erase_if(acquitted_, [&](const auto& entry) { return now >= entry.second.until; });
  if (need_)
    need_->costly_since =
        may_gain_by_leaving(link, ways, graph) ? std::min(need_->costly_since, now) : kNever;
  if (need_ && need_->is_untried && !is_free_to_keep(*need_, link, now)) {
    need_.reset();
    looks_ahead = link.is_in_use;
  }
  // Both ends must take the finding, though the first to make it ends the trial.
  const bool has_failed = need_ && need_->was_in_use && !link.is_in_use && !need_->is_proven &&
                          now > need_->last_borne_out + kSettling;
  if (need_ && (link.is_in_use || need_->is_proven || has_failed)) {
    need_->was_in_use |= link.is_in_use;
    if (!has_failed && lasts(*need_, link, ways, graph, now)) return;
    if (!need_->is_proven) {
      acquitted_[need_->culprit] = {ways.overrun_of(need_->culprit), now + kMemory,
                                    does_more_harm(*need_, link) ? overflow_of(link) : 0,
                                    traffic_of(link, absence_.heading).delivered};
    }
    absence_ = {.cost = link.cost, .since = now, .is_for_loss = true};
    looks_ahead = link.is_in_use;  // Another link may need it.
  }

  need_.reset();
  const bool is_foreseen = looks_ahead && way_round_lacks_room(link, ways, graph);
  const bool is_feared =
      !is_foreseen && link.is_in_use && is_harmless(link) && way_round_may_lack_room(link, ways, graph);
  if (!is_foreseen && !is_feared && !way_round_loses(link, ways, graph, now)) absence_.culprit.reset();
  if (!absence_.culprit) return;
  // Prices let traffic back slowly, which is worth waiting for if the link does no harm.
  const Duration trial = kSettling + link.round_trip / 2 + (is_harmless(link) ? kTrialTime : 0s);
  need_ = {*absence_.culprit, now, now + trial, is_foreseen || is_feared, is_feared};
}

void NeedWatch::note_clean() {
  absence_ = {.is_for_loss = true};
  need_.reset();
}

// A direction that has no way round overflows whether or not the link is left.
double NeedWatch::overflow_of(const LossyLink& link) const {
  double lost = 0;
  for (const Heading heading : {Heading::kOnward, Heading::kBack}) {
    if (std::ranges::any_of(absence_.route, [&](const auto& hop) { return hop.second == heading; }))
      lost += traffic_of(link, heading).lost;
  }
  return lost;
}

// Its traffic may be what a link before or after it loses, and a way round passes that link backwards.
bool NeedWatch::may_gain_by_leaving(const LossyLink& link, const WaysRound& ways, const Graph& graph) const {
  const auto is_in_series = [&](Address other) {
    const EdgeIndex own = graph.shape->edge_at(link.address);
    const EdgeIndex edge = graph.shape->edge_at(other);
    return !link.is_in_use || own == kNoEdge || edge == kNoEdge || share_a_route(graph, own, edge) ||
           share_a_route(graph, graph.shape->edges()[own].reverse, edge);
  };
  return !is_harmless(link) || overflow_of(link) > 0 ||
         std::ranges::any_of(absence_.route, [&](const auto& hop) {
           return ways.loses_over(hop.first, Carriage::kMostResponsiveLoss / 2) && is_in_series(hop.first);
         });
}

// A lossy link overflows for moments, when it slows down to see whether that helps.
bool NeedWatch::is_free_to_keep(const Need& need, const LossyLink& link, Instant now) {
  return is_harmless(link) && now - kTrialTime < need.costly_since;
}

// A way round with less would lose more than the link does. A harmless link has the benefit of the doubt.
double NeedWatch::room_wanted(const LossyLink& link, Heading heading) const {
  const double lost_here = harm_of(link) * (link.onward.delivered + link.back.delivered) + overflow_of(link);
  const Carriage& traffic = traffic_of(link, heading);
  return traffic.delivered * (is_harmless(link) ? kMargin : 1) + traffic.lost - lost_here;
}

bool NeedWatch::does_more_harm(const Need& need, const LossyLink& link) const {
  return overflow_of(link) > kMargin * need.lost_there;
}

// It was overrun before the link was lossy, or it still is since the link's return. Only leaving the
// link shows whether it gets any more.
bool NeedWatch::may_be_bystander(const Need& need, const LossyLink& link, const WaysRound& ways,
                                 const Graph& graph, Instant now) const {
  const WaysRound::DatedOverrun overrun = ways.overrun_of(need.culprit);
  const Carriage there = carriage_of(overrun.fact);
  const Carriage& here = traffic_of(link, absence_.heading);
  const bool is_unrelieved = !overrun.fact.is_over && now > need.trial_ends + kTrialTime / 2;
  if (is_free_to_keep(need, link, now) || (overrun.since >= absence_.since && !is_unrelieved)) return false;
  if (absence_.heading == Heading::kOnward && link.sampled != nullptr &&
      link.sampled->share_over(need.culprit) == 0)
    return true;
  return !is_harmless(link) && !there.is_responsive() &&
         here.offered() > 1.5 * kOverrunCoarseness * there.offered() &&
         ways.may_miss(link.address, link.cost, need.culprit, absence_.heading, graph);
}

bool NeedWatch::lasts(Need& need, const LossyLink& link, const WaysRound& ways, const Graph& graph,
                      Instant now) {
  need.lost_there = std::max<double>(need.lost_there, ways.overrun_of(need.culprit).fact.lost);
  if (link.is_in_use && now >= next_guess_ && may_be_bystander(need, link, ways, graph, now)) {
    next_guess_ = now + kMemory;
    need.is_proven = false;
    return false;
  }
  if (relieves(need.culprit, link, ways, graph) ||
      (!link.is_in_use && ways.loses_over(need.culprit, harm_of(link)))) {
    // An overrun is still flooded for a while after it has ended.
    need.is_proven |= ways.overrun_of(need.culprit).fact.is_over || now > need.trial_ends + kTrialTime;
    if (need.is_proven && !need.is_untried) last_proven_ = need.culprit;
    need.last_borne_out = now;
    return true;
  }
  if (!need.is_proven && does_more_harm(need, link) && now > need.last_borne_out + kSettling) return false;
  // A harmless link outlasts lulls of its traffic, but not a change of its way round.
  const bool may_lull = need.is_proven && absence_.culprit && is_free_to_keep(need, link, now);
  const Duration patience = may_lull ? kMemory : kSettling / 3;
  return now < std::max(need.trial_ends, need.last_borne_out + patience);
}

// Only a trial shows where the traffic goes. An earlier one will do, or that of the link's other end.
bool NeedWatch::way_round_lacks_room(const LossyLink& link, const WaysRound& ways, const Graph& graph) {
  const auto is_too_small = [&](Address other, Heading heading) {
    const double room = ways.room_on(other);
    // The neighbour also awaits links that no traffic has tried, if it takes the link for shrunk.
    const bool is_neighbors_finding =
        ways.is_awaited_by(link.neighbor, other) &&
        (is_harmless(link) || !ways.may_miss(link.address, link.cost, other, heading, graph));
    return (other == last_proven_ || is_neighbors_finding) && room_wanted(link, heading) > room &&
           (room > 0 || !acquitted_.contains(other));
  };
  return ways.search(link.address, Remedy::kLastResort, graph, absence_, is_too_small) == WayRound::kWorse;
}

// A harmless link costs nothing to keep, so a way that its traffic may not take is reason enough. So is what
// its other end has found, which knows of other owners.
bool NeedWatch::way_round_may_lack_room(const LossyLink& link, const WaysRound& ways, const Graph& graph) {
  const auto is_too_small = [&](Address other, Heading heading) {
    return traffic_of(link, heading).delivered > kLeastTraffic &&
           (room_wanted(link, heading) > ways.room_on(other) || is_left_as_shrunk(other, graph));
  };
  const WayRound way = ways.search(link.address, Remedy::kLastResort, graph, absence_, is_too_small);
  if (may_gain_by_leaving(link, ways, graph)) {
    absence_.culprit.reset();
    return false;
  }
  if (way != WayRound::kOpen) return way == WayRound::kWorse;
  absence_.heading = link.onward.delivered > link.back.delivered ? Heading::kOnward : Heading::kBack;
  for (const AwaitedLink& awaited : ways.awaited_by(link.neighbor)) {
    const bool is_judged =
        std::ranges::any_of(absence_.route, [&](const auto& hop) { return hop.first == awaited.link; });
    if (is_judged || !is_too_small(awaited.link, absence_.heading)) continue;
    absence_.culprit = awaited.link;
    return true;
  }
  return false;
}

bool NeedWatch::way_round_loses(const LossyLink& link, const WaysRound& ways, const Graph& graph,
                                Instant now) {
  const double harm = harm_of(link);
  if (!ways.any_loses_over(harm)) {
    absence_.inherits.clear();
    return false;
  }
  const auto loses = [&](Address other, Heading) {
    // A link that is lossy too slows down for moments, to see whether that helps.
    const Instant since = ways.overrun_of(other).since;
    if (is_costed_out(other, graph) && since != kNever && now < since + kTrialTime) return false;
    // One that has shrunk is about to be left, perhaps for a sound way. Its figures then outlast its loss.
    const bool has_just_been_left = is_left_as_shrunk(other, graph) && since > absence_.since + kTrialTime;
    const Duration wait = has_just_been_left ? kSettling : kSettling / 2;
    if (ways.overrun_of(other).fact.has_shrunk && now - wait < since) return false;
    return ways.loses_over(other, harm) && !is_acquitted(other, ways);
  };
  return ways.search(link.address, Remedy::kLastResort, graph, absence_, loses) == WayRound::kWorse;
}

// TCP overruns any way, again and again, but loses little.
bool NeedWatch::is_acquitted(Address other, const WaysRound& ways) const {
  const auto found = acquitted_.find(other);
  if (found == acquitted_.end()) return false;
  const WaysRound::DatedOverrun& tried = found->second.overrun;
  const WaysRound::DatedOverrun present = ways.overrun_of(other);
  const double before = carriage_of(tried.fact).offered();
  const bool has_grown =
      carriage_of(present.fact).offered() > std::max(kMargin * before, before + found->second.traffic / 2);
  return present.fact.lost < found->second.lost_here || (present.since == tried.since && !has_grown) ||
         !ways.loses_over(other, Carriage::kMostResponsiveLoss / 2);
}

bool NeedWatch::relieves(Address culprit, const LossyLink& link, const WaysRound& ways, const Graph& graph) {
  const auto lacks_room = [&](Address other, Heading heading) {
    if (other != culprit) return false;
    absence_.wanted = room_wanted(link, heading);
    return absence_.wanted > ways.room_on(other);
  };
  return ways.search(link.address, Remedy::kLastResort, graph, absence_, lacks_room) == WayRound::kWorse;
}

}  // namespace plantain
