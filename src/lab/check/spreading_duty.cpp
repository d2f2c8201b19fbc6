#include "lab/check/spreading_duty.hpp"

#include <algorithm>

namespace plantain {
namespace {

enum class Believed : std::uint8_t { kWithCause, kAll };

// With each link at the `bound` of what was advertised, once routers have had time to judge it.
Snapshot as_advertised(const Timeline& timeline, const Advertised& advertised, const QuietWindow& window,
                       std::uint64_t CostRange::*bound, Believed believed = Believed::kWithCause) {
  const Duration from = window.from + kRecoveryTime;
  const Duration to = window.to - kClockDoubt;
  Snapshot network = timeline.snapshot_at(window.from);
  for (LinkIndex link = 0; link < network.links.size(); ++link) {
    LinkTruth& truth = network.links[link];
    for (const unsigned side : {0U, 1U}) {
      const CostRange costs = advertised.costs_of({link, side}, from, to);
      if (costs.lowest != kFar &&
          (believed == Believed::kAll || advertised.may_have_shrunk(link, window.from)))
        truth.cost[side] = std::max<std::uint64_t>(truth.cost[side],
                                                   std::min<std::uint64_t>(costs.*bound, kMaxLinkCost - 1));
    }
    if (!truth.impaired) continue;
    // Recovery may demand that flows leave a starved router (rule L19). No other has cause to drain itself.
    const auto has_withdrawn = [&](RouterIndex router) {
      return network.routers[router].starved && advertised.was_drained(router, from, to);
    };
    const TopologyLink& ends = network.topology.links()[link];
    truth.impaired =
        !advertised.was_up_throughout(link, from, to) || has_withdrawn(ends.a) || has_withdrawn(ends.b);
    truth.lossy =
        bound == &CostRange::highest ? truth.impaired : !advertised.may_have_been_up(link, from, to);
  }
  return network;
}

}  // namespace

SpreadingDuty::SpreadingDuty(const Timeline& timeline, const Advertised& advertised,
                             const QuietWindow& window)
    : as_deserved_{as_advertised(timeline, advertised, window, &CostRange::lowest),
                   as_advertised(timeline, advertised, window, &CostRange::highest)},
      as_said_{as_advertised(timeline, advertised, window, &CostRange::lowest, Believed::kAll),
               as_advertised(timeline, advertised, window, &CostRange::highest, Believed::kAll)},
      twice_connected_(twice_connected_groups(as_deserved_.worst)) {}

bool SpreadingDuty::binds(RouterPair pair) const {
  return as_deserved_.worst.routers[pair.source].mode == Mode::kMultipath &&
         as_deserved_.worst.routers[pair.destination].mode == Mode::kMultipath &&
         twice_connected_.joins(pair);
}

// A cost that a router had no cause to raise can add to a pair's duty, but cannot end it.
Carriable SpreadingDuty::search(RouterPair pair, Apart apart) const {
  const Carriable deserved = as_deserved_.search(pair, apart);
  const bool differs =
      as_said_.best.links != as_deserved_.best.links || as_said_.worst.links != as_deserved_.worst.links;
  return deserved == Carriable::kImpossible && differs ? as_said_.search(pair, apart) : deserved;
}

Carriable SpreadingDuty::Bounds::search(RouterPair pair, Apart apart) const {
  std::vector<CarriableSearch>& searches = searches_by_apart[raw(apart)];
  std::call_once(searches_built[raw(apart)], [&] {
    searches.emplace_back(worst, apart);
    if (best.links != worst.links) searches.emplace_back(best, apart);
  });
  Carriable result = Carriable::kFound;
  for (const CarriableSearch& search : searches) {
    const Carriable found = search.disjoint_pair(pair);
    if (found == Carriable::kImpossible) return found;
    if (found == Carriable::kUndecided) result = found;
  }
  return result;
}

void SpreadingDuty::add_links_behind(RouterIndex source, const LinkPath& path,
                                     std::set<LinkIndex>& links) const {
  links.insert(path.begin(), path.end());
  std::optional<DefaultRoutes> stretch;
  RouterIndex at = source;
  for (const LinkIndex link : path) {
    at = as_deserved_.best.topology.links()[link].other(at);
    if (as_deserved_.best.routers[at].mode == Mode::kMultipath) {
      stretch.reset();
    } else if (!stretch) {
      stretch.emplace(as_deserved_.best, at);
    } else {
      for (const LinkIndex on_route : stretch->route_to(at)) links.insert(on_route);
    }
  }
}

SpreadingDuties find_spreading_duties(const Timeline& timeline, const Advertised& advertised) {
  SpreadingDuties duties;
  for (const QuietWindow& window : timeline.windows()) {
    duties.push_back(window.judges_spreading() ? std::make_unique<SpreadingDuty>(timeline, advertised, window)
                                               : nullptr);
  }
  return duties;
}

}  // namespace plantain
