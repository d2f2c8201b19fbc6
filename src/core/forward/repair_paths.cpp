#include "core/forward/repair_paths.hpp"

#include <algorithm>

#include "core/forward/stamping.hpp"

namespace plantain {
namespace {

// These bound a worker's time and memory for each change.
constexpr std::size_t kMostRepairTrees = 32;
constexpr int kSearchesPerEgress = 4;
constexpr int kMostChoices = 4;

}  // namespace

void RepairPaths::forget_if_outdated() {
  if (!costs_ || costs_ == table_.recent_costs) return;
  costs_ = nullptr;
  trees_.clear();
  by_egress_.clear();
}

ByteView RepairPaths::find(RouterId egress, TrailView visited) {
  if (!table_.recent_costs) return {};
  forget_if_outdated();
  costs_ = table_.recent_costs;
  Known& known = by_egress_[egress];
  for (const Path& path : known.paths) {
    if (is_clear(path.hops, visited) && next_routers_[raw(path.hops[0].port)] != RouterId::kNone)
      return path.id;
  }
  const std::optional<NodeIndex> self = graph().shape->node_of(table_.self);
  const std::optional<NodeIndex> end = graph().shape->node_of(egress);
  if (!self || !end || known.searches == kSearchesPerEgress) return {};
  ++known.searches;
  const Way way = search(*self, *end, visited);
  if (way.empty() || visited.hops() + way.size() > kMaxHops) return {};
  return known.paths.emplace_back(path_along(way)).id;
}

// The cheapest of those that need the fewest choices.
RepairPaths::Way RepairPaths::search(NodeIndex self, NodeIndex egress, TrailView visited) {
  std::vector<bool> reached(graph().shape->node_count());
  reached[self] = true;
  std::vector<Way> ways = longer_ways({}, self, visited, reached);
  for (int choices = 1; choices <= kMostChoices; ++choices) {
    Way best;
    Cost lowest = kUnusable;
    for (const Way& way : ways) {
      Way whole = completed(way, egress, visited);
      Cost cost = 0;
      for (const EdgeIndex edge : whole) cost += graph().costs[edge];
      if (whole.empty() || cost >= lowest) continue;
      lowest = cost;
      best = std::move(whole);
    }
    if (!best.empty()) return best;
    for (const Way& way : std::exchange(ways, {}))
      std::ranges::move(longer_ways(way, ends(way.back()).to, visited, reached), std::back_inserter(ways));
  }
  return {};
}

// An upgraded router may take any link, and a legacy one any that enters an upgraded one. A longer stretch
// would run on steady routes (rule O6), which may differ from this view's and leave the packet no way on.
std::vector<RepairPaths::Way> RepairPaths::longer_ways(const Way& way, NodeIndex end, TrailView visited,
                                                       std::vector<bool>& reached) const {
  const bool is_stretch = !way.empty() && graph().modes[end] == Mode::kLegacy;
  std::vector<Way> longer;
  for (EdgeIndex edge = graph().shape->first_edge(end); edge < graph().shape->end_edge(end); ++edge) {
    const NodeIndex to = ends(edge).to;
    if (reached[to] || (is_stretch && graph().modes[to] == Mode::kLegacy) || !may_follow(way, edge, visited))
      continue;
    reached[to] = true;
    longer.emplace_back(way).push_back(edge);
  }
  return longer;
}

// By the default route from its end. Empty if that is not clear.
RepairPaths::Way RepairPaths::completed(Way way, NodeIndex egress, TrailView visited) {
  const NodeIndex end = ends(way.back()).to;
  if (end == egress) return way;
  bool leads_on = false;  // A tree is dear, and most of a hub's neighbours are dead ends.
  for (EdgeIndex edge = graph().shape->first_edge(end); edge < graph().shape->end_edge(end); ++edge)
    leads_on = leads_on || may_follow(way, edge, visited);
  const RouteTree* const tree = leads_on ? tree_from(end) : nullptr;
  if (tree == nullptr || (*tree)[egress].distance == kUnusable) return {};
  for (const EdgeIndex edge : tree->route_to(*graph().shape, egress)) {
    if (!may_follow(way, edge, visited)) return {};
    way.push_back(edge);
  }
  return way;
}

bool RepairPaths::may_follow(const Way& way, EdgeIndex edge, TrailView visited) const {
  const NodeIndex to = ends(edge).to;
  if (!is_clean(graph().costs[edge]) || visited.contains(graph().shape->id_of(to))) return false;
  if (way.empty()) return next_routers_[raw(ends(edge).port)] == graph().shape->id_of(to);
  return std::ranges::none_of(way, [&](EdgeIndex earlier) { return ends(earlier).from == to; });
}

const RouteTree* RepairPaths::tree_from(NodeIndex root) {
  if (trees_.size() == kMostRepairTrees && !trees_.contains(root)) return nullptr;
  return &trees_.try_emplace(root, graph(), root).first->second;
}

RepairPaths::Path RepairPaths::path_along(const Way& way) const {
  Path path;
  for (const EdgeIndex edge : way) {
    const Address from = graph().shape->near_end(edge);
    path.hops.push_back({from.router, from.port, graph().modes[ends(edge).from]});
  }
  path.hops[0].mode = Mode::kMultipath;  // Whatever its last life advertised.
  const NodeIndex egress = ends(way.back()).to;
  path.id = encode_path_id(path.hops, graph().shape->id_of(egress), graph().modes[egress]);
  return path;
}

}  // namespace plantain
