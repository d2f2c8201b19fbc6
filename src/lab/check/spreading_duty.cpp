#include "lab/check/spreading_duty.hpp"

#include <algorithm>

namespace plantain {
namespace {

// With each link at the `bound` of what was advertised, once routers have had time to judge it.
Snapshot as_advertised(const Timeline& timeline, const Advertised& advertised, const QuietWindow& window,
                       std::uint64_t CostRange::*bound) {
  const Duration from = window.from + kRecoveryTime;
  const Duration to = window.to - kClockDoubt;
  Snapshot network = timeline.snapshot_at(window.from);
  for (LinkIndex link = 0; link < network.links.size(); ++link) {
    LinkTruth& truth = network.links[link];
    for (const unsigned side : {0U, 1U}) {
      const CostRange costs = advertised.costs_of({link, side}, from, to);
      if (costs.lowest != kFar)
        truth.cost[side] = std::max<std::uint64_t>(truth.cost[side],
                                                   std::min<std::uint64_t>(costs.*bound, kMaxLinkCost - 1));
    }
    if (!truth.impaired) continue;
    truth.impaired = !advertised.was_up_throughout(link, from, to);
    truth.lossy =
        bound == &CostRange::highest ? truth.impaired : !advertised.may_have_been_up(link, from, to);
  }
  return network;
}

}  // namespace

SpreadingDuty::SpreadingDuty(const Timeline& timeline, const Advertised& advertised,
                             const QuietWindow& window)
    : at_best_(as_advertised(timeline, advertised, window, &CostRange::lowest)),
      at_worst_(as_advertised(timeline, advertised, window, &CostRange::highest)),
      twice_connected_(twice_connected_groups(at_worst_)) {}

bool SpreadingDuty::binds(RouterPair pair) const {
  return at_worst_.routers[pair.source].mode == Mode::kMultipath &&
         at_worst_.routers[pair.destination].mode == Mode::kMultipath && twice_connected_.joins(pair);
}

Carriable SpreadingDuty::search(RouterPair pair, Apart apart) const {
  std::vector<CarriableSearch>& searches = searches_[raw(apart)];
  std::call_once(searches_built_[raw(apart)], [&] {
    searches.emplace_back(at_worst_, apart);
    if (at_best_.links != at_worst_.links) searches.emplace_back(at_best_, apart);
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
    at = at_best_.topology.links()[link].other(at);
    if (at_best_.routers[at].mode == Mode::kMultipath) {
      stretch.reset();
    } else if (!stretch) {
      stretch.emplace(at_best_, at);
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
