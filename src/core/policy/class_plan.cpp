#include "core/policy/class_plan.hpp"

#include <algorithm>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/paths/flow_shares.hpp"

namespace plantain {
namespace {

// The best, the spare, and two from before: one that is still in use, or that returns if a change is undone.
constexpr std::size_t kMostHeld = 4;
constexpr double kPairShare = double{kPairBuckets} / kFlowBuckets;

constexpr auto avoided_links = ClassWeights::avoided_links;

}  // namespace

bool ClassPlan::follow(const Views& views, const LinkDelays& delays) {
  const bool has_new_delays = std::exchange(delays_version_, delays.version()) != delays.version() &&
                              settings_.paths == PathChoice::kFastest;
  if (views == context_.views && !has_new_delays) return false;
  const GraphPtr before = graph();
  const bool has_new_shape =
      !before || before->shape != views[kLatest]->shape || before->modes != views[kLatest]->modes;
  has_new_shape ? carry_over(views) : follow_costs(views);
  context_.modes_differ = views[kLatest]->modes != views[kSettled]->modes;
  if (has_new_shape || has_new_delays) reweigh(delays);
  for (std::size_t node = 0; node < egresses_.size(); ++node) {
    Egress& egress = egresses_[node];
    const Prospect was = egress.prospect;
    assess(node);
    const Prospect& is = egress.prospect;
    if (is == was || is.ideal == kUnusable) continue;
    const bool may_improve = weights_->is_clearly_less(is.ideal, is.best);
    egress.is_undecided |= may_improve;
    if (may_improve || is.whole_paths < was.whole_paths) want_search(egress);
  }
  return has_new_shape || has_new_delays || before->costs != graph()->costs;
}

// A new link, tag or upgrade is rare, so all is built anew from the paths that were held.
void ClassPlan::carry_over(const Views& views) {
  const GraphPtr before = graph();
  const GraphShape& shape = *views[kLatest]->shape;
  context_ = {.views = views};
  source_ = shape.node_of(self_).value();
  has_link_to_avoid_ = has_link_to_avoid(settings_, shape);
  has_new_shape_ = has_stale_routes_ = true;
  wants_search_ = false;
  std::vector<Egress> old =
      std::exchange(egresses_, std::vector<Egress>(is_inert() ? 0 : shape.node_count()));
  if (old.empty() || egresses_.empty()) return;

  const Renumbering renumber(*before->shape, shape);
  for (Egress& egress : old) {
    for (Path& path : egress.paths) {
      if (!renumber.keeps(path.edges)) continue;
      renumber.apply(path.edges);
      egresses_[shape.edges()[path.edges.back()].to].paths.push_back(hold(path.edges));
    }
  }
  context_.stretches.judge_new(views, nullptr);
}

void ClassPlan::follow_costs(const Views& views) {
  const Views before = std::exchange(context_.views, views);
  ViewChanges changed;
  for (const View view : kViews) changed[view] = changes_that_matter(*before[view], *views[view]);
  context_.stretches.follow(before, views, changed);
  for (const EdgeIndex edge : changed[kLatest]) weighted_.costs.set(edge, weights_->of(*graph(), edge));
  ideal_.update(weighted_, changed[kLatest]);
}

void ClassPlan::reweigh(const LinkDelays& delays) {
  weights_ = std::make_shared<const ClassWeights>(settings_, *graph(), delays.by_edge(*graph()->shape));
  weighted_ = weights_->weighted(*graph());
  ideal_ = RouteTree(weighted_, source_);
}

ClassPlan::Path ClassPlan::hold(const EdgePath& edges) {
  Path path{{.edges = edges}};
  path.split_and_encode(context_);
  return path;
}

void ClassPlan::assess(NodeIndex node) {
  if (node == source_) return;
  Egress& egress = egresses_[node];
  Prospect prospect{ideal_[node].distance};
  for (Path& path : egress.paths) {
    const bool is_whole = path.carriable_cost(kLatest, context_) != kUnusable;
    const Standing standing{is_whole ? weights_->of(*graph(), path.edges) : kUnusable,
                            is_whole && path.carriable_cost(kSettled, context_) != kUnusable,
                            weights_->lacks_delay(path.edges)};
    egress.is_stale |= std::exchange(path.standing, standing) != standing;
    prospect.best = std::min(prospect.best, standing.weight);
    prospect.whole_paths += is_whole;
  }
  PLANTAIN_INVARIANT(prospect.ideal <= prospect.best);
  egress.is_stale |= std::exchange(egress.prospect, prospect) != prospect;
  has_stale_routes_ |= egress.is_stale;
}

void ClassPlan::want_search(Egress& egress) {
  egress.search = Search::kWanted;
  wants_search_ = true;
}

// Without spares, only a path that is no longer the shortest needs one, and follow() has seen to that.
void ClassPlan::want_all_searched() {
  for (Egress& egress : egresses_) {
    if (needs_spares() && egress.prospect.ideal != kUnusable) want_search(egress);
  }
}

std::vector<NodeIndex> ClassPlan::begin_search() {
  std::vector<NodeIndex> wanted;
  for (std::size_t node = 0; node < egresses_.size(); ++node) {
    if (egresses_[node].search != Search::kWanted) continue;
    egresses_[node].search = Search::kOut;
    wanted.push_back(node);
  }
  std::stable_partition(wanted.begin(), wanted.end(),
                        [this](NodeIndex node) { return egresses_[node].is_undecided; });
  wants_search_ = false;
  return wanted;
}

void ClassPlan::end_search(std::span<const Found> found, const Graph& searched) {
  if (searched.shape != graph()->shape || searched.modes != graph()->modes) return;
  for (const Found& each : found) adopt(each);
  context_.stretches.judge_new(context_.views, &searched);
  for (const Found& each : found) {
    Egress& egress = egresses_[each.egress];
    egress.is_stale = true;
    assess(each.egress);
    // A change that came meanwhile may have broken what was found.
    const auto is_broken = [](const Path& path) { return path.standing.weight == kUnusable; };
    const bool is_outdated = &searched != graph().get() &&
                             std::ranges::any_of(std::span(egress.paths).first(each.paths.size()), is_broken);
    if (egress.search != Search::kOut || is_outdated) continue;
    egress.search = Search::kDone;
    egress.is_undecided = false;
  }
  for (Egress& egress : egresses_) {
    if (egress.search == Search::kOut) want_search(egress);
  }
}

void ClassPlan::adopt(const Found& found) {
  std::vector<Path>& paths = egresses_[found.egress].paths;
  std::vector<Path> old = std::exchange(paths, {});
  for (const EdgePath& edges : found.paths) paths.push_back(hold(edges));
  const ClassRoute* route = published(graph()->shape->id_of(found.egress));
  std::stable_partition(old.begin(), old.end(), [&](const Path& path) { return is_in_use(path, route); });
  for (Path& path : old) {
    if (paths.size() < kMostHeld && std::ranges::count(found.paths, path.edges) == 0) {
      paths.push_back(std::move(path));
    } else {
      path.release(context_.stretches);
    }
  }
}

bool ClassPlan::is_in_use(const Path& path, const ClassRoute* route) {
  return route != nullptr && !route->paths.empty() && std::ranges::equal(route->paths[0].id, path.id);
}

const ClassRoute* ClassPlan::published(RouterId egress) const {
  return routes_ && raw(egress) < routes_->size() ? (*routes_)[raw(egress)].get() : nullptr;
}

std::vector<const ClassPlan::Path*> ClassPlan::paths_to_use(const Egress& egress,
                                                            const ClassRoute* before) const {
  std::vector<const Path*> paths;
  for (const Path& path : egress.paths) {
    if (path.standing.is_usable && (needs_spares() || path.standing.weight == egress.prospect.ideal))
      paths.push_back(&path);
  }
  if (paths.empty()) return paths;
  std::ranges::stable_sort(paths, {}, [](const Path* path) { return path->standing.weight; });
  const Weight best = paths[0]->standing.weight;
  std::erase_if(paths,
                [&](const Path* path) { return avoided_links(path->standing.weight) > avoided_links(best); });
  // Flows wait for a search that is under way, and so move only once.
  if (settings_.paths == PathChoice::kFastest) {
    std::stable_partition(paths.begin(), paths.end(), [&](const Path* path) {
      return is_in_use(*path, before) &&
             (egress.is_undecided || !weights_->is_clearly_less(best, path->standing.weight));
    });
  }
  return paths;
}

ClassStatus ClassPlan::status_of(const Egress& egress, std::span<const Path* const> used) const {
  const Prospect& prospect = egress.prospect;
  if (used.empty() || weights_->is_clearly_less(prospect.best, used[0]->standing.weight))
    return needs_spares() ? ClassStatus::kUndecided : ClassStatus::kHonoured;
  // A dearer way round is what a class that avoids links has asked for.
  const bool falls_short = settings_.paths == PathChoice::kFastest
                               ? weights_->is_clearly_less(prospect.ideal, prospect.best)
                               : avoided_links(prospect.ideal) < avoided_links(prospect.best);
  if (falls_short) return egress.is_undecided ? ClassStatus::kUndecided : ClassStatus::kLegacyRouters;
  if (avoided_links(prospect.best) != 0) return ClassStatus::kNoOtherWay;
  const auto lacks_delay = [](const Path* path) { return path->standing.lacks_delay; };
  return std::ranges::any_of(used, lacks_delay) ? ClassStatus::kUnknownDelay : ClassStatus::kHonoured;
}

// Says which ordinary paths the class may take. In one that spreads, the spare takes the place of a barred
// one of the pair.
void ClassPlan::allow(const Egress& egress, std::span<const PathInfo> ordinary,
                      std::vector<const Path*>& used, ClassRoute& route) const {
  const GraphShape& shape = *graph()->shape;
  const Weight best = used.empty() ? egress.prospect.ideal : used[0]->standing.weight;
  double displaced = 0;
  bool breaks_pair = false;
  for (std::size_t index = 0; index < ordinary.size(); ++index) {
    EdgePath edges;
    for (const PathHop& hop : ordinary[index].hops) edges.push_back(shape.edge_at({hop.router, hop.port}));
    if (std::ranges::count(edges, kNoEdge) == 0 &&
        avoided_links(weights_->of(*graph(), edges)) <= avoided_links(best)) {
      route.allowed_paths |= 1U << index;
    } else {
      displaced += ordinary[index].share;
      breaks_pair |= ordinary[index].in_pair;
    }
  }
  const auto partner = std::ranges::find_if(
      used, [&](const Path* path) { return !share_link(shape, used[0]->edges, path->edges); });
  if (settings_.paths != PathChoice::kSpread || !breaks_pair || partner == used.end()) return;
  std::iter_swap(used.begin() + 1, partner);
  route.second_share = static_cast<float>(kPairShare / std::max(displaced, kPairShare));
}

ClassRoute ClassPlan::route_to(NodeIndex node, const PathTable& ordinary) const {
  const Egress& egress = egresses_[node];
  const RouterId id = graph()->shape->id_of(node);
  std::vector<const Path*> used = paths_to_use(egress, published(id));
  ClassRoute route{.allows_any_path = !has_link_to_avoid_, .status = status_of(egress, used)};
  if (has_link_to_avoid_) allow(egress, ordinary.paths(id), used, route);
  for (const Path* path : used) {
    const PathHops hops = hops_of(*graph(), path->edges);
    route.paths.push_back(
        {{path->id.begin(), path->id.end()}, {hops.begin(), hops.end()}, clean_cost(*graph(), path->edges)});
    PLANTAIN_INVARIANT(route.paths.back().cost != kUnusable);
  }
  return route;
}

const std::shared_ptr<const RoutedClass::Routes>& ClassPlan::publish(
    const std::shared_ptr<const PathTable>& ordinary) {
  const std::shared_ptr<const PathTable> before = std::exchange(ordinary_, ordinary);
  const bool has_new_paths = has_link_to_avoid_ && before && before != ordinary;
  if (is_inert()) return routes_ = nullptr;
  if (!std::exchange(has_stale_routes_, false) && !has_new_paths) return routes_;

  const GraphShape& shape = *graph()->shape;
  std::shared_ptr<RoutedClass::Routes> next;
  const bool is_afresh = std::exchange(has_new_shape_, false);
  if (is_afresh) next = std::make_shared<RoutedClass::Routes>(raw(shape.id_of(shape.node_count() - 1)) + 1);
  for (std::size_t node = 0; node < egresses_.size(); ++node) {
    const RouterId id = shape.id_of(node);
    const bool is_stale = std::exchange(egresses_[node].is_stale, false);
    if (!is_stale && (!has_new_paths || before->group(id) == ordinary->group(id))) continue;
    std::shared_ptr<const ClassRoute> route;
    if (egresses_[node].prospect.ideal != kUnusable)
      route = std::make_shared<const ClassRoute>(route_to(node, *ordinary));
    const ClassRoute* old = is_afresh ? nullptr : published(id);
    if (route && old != nullptr ? *route == *old : route.get() == old) continue;
    if (!next) next = std::make_shared<RoutedClass::Routes>(*routes_);
    (*next)[raw(id)] = std::move(route);
  }
  if (next) routes_ = std::move(next);
  return routes_;
}

}  // namespace plantain
