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
  if (packet.outcome != Outcome::kDelivered || !packet.journey.ends_in_delivery()) return;
  const std::optional<std::size_t> window = evidence_.timeline.window_at(packet.sent);
  if (!window || !duties_[*window] || !duties_[*window]->binds(packet.pair())) return;
  if (packet.sent < evidence_.timeline.windows()[*window].from + kSpreadingTime) return;

  Use& use = uses_[{*window, packet.plan.destination}];
  ++use.packets_by_path[paths.number_of(packet.journey)];
  if (use.flows.size() < kFlowsToSpread &&
      std::find(use.flows.begin(), use.flows.end(), packet.plan.flow) == use.flows.end()) {
    use.flows.push_back(packet.plan.flow);
  }
}

void SpreadingJudge::finish_source(RouterIndex source, const PathBook& paths) {
  for (const auto& [key, use] : uses_) {
    if (use.flows.size() == kFlowsToSpread) judge(key.first, {source, key.second}, use, paths);
  }
  uses_.clear();
}

void SpreadingJudge::judge(std::size_t window, RouterPair pair, const Use& use, const PathBook& paths) {
  ++result_.checked;
  if (paths.has_disjoint_pair(use.packets_by_path)) return;
  const Carriable carriable = duties_[window]->search(pair);
  if (carriable == Carriable::kImpossible) return uncarriable_.push_back(pair);

  undecided_ += carriable == Carriable::kUndecided;
  add_violation(result_, evidence_.options, [&] {
    const QuietWindow& quiet = evidence_.timeline.windows()[window];
    std::string text = fmt::format(
        "{} took no two link-disjoint paths from {} to {}, and {}", pair_text(evidence_.topology, pair),
        seconds_text(quiet.from + kSpreadingTime), seconds_text(quiet.to),
        carriable == Carriable::kFound ? "two carriable ones exist"
                                       : "the search could not prove that none are carriable");
    for (const auto& [path, packets] : use.packets_by_path) {
      text +=
          fmt::format("\n  {} packets: {}", packets, path_text(evidence_.topology, pair.source, paths[path]));
    }
    return text;
  });
}

void SpreadingJudge::add_to(Report& report) const {
  add_result(report[Promise::kSpreading], result_, evidence_.options);
  report.undecided += undecided_;
  report.uncarriable += uncarriable_.size();
  report.uncarriable_pairs.insert(report.uncarriable_pairs.end(), uncarriable_.begin(), uncarriable_.end());
}

}  // namespace plantain
