#include "lab/check/spreading_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/wording.hpp"

namespace plantain {

bool SpreadingDuty::binds(RouterPair pair) const {
  return network_.routers[pair.source].mode == Mode::kMultipath &&
         network_.routers[pair.destination].mode == Mode::kMultipath && twice_connected_.joins(pair);
}

Carriable SpreadingDuty::search(RouterPair pair) const {
  std::call_once(search_built_, [&] { search_ = std::make_unique<CarriableSearch>(network_); });
  return search_->disjoint_pair(pair);
}

SpreadingDuties find_spreading_duties(const Timeline& timeline) {
  SpreadingDuties duties;
  for (const QuietWindow& window : timeline.windows()) {
    duties.push_back(window.judges_spreading()
                         ? std::make_unique<SpreadingDuty>(timeline.snapshot_at(window.from))
                         : nullptr);
  }
  return duties;
}

// A flow counts once a packet of it is delivered by a known path. Losing packets breaks another promise.
void SpreadingJudge::see(const Packet& packet, PathBook& paths) {
  if (packet.journey.hops.empty()) return;
  const std::optional<std::size_t> window = evidence_.timeline.window_at(packet.sent);
  if (!window || !duties_[*window] || !duties_[*window]->binds(packet.pair())) return;
  const QuietWindow& quiet = evidence_.timeline.windows()[*window];
  Use& use = uses_[{*window, packet.plan.destination}];
  for (const Hop& hop : packet.journey.hops)
    use.met_full_link = use.met_full_link || evidence_.link_loads.was_full(hop, quiet.from, quiet.to);
  if (packet.outcome != Outcome::kDelivered || !packet.journey.ends_in_delivery() ||
      packet.sent < quiet.from + kSpreadingTime)
    return;

  const Sighting now{packet.sent, paths.number_of(packet.journey)};
  Flow& flow = use.flows.try_emplace(packet.plan.flow, Flow{now, now}).first->second;
  flow = {std::min(flow.first, now), std::max(flow.last, now)};
}

SpreadingJudge::FlowsByPath SpreadingJudge::paths_at_one_end(const Use& use, std::size_t count, bool last) {
  std::vector<Sighting> sightings;
  sightings.reserve(use.flows.size());
  for (const auto& [number, flow] : use.flows) sightings.push_back(last ? flow.last : flow.first);
  std::sort(sightings.begin(), sightings.end());
  FlowsByPath taken;
  const std::span all(sightings);
  for (const Sighting& sighting : last ? all.last(count) : all.first(count)) ++taken[sighting.path];
  return taken;
}

void SpreadingJudge::finish_source(RouterIndex source, const PathBook& paths) {
  for (const auto& [key, use] : uses_) judge(key.first, {source, key.second}, use, paths);
  uses_.clear();
}

void SpreadingJudge::judge(std::size_t window, RouterPair pair, const Use& use, const PathBook& paths) {
  const std::size_t count = use.flows_needed();
  if (use.flows.size() < count) return note_too_few(window, pair, use, paths);
  ++result_.checked;
  FlowsByPath taken = paths_at_one_end(use, count, false);
  const bool began_well = paths.has_disjoint_pair(taken);
  if (began_well) taken = paths_at_one_end(use, count, true);
  if (paths.has_disjoint_pair(taken)) return;
  const Carriable carriable = duties_[window]->search(pair);
  if (carriable == Carriable::kImpossible) return uncarriable_.push_back(pair);

  undecided_ += carriable == Carriable::kUndecided;
  add_violation(result_, evidence_.options, [&] {
    const QuietWindow& quiet = evidence_.timeline.windows()[window];
    std::string text =
        fmt::format("the {} {} flows of {} from {} to {} took no two link-disjoint paths, and {}",
                    began_well ? "last" : "first", count, pair_text(evidence_.topology, pair),
                    seconds_text(quiet.from + kSpreadingTime), seconds_text(quiet.to),
                    carriable == Carriable::kFound ? "two carriable ones exist"
                                                   : "the search could not prove that none are carriable");
    for (const auto& [path, flows] : taken) {
      text += fmt::format("\n  {} flows: {}", flows, path_text(evidence_.topology, pair.source, paths[path]));
    }
    return text;
  });
}

// Chance keeps a sound pair on one path once in five million times with seven eighths of the flows needed,
// which suits a run with thousands of such pairs, and once in fifty with a quarter.
void SpreadingJudge::note_too_few(std::size_t window, RouterPair pair, const Use& use,
                                  const PathBook& paths) {
  const std::size_t flows = use.flows.size();
  if (flows == 0) return;
  ++thin_.all;
  if (paths.has_disjoint_pair(paths_at_one_end(use, flows, false)) ||
      paths.has_disjoint_pair(paths_at_one_end(use, flows, true))) {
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
  report.uncarriable += uncarriable_.size();
  report.uncarriable_pairs.insert(report.uncarriable_pairs.end(), uncarriable_.begin(), uncarriable_.end());
}

}  // namespace plantain
