#include "core/paths/path_planner.hpp"

#include <algorithm>
#include <utility>

#include "core/paths/member_choice.hpp"

namespace plantain {
namespace {

// The search for alternatives ends when it has come back this often with a path already held.
constexpr unsigned kMaxRepeats = 2;
// The same at every size, since a source may have thousands of egresses that each need a little more.
constexpr std::uint64_t kLongSearchWork = 500;
// Searches give cheaper pairs than splicing does, so it starts only once long ones have taken this much work.
constexpr std::uint64_t kSplicingWork = 500'000;
// From then on, a search for the shortest path's partner gets this much before splicing is tried.
constexpr std::uint64_t kShortSearchWork = 150;

}  // namespace

PathPlanner::PathPlanner(const Graph& graph, NodeIndex source, PathSettings settings)
    : PathPlanner(graph, source, settings, RouteTree(graph, source)) {}

PathPlanner::PathPlanner(const Graph& graph, NodeIndex source, PathSettings settings, RouteTree tree)
    : graph_(graph),
      shape_(*graph.shape),
      source_(source),
      settings_(settings),
      tree_(std::move(tree)),
      search_(graph, source),
      splicer_(graph, source),
      behind_bridge_(shape_.node_count()),
      has_no_pair_(shape_.node_count()) {}

void PathPlanner::change_settings(PathSettings settings) {
  if (std::exchange(settings_, settings) != settings) twin_plans_.clear();
}

PathPlan PathPlanner::plan(NodeIndex egress, std::uint64_t effort, Separation separation) {
  PathPlan plan = plan_by_lowest_ports(egress, effort, separation);
  deal_members(graph_, settings_.max_paths, plan.paths);
  return plan;
}

// Routers that hang off the same two neighbours at the same costs, as a site's edge routers do, are
// twins: one's paths serve the other with the last edge changed.
PathPlan PathPlanner::plan_by_lowest_ports(NodeIndex egress, std::uint64_t effort, Separation separation) {
  if (!is_clean(tree_[egress].distance)) return {PairStatus::kNoDisjointPaths};
  const Approaches ways_in = approaches(egress);
  if (const auto twin = twin_plans_.find(ways_in); twin != twin_plans_.end()) {
    std::optional<PathPlan> plan = redirected(twin->second, egress);
    const PairSeparator* separator = separator_for(separation);
    if (plan && (separator == nullptr || separator->excess(plan->paths[0], plan->paths[1]) == 0))
      return *std::move(plan);
  }
  PathPlan plan = plan_pair(egress, effort, separation);
  if (settings_.max_paths > 2) add_alternatives(plan, egress);
  if (plan.status == PairStatus::kFound && ways_in.size() == 2 && ways_in[0].first != ways_in[1].first) {
    twin_plans_.emplace(ways_in, plan);
  }
  return plan;
}

PairSeparator* PathPlanner::separator_for(Separation separation) {
  if (separation == Separation::kNone || shape_.risk_groups().empty()) return nullptr;
  return separator_ ? &*separator_ : &separator_.emplace(graph_, source_, search_, tree_);
}

PathPlan PathPlanner::plan_pair(NodeIndex egress, std::uint64_t effort, Separation separation) {
  // Any part of a default route is a default route, so the shortest path is carriable.
  const std::vector<EdgeIndex> route = tree_.route_to(shape_, egress);
  const EdgePath shortest(route.begin(), route.end());
  PairResult pair = find_pair(shortest, egress, effort);
  if (PairSeparator* separator = pair.status == PairStatus::kFound ? separator_for(separation) : nullptr)
    separator->separate(pair.paths, separation);
  PathPlan plan{pair.status};
  if (pair.status == PairStatus::kFound) plan.paths.assign(pair.paths.begin(), pair.paths.end());
  const bool has_room = plan.paths.size() < settings_.max_paths && shortest.size() <= kMaxHops;
  if (has_room && std::count(plan.paths.begin(), plan.paths.end(), shortest) == 0)
    plan.paths.push_back(shortest);
  return plan;
}

bool PathPlanner::has_met_obstacle() const { return long_search_work_ > kFirstEffort; }

// Takes the answer from what other egresses have shown, if it can.
PairResult PathPlanner::find_pair(const EdgePath& shortest, NodeIndex egress, std::uint64_t effort) {
  if (behind_bridge_[egress]) return {PairStatus::kNoDisjointPaths};
  if (has_no_pair_[egress])
    return {is_behind_bridge(shortest, egress) ? PairStatus::kNoDisjointPaths : PairStatus::kImpossible};
  if (!splicer_.is_empty()) {
    std::optional<EdgePair> pair = pair_with(shortest, egress, kShortSearchWork);
    if (!pair) pair = splicer_.pair_to(egress);
    if (pair && !recrossing(shape_, (*pair)[0]) && !recrossing(shape_, (*pair)[1]))
      return {PairStatus::kFound, *std::move(pair)};
  }

  // Searches that run out add to the next one's effort, since one answer may serve them all.
  effort = std::max(effort, std::min(undecided_work_, kMostEffort));
  const std::uint64_t work_before = work();
  PairResult result = search_for_pair(shortest, egress, effort);
  learn(result, work() - work_before);
  return result;
}

void PathPlanner::learn(const PairResult& result, std::uint64_t work_spent) {
  for (std::size_t node = 0; node < result.impossible_for.size(); ++node) {
    if (result.impossible_for[node]) has_no_pair_[node] = true;
  }
  if (result.status == PairStatus::kUndecided) undecided_work_ += work_spent;
  if (work_spent <= kLongSearchWork) return;
  long_search_work_ += work_spent;
  if (result.status == PairStatus::kFound && long_search_work_ > kSplicingWork) splicer_.learn(result.paths);
}

PairResult PathPlanner::search_for_pair(const EdgePath& shortest, NodeIndex egress, std::uint64_t effort) {
  if (std::optional<EdgePair> pair = pair_with(shortest, egress, search_.brief_work()))
    return {PairStatus::kFound, *std::move(pair)};
  if (is_behind_bridge(shortest, egress)) return {PairStatus::kNoDisjointPaths};
  return search_pair(graph_, search_, tree_, egress, effort);
}

std::optional<EdgePair> PathPlanner::pair_with(const EdgePath& first, NodeIndex egress,
                                               std::uint64_t max_work) {
  if (recrossing(shape_, first)) return std::nullopt;
  // A tree without the first edge is built once the searches have cost as much as it will.
  SecondGuide& guide = second_guides_[first.front()];
  if (!guide.tree && guide.work_without > shape_.node_count()) {
    Graph without = graph_;
    without.costs.set(first.front(), kUnusable);
    guide.tree.emplace(tree_).update(without, {first.data(), 1});
  }
  const std::uint64_t work_before = work();
  std::optional<EdgePath> second = search_.find_beside(
      first, {.egress = egress, .guide = guide.tree ? *guide.tree : tree_, .max_work = max_work});
  guide.work_without += work() - work_before;
  if (!second || std::max(first.size(), second->size()) > kMaxHops) return std::nullopt;
  return EdgePair{first, *std::move(second)};
}

// Looks for a second unit of flow beside `first`. If there is none, a single edge leaves the routers
// that it reached, and so every other router is behind that edge too.
bool PathPlanner::is_behind_bridge(const EdgePath& first, NodeIndex egress) {
  std::vector<bool> is_taken(graph_.costs.size());
  for (const EdgeIndex edge : first) is_taken[edge] = true;
  const auto has_room = [&](EdgeIndex edge) {
    return is_clean(graph_.costs[edge]) ? !is_taken[edge] : is_taken[shape_.edges()[edge].reverse];
  };
  std::vector<bool> reached(shape_.node_count());
  reached[source_] = true;
  for (std::vector<NodeIndex> pending{source_}; !pending.empty();) {
    const NodeIndex node = pending.back();
    pending.pop_back();
    for (EdgeIndex edge = shape_.first_edge(node); edge < shape_.end_edge(node); ++edge) {
      const NodeIndex to = shape_.edges()[edge].to;
      if (reached[to] || !has_room(edge)) continue;
      if (to == egress) return false;
      reached[to] = true;
      pending.push_back(to);
    }
  }
  for (std::size_t node = 0; node < reached.size(); ++node) {
    if (!reached[node]) behind_bridge_[node] = true;
  }
  return true;
}

// Each path makes its edges dearer for the next search, which gives paths that differ by more than
// the k shortest do. The first edge is spared: a penalty there would leave the search unguided.
void PathPlanner::add_alternatives(PathPlan& plan, NodeIndex egress) {
  const auto discourage = [this](const EdgePath& path) {
    for (const EdgeIndex edge : EdgeSpan(path).subspan(1)) search_.penalize(edge, graph_.costs[edge] / 2 + 1);
  };
  std::for_each(plan.paths.begin(), plan.paths.end(), discourage);
  const PathSearch::Query query{egress, tree_, settings_.cost_limit(tree_[egress].distance), true};
  for (unsigned repeats = 0; repeats < kMaxRepeats && plan.paths.size() < settings_.max_paths;) {
    std::optional<EdgePath> path = search_.find(query);
    if (!path || path->size() > kMaxHops) break;
    discourage(*path);
    if (std::find(plan.paths.begin(), plan.paths.end(), *path) != plan.paths.end()) {
      ++repeats;
    } else {
      plan.paths.push_back(*std::move(path));
    }
  }
  search_.clear_penalties();
}

PathPlanner::Approaches PathPlanner::approaches(NodeIndex egress) const {
  Approaches found;
  for (EdgeIndex out = shape_.first_edge(egress); out < shape_.end_edge(egress); ++out) {
    const Edge& edge = shape_.edges()[out];
    if (is_clean(graph_.costs[edge.reverse])) found.emplace_back(edge.to, graph_.costs[edge.reverse]);
  }
  std::sort(found.begin(), found.end());
  return found;
}

std::optional<PathPlan> PathPlanner::redirected(PathPlan plan, NodeIndex egress) const {
  const std::vector<Edge>& edges = shape_.edges();
  for (EdgePath& path : plan.paths) {
    if (std::any_of(path.begin(), path.end(), [&](EdgeIndex edge) { return edges[edge].to == egress; })) {
      return std::nullopt;
    }
    EdgeIndex out = shape_.first_edge(egress);
    while (edges[out].to != edges[path.back()].from || !is_clean(graph_.costs[edges[out].reverse])) ++out;
    path.back() = edges[out].reverse;
    if (recrossing(shape_, path)) return std::nullopt;
  }
  return plan;
}

}  // namespace plantain
