#include "core/balance/detour_search.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/bundle_prices.hpp"
#include "core/balance/price_scale.hpp"
#include "core/linkstate/link_advice.hpp"

namespace plantain {
namespace {

// A detour as long as the way to the farthest router needs this much more price than one that adds nothing.
constexpr double kPriceOfFarthest = 2;
// Costs are whole numbers, and on a map of small ones a low price would round to nothing.
Cost penalty_for(double price, double cost_per_price) {
  return static_cast<Cost>(std::ceil(price * cost_per_price));
}

// Detours are measured from the dearest path that the pair takes anyway. From the default route alone,
// draining that route would allow ways that filling it does not.
Cost dearest_in_use(const Graph& graph, NodeIndex source, const PathGroup* planned, Cost by_default) {
  Cost dearest = by_default;
  for (std::size_t path = 0; planned != nullptr && path < kMaxPaths && !planned->id(path).empty(); ++path) {
    const Cost cost = clean_cost(graph, edges_of(planned->id(path), *graph.shape, source));
    if (is_clean(cost)) dearest = std::max(dearest, cost);
  }
  return dearest;
}

EdgePath if_short_enough(std::optional<EdgePath> path) {
  return path && path->size() <= kMaxHops ? *std::move(path) : EdgePath{};
}

}  // namespace

double price_of(const EdgePrices& prices, EdgeSpan path) {
  double sum = 0;
  for (const EdgeIndex edge : path) sum += prices[edge];
  return sum;
}

double dearest_price(const EdgePrices& prices, EdgeSpan path) {
  float dearest = 0;
  for (const EdgeIndex edge : path) dearest = std::max(dearest, prices[edge]);
  return dearest;
}

bool crosses_shrunken_link(const Graph& graph, EdgeSpan path) {
  return std::ranges::any_of(path, [&](EdgeIndex edge) { return graph.costs[edge] == kDearerCost; });
}

EdgePath edges_of(ByteView path_id, const GraphShape& shape, NodeIndex source) {
  const PathIdView id(path_id);
  EdgePath path;
  for (std::size_t hop = 0; hop < id.hops(); ++hop) {
    path.push_back(shape.edge_at(source, id[hop].port));
    source = shape.edges()[path.back()].to;
  }
  return path;
}

bool meets_price(const PathGroup& planned, const EdgePrices& prices, const GraphShape& shape,
                 NodeIndex source) {
  for (std::size_t path = 0; path < kMaxPaths && !planned.id(path).empty(); ++path) {
    if (price_of(prices, edges_of(planned.id(path), shape, source)) > 0) return true;
  }
  return false;
}

DetourSearch::DetourSearch(const Graph& graph, NodeIndex source, const EdgePrices& prices,
                           const PathSettings& settings)
    : graph_(graph), source_(source), prices_(prices), tree_(graph, source), search_(graph, source) {
  Cost farthest = 1;
  for (std::size_t node = 0; node < graph.shape->node_count(); ++node) {
    if (!is_clean(tree_[node].distance)) continue;
    farthest = std::max(farthest, tree_[node].distance);
    ++routers_reached_;
  }
  cost_per_price_ = static_cast<double>(farthest) / kPriceOfFarthest;
  most_added_ = static_cast<Cost>(static_cast<double>(farthest) * settings.max_detour);

  std::vector<Cost> costs(prices.size());
  for (EdgeIndex edge = 0; edge < prices.size(); ++edge) {
    const Cost penalty = penalty_for(prices[edge], cost_per_price_);
    costs[edge] = is_clean(graph.costs[edge]) ? graph.costs[edge] + penalty : kUnusable;
    if (penalty != 0) search_.penalize(edge, penalty);
    if (graph.costs[edge] == kDearerCost && !search_round_full_links_)
      search_round_full_links_.emplace(graph, source);
  }
  for (EdgeIndex edge = 0; search_round_full_links_ && edge < prices.size(); ++edge) {
    if (prices[edge] >= kPriceToUseShrunkenLink) search_round_full_links_->penalize(edge, kUnusable);
  }
  priced_tree_ = RouteTree(Graph{graph.shape, EdgeCosts(costs)}, source);
}

std::optional<Detours> DetourSearch::default_route_to(NodeIndex egress) const {
  if (egress == source_ || !is_clean(tree_[egress].distance) || tree_[egress].hops > kMaxHops)
    return std::nullopt;
  const std::vector<EdgeIndex> route = tree_.route_to(*graph_.shape, egress);
  std::optional<Detours> found(std::in_place);
  found->default_route.assign(route.begin(), route.end());
  take_dearest_members(found->default_route, graph_, prices_);
  return found;
}

std::optional<Detours> DetourSearch::find(NodeIndex egress, const PathGroup* planned) {
  std::optional<Detours> found = default_route_to(egress);
  if (!found) return found;
  const bool route_is_free = price_of(prices_, found->default_route) == 0;
  if (route_is_free && (planned == nullptr || !meets_price(*planned, prices_, *graph_.shape, source_)))
    return std::nullopt;

  const PathSearch::Query query{
      .egress = egress,
      .guide = tree_,
      .max_cost = dearest_in_use(graph_, source_, planned, tree_[egress].distance) + most_added_,
      .max_work = search_.brief_work(),
      .penalized_guide = &priced_tree_};
  if (!route_is_free) found->best = if_short_enough(search_.find(query));
  if (found->best.empty()) found->best = found->default_route;
  if (price_of(prices_, found->default_route) >= kPriceWhenFull && found->best[0] != found->default_route[0])
    found->other_exit = if_short_enough(search_.find_beside(EdgeSpan(found->best).first(1), query));
  if (planned != nullptr && planned->status() == PairStatus::kFound)
    found->partner = if_short_enough(search_.find_beside(found->best, query));
  if (dearest_price(prices_, found->best) >= kPriceToUseShrunkenLink)
    found->by_shrunken_link = find_by_shrunken_link(query);
  return found;
}

// Such a link's cost is there to move default routes, and says nothing of how long a detour is.
EdgePath DetourSearch::find_by_shrunken_link(PathSearch::Query query) {
  if (!search_round_full_links_) return {};
  query.max_cost += kDearerCost;
  query.penalized_guide = nullptr;
  EdgePath path = if_short_enough(search_round_full_links_->find(query));
  if (!crosses_shrunken_link(graph_, path)) path.clear();
  return path;
}

}  // namespace plantain
