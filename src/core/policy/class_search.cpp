#include "core/policy/class_search.hpp"

#include <set>

#include "core/paths/shared_risk.hpp"

namespace plantain {
namespace {

EdgePath if_short_enough(std::optional<EdgePath> path) {
  return path && path->size() <= kMaxHops ? *std::move(path) : EdgePath{};
}

// One edge of each link that is on the path, or in a risk group with one that is.
std::vector<EdgeIndex> links_at_risk(const GraphShape& shape, EdgeSpan path) {
  std::set<EdgeIndex> links;
  const auto add = [&](EdgeSpan edges) {
    for (const EdgeIndex edge : edges) links.insert(std::min(edge, shape.edges()[edge].reverse));
  };
  add(path);
  for (const LabelIndex group : risks_on(shape, path)) add(shape.risk_groups().edges_with(group));
  return {links.begin(), links.end()};
}

}  // namespace

ClassSearch::ClassSearch(const Graph& graph, NodeIndex source, const ClassWeights& weights)
    : graph_(graph),
      weights_(weights),
      weighted_(weights.weighted(graph)),
      by_cost_(graph, source),
      by_weight_(weighted_, source),
      search_(graph, source),
      thorough_(graph, source) {
  for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
    const Weight weight = weighted_.costs[edge];
    if (weight == kUnusable || weight == graph.costs[edge]) continue;
    search_.penalize(edge, weight - graph.costs[edge]);
    if (ClassWeights::avoided_links(weight) != 0) avoided_.push_back(edge);
  }
}

EdgePath ClassSearch::best(NodeIndex egress) {
  if (!is_clean(by_cost_[egress].distance) || by_cost_[egress].hops > kMaxHops) return {};
  const std::vector<EdgeIndex> route = by_cost_.route_to(*graph_.shape, egress);
  EdgePath best(route.begin(), route.end());
  Weight weight = weights_.of(graph_, best);
  const auto consider = [&](EdgePath path) {
    if (path.empty() || weights_.of(graph_, path) >= weight) return;
    best = std::move(path);
    weight = weights_.of(graph_, best);
  };
  const Weight ideal = by_weight_[egress].distance;
  if (weight > ideal) consider(if_short_enough(search_.find(query_for(egress, by_weight_))));
  if (weight >= ClassWeights::kAvoided && ideal < ClassWeights::kAvoided)
    consider(find_round_avoided_links(egress));
  return best;
}

EdgePath ClassSearch::spare(const EdgePath& best) {
  const PathSearch::Query query =
      query_for(graph_.shape->edges()[best.back()].to, guide_beside(best.front()));
  const auto beside = [&](EdgeSpan links) {
    return if_short_enough(search_.find_beside(links, query, ClassWeights::kShared));
  };
  const std::vector<EdgeIndex> at_risk = links_at_risk(*graph_.shape, best);
  EdgePath path = beside(at_risk);
  if (at_risk.size() > best.size() && (path.empty() || share_link(*graph_.shape, path, best)))
    path = beside(best);
  return path != best ? path : EdgePath{};
}

PathSearch::Query ClassSearch::query_for(NodeIndex egress, const RouteTree& guide) const {
  return {.egress = egress, .guide = by_cost_, .max_work = search_.brief_work(), .penalized_guide = &guide};
}

// The quick search may miss a way through legacy routers. This one does not, but may pass a router twice.
EdgePath ClassSearch::find_round_avoided_links(NodeIndex egress) {
  EdgePath walk = if_short_enough(thorough_.find_any(egress, by_cost_, avoided_, {}).path);
  std::set<NodeIndex> routers{egress};
  for (const EdgeIndex edge : walk) routers.insert(graph_.shape->edges()[edge].from);
  return routers.size() > walk.size() ? walk : EdgePath{};
}

// With a heavy link beside the source that its guide does not know of, a search tries the whole network.
const RouteTree& ClassSearch::guide_beside(EdgeIndex first_edge) {
  const auto [guide, is_new] = spare_guides_.try_emplace(first_edge, by_weight_);
  if (is_new) {
    Graph heavier = weighted_;
    heavier.costs.set(first_edge, weighted_.costs[first_edge] + ClassWeights::kShared);
    guide->second.update(heavier, {&first_edge, 1});
    tree_work_ += graph_.shape->node_count();
  }
  return guide->second;
}

}  // namespace plantain
