#include "core/paths/path_search.hpp"

#include <algorithm>

#include "core/paths/shared_risk.hpp"

namespace plantain {
namespace {

// A quick search tries this many stretches through one legacy router.
constexpr std::uint8_t kQuickStretchVisits = 2;
// A path never turns straight back, so two ways on from a router are enough for every way into it.
constexpr std::uint8_t kExhaustiveFreeVisits = 2;
constexpr std::uint64_t kBriefWorkPerRouter = 8;

}  // namespace

PathSearch::PathSearch(const Graph& graph, NodeIndex source)
    : graph_(graph),
      edges_(graph.shape->edges()),
      source_(source),
      penalties_(edges_.size()),
      visits_(graph.shape->node_count()),
      routes_(graph) {}

void PathSearch::penalize(EdgeIndex edge, Cost penalty) {
  if (penalties_[edge] == 0) penalized_.push_back(edge);
  penalties_[edge] = add_costs(penalties_[edge], penalty);
}

void PathSearch::clear_penalties() {
  for (const EdgeIndex edge : penalized_) penalties_[edge] = 0;
  penalized_.clear();
}

std::optional<EdgePath> PathSearch::find_beside(EdgeSpan other, const Query& query, Cost penalty) {
  absl::InlinedVector<std::pair<EdgeIndex, Cost>, 32> before;
  for (const EdgeIndex edge : other) {
    for (const EdgeIndex way : {edge, edges_[edge].reverse})
      before.emplace_back(way, std::exchange(penalties_[way], add_costs(penalties_[way], penalty)));
  }
  std::optional<EdgePath> path = find(query);
  for (const auto& [edge, earlier] : before) penalties_[edge] = earlier;
  return path;
}

std::optional<EdgePath> PathSearch::run(const Query& query, Style style) {
  const std::uint64_t work_before = work();
  ++search_;
  const bool minds_stock_routers = style == Style::kQuick && !graph_.shape->stock_routers().empty();
  ball_limit_ = style == Style::kQuick ? query.max_work : kNoLimit;
  queue_.clear();
  banned_labels_.clear();
  labels_.assign(1, {.node = query.egress, .stretch_end = query.egress});
  expand(0, query, style);
  while (!queue_.empty() && work() - work_before < query.max_work) {
    std::pop_heap(queue_.begin(), queue_.end());
    const LabelIndex index = queue_.back().label;
    queue_.pop_back();
    ++work_;
    if (minds_stock_routers && recrossing(*graph_.shape, path_of(index))) continue;
    if (labels_[index].node == source_) return path_of(index);
    if (admit(labels_[index], style)) expand(index, query, style);
  }
  return std::nullopt;
}

SweepVerdict PathSearch::find_any(NodeIndex egress, const RouteTree& tree, EdgeSpan bans,
                                  std::vector<EdgeIndex> shunned) {
  for (;;) {
    for (const EdgeIndex edge : shunned) penalize(edge, kUnusable);
    for (const EdgeIndex edge : bans) penalize(edge, kUnusable);
    std::optional<SweepVerdict> verdict = try_briefly(egress, tree);
    clear_penalties();
    if (!verdict) break;
    const std::vector<EdgeIndex>& named = verdict->blockade.bans;
    const auto is_in_the_way = [&](EdgeIndex edge) { return std::count(named.begin(), named.end(), edge); };
    if (std::erase_if(shunned, is_in_the_way) == 0) return *std::move(verdict);
  }
  SweepVerdict verdict = sweep_from_source(graph_, routes_, {source_, egress, bans, shunned}, work_);
  if (!verdict.path) blockades_.push_back(verdict.blockade);
  return verdict;
}

std::optional<SweepVerdict> PathSearch::try_briefly(NodeIndex egress, const RouteTree& tree) {
  const auto is_banned = [this](EdgeIndex edge) { return penalties_[edge] == kUnusable; };
  for (const Blockade& known : blockades_) {
    if (known.shuts_out[egress] && std::all_of(known.bans.begin(), known.bans.end(), is_banned))
      return SweepVerdict{.blockade = known};
  }
  const RouteTree guide = without(tree, penalized_);
  const Query query{.egress = egress, .guide = guide, .max_work = brief_work()};
  if (std::optional<EdgePath> path = run(query, Style::kExhaustive)) return SweepVerdict{std::move(path)};
  if (!queue_.empty()) return std::nullopt;
  return SweepVerdict{.blockade = {blocking_bans(guide), shut_out(egress, guide)}};
}

std::uint64_t PathSearch::brief_work() const { return kBriefWorkPerRouter * visits_.size(); }

// A ban beside the source would otherwise have the search try the whole network first.
RouteTree PathSearch::without(RouteTree tree, EdgeSpan edges) {
  Graph allowed = graph_;
  for (const EdgeIndex edge : edges) allowed.costs.set(edge, kUnusable);
  tree.update(allowed, edges);
  work_ += visits_.size();
  return tree;
}

// A path to an upgraded router that has two ways on to the egress could have gone on to the egress.
std::vector<bool> PathSearch::shut_out(NodeIndex egress, const RouteTree& guide) {
  std::vector<bool> nodes(visits_.size());
  for (std::size_t node = 0; node < nodes.size(); ++node)
    nodes[node] =
        node == egress || !is_clean(guide[node].distance) || visits(node).free == kExhaustiveFreeVisits;
  return nodes;
}

std::vector<EdgeIndex> PathSearch::blocking_bans(const RouteTree& guide) {
  std::vector<EdgeIndex> bans;
  // The search did not look at the routers that bans cut off from the source.
  for (const EdgeIndex edge : penalized_) {
    if (is_clean(guide[edges_[edge].from].distance) && !is_clean(guide[edges_[edge].to].distance))
      bans.push_back(edge);
  }
  for (const Label& label : banned_labels_) {
    const bool leads_somewhere_new = label.stretch_cost != 0
                                         ? follows_default_route(label)
                                         : visits(label.node).free < kExhaustiveFreeVisits;
    if (leads_somewhere_new) bans.push_back(label.edge);
  }
  return bans;
}

PathSearch::Label PathSearch::extended(LabelIndex rest, EdgeIndex edge) const {
  const Label& after = labels_[rest];
  const NodeIndex node = edges_[edge].from;
  const Cost cost = graph_.costs[edge];
  const bool in_stretch =
      graph_.modes[node] == Mode::kLegacy && graph_.modes[after.node] == Mode::kLegacy && node != source_;
  return {.cost = after.cost + cost,
          .penalized_cost = after.penalized_cost + cost + penalties_[edge],
          .stretch_cost = in_stretch ? after.stretch_cost + cost : 0,
          .rest = rest,
          .edge = edge,
          .node = node,
          .stretch_end = in_stretch ? after.stretch_end : node};
}

void PathSearch::expand(LabelIndex index, const Query& query, Style style) {
  const NodeIndex node = labels_[index].node;
  const NodeIndex next = labels_[labels_[index].rest].node;
  const Cost spent = labels_[index].cost;
  for (EdgeIndex out = graph_.shape->first_edge(node); out < graph_.shape->end_edge(node); ++out) {
    const NodeIndex before = edges_[out].to;
    const EdgeIndex in = edges_[out].reverse;
    const Cost ahead = query.guide[before].distance;
    if (!is_clean(graph_.costs[in] | ahead) || spent + graph_.costs[in] + ahead > query.max_cost) continue;
    if (before == next || before == query.egress) continue;
    if (penalties_[in] == kUnusable) {
      if (style == Style::kExhaustive) banned_labels_.push_back(extended(index, in));
      continue;
    }
    labels_.push_back(extended(index, in));
    const Cost rest = query.penalized_guide != nullptr ? (*query.penalized_guide)[before].distance : ahead;
    const Cost estimate = labels_.back().penalized_cost + rest + (query.hasty ? rest / 2 : 0);
    queue_.push_back({estimate, static_cast<LabelIndex>(labels_.size() - 1)});
    std::push_heap(queue_.begin(), queue_.end());
  }
}

// Stretches are checked here and not in expand(), since most labels are never taken from the queue.
bool PathSearch::admit(const Label& label, Style style) {
  Visits& seen = visits(label.node);
  if (style == Style::kQuick) {
    if (label.stretch_cost != 0 ? seen.in_stretch == kQuickStretchVisits : seen.free != 0) return false;
    if (seen.free + seen.in_stretch != 0 && repeats_router(label)) return false;
  }
  if (seen.free == kExhaustiveFreeVisits) return false;
  if (label.stretch_cost != 0) {
    if (!follows_default_route(label)) return false;
    ++seen.in_stretch;
    // A stretch that ends here serves every way in that a longer one would, except from the upgraded
    // router that it goes on to. Any stretch serves that, so no third is needed.
    if (style == Style::kExhaustive && seen.free != 0) ++seen.free;
    return true;
  }
  const NodeIndex next = edges_[label.edge].to;
  if (seen.free != 0 && seen.first_next == next) return false;
  seen.first_next = next;
  ++seen.free;
  return true;
}

bool PathSearch::repeats_router(const Label& label) const {
  for (LabelIndex index = label.rest; index != 0; index = labels_[index].rest) {
    if (labels_[index].node == label.node) return true;
  }
  return false;
}

bool PathSearch::follows_default_route(const Label& label) {
  return routes_.is_next_hop(label.edge, label.stretch_end, label.stretch_cost, ball_limit_);
}

PathSearch::Visits& PathSearch::visits(NodeIndex node) {
  if (visits_[node].search != search_) visits_[node] = {.search = search_};
  return visits_[node];
}

EdgePath PathSearch::path_of(LabelIndex index) const {
  EdgePath path;
  for (; index != 0; index = labels_[index].rest) path.push_back(labels_[index].edge);
  return path;
}

}  // namespace plantain
