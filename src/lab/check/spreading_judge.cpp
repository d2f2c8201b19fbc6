#include "lab/check/spreading_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// A late host makes a false alarm, which moves flows for 300 ms, and their paths return 400 ms later (L4,
// O4).
constexpr Duration kLongestLapse = 1s;

bool share_no_risk(const Topology& topology, const LinkPath& a, const LinkPath& b) {
  std::set<std::string_view> groups;
  for (const LinkIndex link : a)
    groups.insert(topology.links()[link].risk_groups.begin(), topology.links()[link].risk_groups.end());
  return std::ranges::none_of(b, [&](LinkIndex link) {
    return std::ranges::any_of(topology.links()[link].risk_groups,
                               [&](const std::string& group) { return groups.contains(group); });
  });
}

}  // namespace

// A flow counts once a packet of it is delivered by a known path. Losing packets breaks another promise.
void SpreadingJudge::see(const Packet& packet, PathBook& paths) {
  if (packet.journey.hops.empty()) return;
  const std::optional<std::size_t> window = evidence_.timeline.window_at(packet.sent);
  if (!window || !duties_[*window] || !duties_[*window]->binds(packet.pair()) ||
      evidence_.timeline.reach_at(packet.sent).starves(packet.pair()))
    return;
  const QuietWindow& quiet = evidence_.timeline.windows()[*window];
  Use& use = uses_[{*window, packet.plan.destination}];
  for (const Hop& hop : packet.journey.hops)
    use.met_full_link = use.met_full_link || evidence_.link_loads.was_full(hop, quiet.from, quiet.to);
  if (packet.outcome != Outcome::kDelivered || !packet.journey.ends_in_delivery() ||
      packet.sent < quiet.from + kSpreadingTime)
    return;

  use.sightings.push_back({packet.sent, paths.number_of(packet.journey), packet.plan.flow});
}

void SpreadingJudge::Stretch::add(const Sighting& sighting) {
  if (flows.insert(sighting.flow).second) ++flows_by_path[sighting.path];
  from = std::min(from, sighting.sent);
  to = std::max(to, sighting.sent);
}

// As many flows as are needed, or all.
SpreadingJudge::Stretch SpreadingJudge::at_one_end(const Use& use, bool last) {
  const std::vector<Sighting>& all = use.sightings;
  Stretch stretch;
  for (std::size_t i = 0; i < all.size() && stretch.flows.size() < use.flows_needed(); ++i)
    stretch.add(all[last ? all.size() - 1 - i : i]);
  return stretch;
}

// A router that finds that a link has shrunk changes the topology, but one that is wrong has no excuse.
bool SpreadingJudge::was_repriced_before(std::size_t window, const std::set<LinkIndex>& links,
                                         const Stretch& stretch) const {
  return std::ranges::any_of(links, [&](LinkIndex link) {
    return advertised_.may_have_shrunk(link, evidence_.timeline.windows()[window].from) &&
           advertised_.cost_changed(link, stretch.from - kLongestLapse, stretch.to);
  });
}

std::set<LinkIndex> SpreadingJudge::links_of(std::size_t window, RouterIndex source, const Use& use,
                                             const PathBook& paths) const {
  std::set<PathNumber> taken;
  std::set<LinkIndex> links;
  for (const Sighting& sighting : use.sightings) {
    if (taken.insert(sighting.path).second)
      duties_[window]->add_links_behind(source, paths[sighting.path], links);
  }
  return links;
}

bool SpreadingJudge::spreads(const Stretch& stretch, const PathBook& paths, Apart apart) const {
  return paths.has_pair(stretch.flows_by_path, [&](const LinkPath& a, const LinkPath& b) {
    return share_no_link(a, b) && (apart == Apart::kLinks || share_no_risk(evidence_.topology, a, b));
  });
}

// The packets are cut into stretches of the flows needed. A long run has so many that one can miss a path by
// chance, so a lapse takes at least two in a row.
std::optional<SpreadingJudge::Lapse> SpreadingJudge::find_lapse_between(std::size_t window,
                                                                        RouterIndex source, const Use& use,
                                                                        const PathBook& paths,
                                                                        Apart apart) const {
  std::set<LinkIndex> own_links;
  const auto is_excused = [&](Duration since, const Stretch& last) {
    if (own_links.empty()) own_links = links_of(window, source, use, paths);
    return was_repriced_before(window, own_links, last) ||
           std::ranges::any_of(own_links, [&](LinkIndex link) {
             return advertised_.status_changed(link, since - kRecoveryTime, since + kLongestTransit);
           });
  };
  Stretch stretch;
  std::size_t in_a_row = 0;
  Duration since{};
  for (const Sighting& sighting : use.sightings) {
    if (in_a_row == 0 && stretch.flows.empty()) since = sighting.sent;
    stretch.add(sighting);
    if (stretch.flows.size() < use.flows_needed()) continue;
    in_a_row = spreads(stretch, paths, apart) ? 0 : in_a_row + 1;
    if (in_a_row >= 2 && (sighting.sent - since > kLongestLapse || !is_excused(since, stretch)))
      return Lapse{"each", since, sighting.sent, std::move(stretch)};
    stretch = {};
  }
  return std::nullopt;
}

std::optional<SpreadingJudge::Lapse> SpreadingJudge::find_lapse(std::size_t window, RouterIndex source,
                                                                const Use& use, const PathBook& paths,
                                                                Apart apart) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  for (const bool last : {false, true}) {
    Stretch stretch = at_one_end(use, last);
    if (!spreads(stretch, paths, apart) &&
        (stretch.to - stretch.from > kLongestLapse ||
         !was_repriced_before(window, links_of(window, source, use, paths), stretch)))
      return Lapse{last ? "the last" : "the first", quiet.from + kSpreadingTime, quiet.to,
                   std::move(stretch)};
  }
  return find_lapse_between(window, source, use, paths, apart);
}

void SpreadingJudge::finish_source(RouterIndex source, const PathBook& paths) {
  for (auto& [key, use] : uses_) {
    std::ranges::sort(use.sightings);
    judge(key.first, {source, key.second}, use, paths);
  }
  uses_.clear();
}

void SpreadingJudge::judge(std::size_t window, RouterPair pair, const Use& use, const PathBook& paths) {
  if (at_one_end(use, false).flows.size() < use.flows_needed()) return note_too_few(window, pair, use, paths);
  ++result_.checked;
  Apart apart = Apart::kLinks;
  std::optional<Lapse> found = find_lapse(window, pair.source, use, paths, apart);
  if (!found && !evidence_.topology.risk_groups().empty()) {
    apart = Apart::kLinksAndRiskGroups;
    found = find_lapse(window, pair.source, use, paths, apart);
  }
  if (!found) return;
  const Lapse& lapse = *found;
  const Carriable carriable = duties_[window]->search(pair, apart);
  if (carriable == Carriable::kImpossible) {
    if (apart == Apart::kLinks) uncarriable_.push_back(pair);
    sharing_risk_ += apart == Apart::kLinksAndRiskGroups;
    return;
  }

  undecided_ += carriable == Carriable::kUndecided;
  add_violation(result_, evidence_.options, [&] {
    std::string text =
        fmt::format("{} {} flows of {} from {} to {} took no two {}, and {}", lapse.which, use.flows_needed(),
                    pair_text(evidence_.topology, pair), seconds_text(lapse.from), seconds_text(lapse.to),
                    apart == Apart::kLinks ? "link-disjoint paths" : "paths that share no risk group",
                    carriable == Carriable::kFound ? "two carriable ones exist"
                                                   : "the search could not prove that none are carriable");
    for (const auto& [path, flows] : lapse.stretch.flows_by_path) {
      text += fmt::format("\n  {} flows: {}", flows, path_text(evidence_.topology, pair.source, paths[path]));
    }
    return text;
  });
}

// Chance keeps a sound pair on one path once in five million times with seven eighths of the flows needed,
// which suits a run with thousands of such pairs, and once in fifty with a quarter.
void SpreadingJudge::note_too_few(std::size_t window, RouterPair pair, const Use& use,
                                  const PathBook& paths) {
  const Stretch first = at_one_end(use, false);
  const std::size_t flows = first.flows.size();
  if (flows == 0) return;
  ++thin_.all;
  if (paths.has_disjoint_pair(first.flows_by_path) ||
      paths.has_disjoint_pair(at_one_end(use, true).flows_by_path)) {
    ++thin_.spread;
  } else if (4 * flows >= use.flows_needed() && duties_[window]->search(pair) != Carriable::kImpossible) {
    ++(8 * flows >= 7 * use.flows_needed() ? thin_.suspect : thin_.doubtful);
  }
}

void conclude_spreading(Report& report) {
  const ThinPairs& thin = report.thin_pairs;
  const bool is_shown_nowhere = report[Promise::kSpreading].checked == 0 && thin.spread == 0;
  if (thin.suspect == 0 && !(is_shown_nowhere && thin.doubtful > 0)) return;
  report.problems.push_back(fmt::format(
      "{} pairs did not spread, but had too few flows to judge; give each {}, or {} past a full link",
      thin.suspect + thin.doubtful, kFlowsToSpread, kFlowsToSpreadPastFullLink));
}

void SpreadingJudge::add_to(Report& report) const {
  for (const auto count : {&ThinPairs::all, &ThinPairs::spread, &ThinPairs::doubtful, &ThinPairs::suspect})
    report.thin_pairs.*count += thin_.*count;
  add_result(report[Promise::kSpreading], result_, evidence_.options);
  report.undecided += undecided_;
  report.sharing_risk += sharing_risk_;
  report.uncarriable += uncarriable_.size();
  report.uncarriable_pairs.insert(report.uncarriable_pairs.end(), uncarriable_.begin(), uncarriable_.end());
}

}  // namespace plantain
