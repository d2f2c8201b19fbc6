#include "core/balance/link_kin.hpp"

#include <utility>

#include "core/balance/link_reading.hpp"

namespace plantain {
namespace {

// For routes to change, and a queue to fill.
constexpr Duration kTimeToOverflow = 1500ms;

}  // namespace

void LinkKin::note_new_costs(std::span<const Address> left, Instant now) {
  for (const Address link : left) just_left_[link] = now;
  heirs_.clear();
  in_series_.clear();
  is_steered_.reset();
  lacks_way_until_ = {};
}

void LinkKin::follow_bequest(const LinkOnMap& map, Instant overflow_began, Instant now) {
  const Graph& graph = map.graph;
  if (bequeather_ && !map.is_out(*bequeather_)) bequeather_.reset();
  absl::erase_if(just_left_, [&](const auto& entry) { return now > entry.second + kTimeToOverflow; });
  if (bequeather_ || overflow_began == kNever || map.edge() == kNoEdge) return;
  for (const auto& [link, time] : std::exchange(just_left_, {})) {
    // What it used to cost is no longer flooded, and the least cost rules out fewest.
    if (time <= overflow_began + kShortestReadingInterval && link != map.link && map.is_out(link) &&
        may_inherit(graph, graph.shape->edge_at(link), 1, map.owner_sets, map.edge()) &&
        alternate_path(graph, map.edge(), map.owner_sets, kDearerCost) == AlternatePath::kUnsteered) {
      bequeather_ = link;
    }
  }
}

bool LinkKin::is_heir(const LinkOnMap& map, Address other, bool both_ways) {
  const auto [known, is_new] = heirs_.try_emplace({other, both_ways}, false);
  const Graph& graph = map.graph;
  const EdgeIndex heir = graph.shape->edge_at(other);
  if (!is_new || map.edge() == kNoEdge || heir == kNoEdge || other == map.far_end) return known->second;
  const EdgeIndex back = graph.shape->edges()[map.edge()].reverse;
  return known->second = may_inherit(graph, map.edge(), map.cost, map.owner_sets, heir) ||
                         (both_ways &&
                          may_inherit(graph, back, without_penalty(graph.costs[back]), map.owner_sets, heir));
}

bool LinkKin::is_in_series(const LinkOnMap& map, Address other) {
  const auto [known, is_new] = in_series_.try_emplace(other, false);
  const EdgeIndex edge = map.graph.shape->edge_at(other);
  if (is_new && map.edge() != kNoEdge && edge != kNoEdge && other != map.link)
    known->second = share_a_route(map.graph, map.edge(), edge);
  return known->second;
}

// Owners come and go with no change of cost.
bool LinkKin::may_have_alternate_path(const LinkOnMap& map, Instant now) {
  if (now >= lacks_way_until_ && map.knows_all_owners && map.edge() != kNoEdge &&
      alternate_path(map.graph, map.edge(), map.owner_sets, kSuspectPenalty) == AlternatePath::kNone)
    lacks_way_until_ = now + 500ms;
  return now >= lacks_way_until_;
}

bool LinkKin::is_steered(const LinkOnMap& map) {
  if (!is_steered_) {
    is_steered_ = map.edge() != kNoEdge && alternate_path(map.graph, map.edge(), map.owner_sets,
                                                          kStandbyPenalty) == AlternatePath::kSteered;
  }
  return *is_steered_;
}

}  // namespace plantain
