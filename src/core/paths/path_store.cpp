#include "core/paths/path_store.hpp"

#include <algorithm>

#include "core/routing/bundle.hpp"

namespace plantain {
namespace {

// A spare outlives at least this many changes of either view, so a link that flaps is searched round once.
constexpr std::size_t kSpareLifetime = 256;

// For each router, the cost of the cheapest walk from `source` that takes one of `edges`.
std::vector<Cost> costs_by_way_of(const Graph& graph, NodeIndex source, EdgeSpan edges) {
  const GraphShape& shape = *graph.shape;
  std::vector<Cost> costs(shape.node_count(), kUnusable);
  if (edges.empty()) return costs;
  NodeQueue queue;
  const auto offer = [&](Cost before, EdgeIndex edge) {
    const Cost cost = add_costs(before, graph.costs[edge]);
    const NodeIndex to = shape.edges()[edge].to;
    if (!is_clean(cost) || cost >= costs[to] || to == source) return;
    costs[to] = cost;
    queue.emplace(cost, to);
  };
  const RouteTree tree(graph, source);
  for (const EdgeIndex edge : edges) offer(tree[shape.edges()[edge].from].distance, edge);
  while (!queue.empty()) {
    const auto [cost, node] = queue.top();
    queue.pop();
    if (cost != costs[node]) continue;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) offer(cost, edge);
  }
  return costs;
}

}  // namespace

PathStore::PathStore(RouterId self, PathSettings settings)
    : self_(self), context_{settings}, table_(std::make_shared<const PathTable>()) {
  const auto no_routers = std::make_shared<GraphShape>(std::vector<RouterId>{}, std::span<const Link>{});
  context_.views.fill(std::make_shared<const Graph>(Graph{no_routers}));
}

void PathStore::change_settings(PathSettings settings) {
  context_.settings = settings;
  for (std::size_t index = 0; index < egresses_.size(); ++index) {
    if (egresses_[index])
      edit_paths(static_cast<RouterId>(index), [](PathSet& paths) { paths.follow_settings(); });
  }
  publish();
}

void PathStore::retarget(const Views& views) {
  if (latest()->shape != views[kLatest]->shape) renumber(views);
  const Views before = std::exchange(context_.views, views);
  follow_costs(before);
  follow_modes(before);
  follow_bundles(*before[kLatest]);
  publish();
  expire_spares();
}

// A few egresses have their turn each time. Each would otherwise fill up with pairs for failures long past.
void PathStore::expire_spares() {
  for (std::size_t index = ++retargets_ % kSpareLifetime; index < egresses_.size(); index += kSpareLifetime) {
    if (!egresses_[index] || !egresses_[index]->paths.has_spares()) continue;
    edit_paths(static_cast<RouterId>(index),
               [this](PathSet& paths) { paths.drop_idle_spares(context_.stretches); });
  }
  publish();
}

// Brings everything into the new shape, with the new links down. They then come up as any link does.
void PathStore::renumber(const Views& views) {
  const GraphShape& shape = *views[kLatest]->shape;
  const Renumbering renumber(*latest()->shape, shape);
  users_.reset(shape.edges().size());
  const bool may_have_new_risks = !shape.risk_groups().empty() || !latest()->shape->risk_groups().empty();
  for (std::size_t index = 0; index < egresses_.size(); ++index) {
    const auto id = static_cast<RouterId>(index);
    Egress* egress = find(id);
    if (egress == nullptr) continue;
    if (egress->paths.drop_lost(renumber, context_.stretches)) mark_stale(id);
    egress->paths.renumber(renumber);
    users_.change(egress->column, {}, egress->paths.rows_in(users_));
    if (may_have_new_risks) {
      egress->paths.follow_risk_groups();
      egress->accepted_risks = 0;
      mark_stale(id);
    }
    if (!shape.node_of(id)) remove(id);
  }
  for (const View view : kViews) context_.views[view] = renumber.apply(*context_.views[view], *views[view]);
  context_.modes_differ = !have_same_modes(*latest(), *context_.views[kSettled]);
  mark_stretches_stale(context_.stretches.renumber(renumber, context_.views));
  for (std::size_t node = 0; node < shape.node_count(); ++node) enrol(node);
  // Losing a link can leave a router without two, which no path need show.
  for (const RouterId id : lacking_pair_) mark_stale(id);
}

void PathStore::follow_costs(const Views& before) {
  const Views& after = context_.views;
  ViewChanges changed;
  changed[kLatest] = changes_that_matter(*before[kLatest], *after[kLatest]);
  const bool in_step = before[kSettled] == before[kLatest] && after[kSettled] == after[kLatest];
  changed[kSettled] = in_step ? changed[kLatest] : changes_that_matter(*before[kSettled], *after[kSettled]);
  const std::vector<StretchBook::Flip> flips = context_.stretches.follow(before, after, changed);
  if (changed[kLatest].size() + changed[kSettled].size() > egresses_.size()) return mark_all_stale();
  mark_stretches_stale(flips);

  const auto stays_out = [&](View view, EdgeIndex edge) {
    return !is_clean(before[view]->costs[edge]) && !is_clean(after[view]->costs[edge]);
  };
  const auto has_flipped = [&](View view, EdgeIndex edge) {
    return is_clean(before[view]->costs[edge]) != is_clean(after[view]->costs[edge]);
  };
  for (const EdgeIndex edge : changed[kLatest]) mark_users_stale({&edge, 1}, stays_out(kSettled, edge));
  for (const EdgeIndex edge : changed[kSettled]) {
    // A failure struck its paths out when it was heard.
    if (has_flipped(kSettled, edge) && is_clean(after[kLatest]->costs[edge]))
      mark_users_stale({&edge, 1}, false);
  }
  // Whether a pair is worth a search depends on the links at its two ends, used or not.
  const GraphShape& shape = *latest()->shape;
  for (const EdgeIndex edge : changed[kLatest]) {
    if (!has_flipped(kLatest, edge)) continue;
    mark_stale(shape.id_of(shape.edges()[edge].to));
    if (shape.id_of(shape.edges()[edge].from) == self_) mark_all_stale();
  }
}

// Between legacy routers a path names a bundle by its lowest port, and is the same path under the next.
void PathStore::follow_bundles(const Graph& before) {
  const Graph& after = *latest();
  bool has_renamed = false;
  for (const EdgeIndex edge : edges_with_other_cost(before, after)) {
    const EdgeIndex twin = lasting_twin(before, after, edge);
    if (twin == kNoEdge) continue;
    const EdgeIndex old_name = bundle_of(before, twin, Members::kWithSameLabels).front();
    const EdgeIndex name = bundle_of(after, twin, Members::kWithSameLabels).front();
    std::vector<RouterId> users;
    if (name != old_name) for_each_user(old_name, [&](RouterId id) { users.push_back(id); });
    for (const RouterId id : users)
      edit_paths(id, [&](PathSet& paths) { paths.rename_bundle(old_name, name, context_); });
    has_renamed |= !users.empty();
  }
  if (has_renamed) context_.stretches.judge_new(context_.views, nullptr);
}

void PathStore::follow_modes(const Views& before) {
  const Graph& graph = *latest();
  const Graph& settled = *context_.views[kSettled];
  if (have_same_modes(*before[kLatest], graph) && have_same_modes(*before[kSettled], settled)) return;
  context_.modes_differ = !have_same_modes(graph, settled);
  absl::btree_set<RouterId> affected;
  for (std::size_t node = 0; node < graph.modes.size(); ++node) {
    if (before[kLatest]->modes[node] == graph.modes[node] &&
        before[kSettled]->modes[node] == settled.modes[node]) {
      continue;
    }
    enrol(node);
    for (EdgeIndex out = graph.shape->first_edge(node); out < graph.shape->end_edge(node); ++out) {
      for_each_user(graph.shape->edges()[out].reverse, [&](RouterId id) { affected.insert(id); });
    }
  }
  for (const RouterId id : affected) {
    if (Egress* egress = find(id)) egress->paths.split_again(context_);
    mark_stale(id);
  }
  context_.stretches.judge_new(context_.views, nullptr);
}

// Makes the node an egress or not, as its mode says.
void PathStore::enrol(NodeIndex node) {
  const RouterId id = latest()->shape->id_of(node);
  if (latest()->modes[node] == Mode::kLegacy || id == self_) {
    remove(id);
  } else if (find(id) == nullptr) {
    if (raw(id) >= egresses_.size()) egresses_.resize(raw(id) + 1);
    is_stale_.resize(egresses_.size());
    is_content_.resize(egresses_.size());
    egresses_[raw(id)] = std::make_unique<Egress>();
    find(id)->column = users_.enrol(id);
    mark_stale(id);
  }
}

void PathStore::remove(RouterId id) {
  if (find(id) == nullptr) return;
  edit_paths(id, [this](PathSet& paths) { paths.clear(context_.stretches); });
  users_.leave(find(id)->column);
  egresses_[raw(id)].reset();
  lacking_pair_.erase(id);
}

template <typename Edit>
void PathStore::edit_paths(RouterId id, const Edit& edit) {
  Egress& egress = *find(id);
  const EdgeUsers::Rows before = egress.paths.rows_in(users_);
  edit(egress.paths);
  users_.change(egress.column, before, egress.paths.rows_in(users_));
  mark_stale(id);
}

void PathStore::adopt(std::vector<EgressPlan> plans, PlanScope scope, const Graph& planned_on) {
  std::optional<Renumbering> renumber;
  if (planned_on.shape != latest()->shape) renumber.emplace(*planned_on.shape, *latest()->shape);
  for (EgressPlan& result : plans) {
    Egress* egress = find(result.egress);
    if (egress == nullptr) continue;
    std::vector<EdgePath>& paths = result.plan.paths;
    if (scope == PlanScope::kPair && result.plan.status == PairStatus::kFound && !renumber)
      egress->accepted_risks = shared_risks(*planned_on.shape, paths[0], paths[1]).size();
    if (renumber) {
      std::erase_if(paths, [&](const EdgePath& path) { return !renumber->keeps(path); });
      for (EdgePath& path : paths) renumber->apply(path);
    }
    if (scope == PlanScope::kWhole) {
      edit_paths(result.egress, [&](PathSet& held) { held.replace(paths, context_); });
    } else if (result.plan.status == PairStatus::kFound) {
      egress->searched = PairStatus::kUndecided;
      edit_paths(result.egress, [&](PathSet& held) { held.add_spares(paths, context_); });
    } else if (std::exchange(egress->searched, result.plan.status) != result.plan.status) {
      mark_stale(result.egress);
    }
  }
  const bool same_stretches = !renumber && have_same_modes(planned_on, *latest());
  context_.stretches.judge_new(context_.views, same_stretches ? &planned_on : nullptr);
  publish();
}

std::vector<RouterId> PathStore::improvable(const Graph* planned_on, const Graph& graph) const {
  const std::optional<NodeIndex> source = graph.shape->node_of(self_);
  if (!source) return {};
  const bool comparable =
      planned_on != nullptr && planned_on->shape == graph.shape && have_same_modes(*planned_on, graph);
  std::vector<bool> touched(egresses_.size(), !comparable);
  std::vector<EdgeIndex> cheaper;
  for (const EdgeIndex edge : edges_with_other_cost(comparable ? *planned_on : graph, graph)) {
    for_each_user(edge, [&](RouterId id) { touched[raw(id)] = true; });
    if (comparable && graph.costs[edge] < planned_on->costs[edge]) cheaper.push_back(edge);
  }
  // Their costs are known only in the latest graph. Where that is dearer, they err on the safe side.
  for (const EdgeIndex edge : edges_with_other_cost(graph, *latest())) {
    if (latest()->costs[edge] < graph.costs[edge])
      for_each_user(edge, [&](RouterId id) { touched[raw(id)] = true; });
  }
  const std::vector<Cost> new_costs = costs_by_way_of(graph, *source, cheaper);
  // Any change, however far away, may have opened a way round a risk group.
  std::vector<RiskSet> unavoidable;
  const auto may_share_less = [&](const PathSet& paths, NodeIndex node) {
    if (paths.shared_risks() == 0) return false;
    if (unavoidable.empty()) unavoidable = unavoidable_risks(graph, *source);
    return paths.shared_risks() > unavoidable[node].size();
  };
  std::vector<RouterId> ids;
  for (std::size_t node = 0; node < new_costs.size(); ++node) {
    const RouterId id = graph.shape->id_of(node);
    const Egress* egress = find(id);
    if (egress == nullptr) continue;
    const Cost to_beat = egress->paths.cost_to_beat();
    if (touched[raw(id)] || to_beat == kUnusable || new_costs[node] < to_beat ||
        may_share_less(egress->paths, node))
      ids.push_back(id);
  }
  return ids;
}

PathStore::Egress* PathStore::find(RouterId id) const {
  return raw(id) < egresses_.size() ? egresses_[raw(id)].get() : nullptr;
}

template <typename Visit>
void PathStore::for_each_user(EdgeIndex edge, const Visit& visit) const {
  users_.for_each_candidate({&edge, 1}, [&](RouterId id) {
    if (find(id)->paths.uses(edge)) visit(id);
  });
}

void PathStore::mark_stale(RouterId id) {
  if (find(id) == nullptr || is_stale_[raw(id)]) return;
  is_stale_[raw(id)] = true;
  stale_.push_back(id);
}

void PathStore::mark_all_stale() {
  for (std::size_t id = 0; id < egresses_.size(); ++id) mark_stale(static_cast<RouterId>(id));
}

// A few too many do no harm, and checking them would cost as much as choosing again. Paths that the other
// view keeps out of use matter only to an egress that is waiting for a better pair.
void PathStore::mark_users_stale(EdgeSpan run, bool stays_unusable) {
  users_.for_each_candidate(run, [&](RouterId id) {
    if (!stays_unusable || !is_content_[raw(id)]) mark_stale(id);
  });
}

void PathStore::mark_stretches_stale(std::span<const StretchBook::Flip> flips) {
  const StretchBook& book = context_.stretches;
  for (const auto& [id, view] : flips) {
    const bool is_expected = book.is_carried(id, kLatest);
    if (is_expected || view == kLatest)
      mark_users_stale(book.edges_of(id), is_expected && view == kLatest && !book.is_carried(id, kSettled));
  }
}

bool PathStore::has_two_clean_links(RouterId id, Ball::Direction direction) const {
  const Graph& graph = *latest();
  const std::optional<NodeIndex> node = graph.shape->node_of(id);
  if (!node) return false;
  int clean = 0;
  for (EdgeIndex out = graph.shape->first_edge(*node); out < graph.shape->end_edge(*node); ++out) {
    const bool inward = direction == Ball::Direction::kToCentre;
    if (is_clean(graph.costs[inward ? graph.shape->edges()[out].reverse : out])) ++clean;
  }
  return clean >= 2;
}

PairStatus PathStore::update_status(RouterId id, Egress& egress) {
  const bool has_pair = egress.paths.expects_pair();
  if (!has_pair && has_two_clean_links(self_, Ball::Direction::kFromCentre) &&
      has_two_clean_links(id, Ball::Direction::kToCentre)) {
    lacking_pair_.insert(id);
    return egress.searched;
  }
  if (egress.paths.shared_risks() > egress.accepted_risks) {
    lacking_pair_.insert(id);
  } else {
    lacking_pair_.erase(id);
    egress.accepted_risks = egress.paths.shared_risks();
  }
  egress.searched = PairStatus::kUndecided;
  if (!has_pair) return PairStatus::kNoDisjointPaths;
  return egress.paths.uses_pair() ? PairStatus::kFound : PairStatus::kUndecided;
}

void PathStore::publish() {
  std::sort(stale_.begin(), stale_.end());
  std::vector<PathTable::Change> changes;
  changes.reserve(stale_.size());
  const auto ahead = [this](std::size_t place) {
    return place < stale_.size() ? find(stale_[place]) : nullptr;
  };
  for (std::size_t place = 0; place < stale_.size(); ++place) {
    // A router that has just woken has none of this in its caches.
    if (const Egress* later = ahead(place + 3)) later->paths.prefetch(PathSet::Depth::kItself);
    if (const Egress* later = ahead(place + 2)) later->paths.prefetch(PathSet::Depth::kPaths);
    if (const Egress* later = ahead(place + 1)) later->paths.prefetch(PathSet::Depth::kEdges);
    const RouterId id = stale_[place];
    is_stale_[raw(id)] = false;
    Egress* egress = find(id);
    if (egress == nullptr) {
      changes.emplace_back(id, nullptr);
      continue;
    }
    const bool changed = egress->paths.choose(context_);
    const PairStatus status = update_status(id, *egress);
    is_content_[raw(id)] = egress->paths.is_content();
    if (std::exchange(egress->published, status) != status || changed)
      changes.emplace_back(id, egress->paths.group(status));
  }
  stale_.clear();
  if (!changes.empty()) table_ = std::make_shared<const PathTable>(*table_, changes, latest()->shape, self_);
}

}  // namespace plantain
