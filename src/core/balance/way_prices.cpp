#include "core/balance/way_prices.hpp"

#include <cmath>
#include <functional>
#include <queue>
#include <vector>

#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// However far the sources seem, a price must not stand still for longer.
constexpr Duration kLongestDelay = 1s;

}  // namespace

std::vector<PortNumber> WayPrices::hear(RouterId origin, const LoadReport& report) {
  std::vector<PortNumber> risen;
  for (const LinkPrice& link : report) {
    const auto known = links_.find({origin, link.port});
    if (link.steps > (known != links_.end() ? known->second.steps : 0)) risen.push_back(link.port);
  }
  links_.erase(links_.lower_bound({origin, PortNumber::kNone}),
               links_.upper_bound({origin, PortNumber{UINT8_MAX}}));
  for (const LinkPrice& link : report) {
    if (link.steps != 0 || link.round_trip_ms != 0) links_[{origin, link.port}] = link;
  }
  return risen;
}

double WayPrices::round(Address link, const Graph& graph) const {
  const GraphShape& shape = *graph.shape;
  const EdgeIndex own = shape.edge_at(link);
  if (own == kNoEdge) return 0;
  // Of equally dear ways the shortest goes first, so a free one nearby ends the search soon.
  using Way = std::tuple<double, unsigned, NodeIndex>;
  std::priority_queue<Way, std::vector<Way>, std::greater<>> ways;
  std::vector<bool> is_reached(shape.node_count());
  for (ways.emplace(0, 0, shape.edges()[own].from); !ways.empty();) {
    const auto [dearest, hops, node] = ways.top();
    ways.pop();
    if (node == shape.edges()[own].to) return dearest;
    if (is_reached[node]) continue;
    is_reached[node] = true;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      if (edge == own || !is_clean(graph.costs[edge])) continue;
      const auto price = links_.find(shape.near_end(edge));
      ways.emplace(std::max(dearest, price != links_.end() ? price->second.price() : 0), hops + 1,
                   shape.edges()[edge].to);
    }
  }
  return 0;
}

Duration WayPrices::delay_to(RouterId router, double rate, const Graph& graph) const {
  const GraphShape& shape = *graph.shape;
  const auto delay_of = [&](const LinkPrice& link) {
    return std::exp2(link.traffic_bits + 2) > rate / 10 ? link.round_trip_ms * 1ms : 0ms;
  };
  const std::optional<NodeIndex> root = shape.node_of(router);
  std::optional<RouteTree> tree;
  Duration longest{};
  for (const auto& [far_link, told] : links_) {
    const std::optional<NodeIndex> source = shape.node_of(far_link.router);
    if (delay_of(told) == 0ms || !root || !source) continue;
    if (!tree) tree.emplace(graph, *root);
    if ((*tree)[*source].hops == 0) continue;
    Duration delay{};
    for (const EdgeIndex edge : tree->route_to(shape, *source)) {
      const auto back = links_.find(shape.near_end(shape.edges()[edge].reverse));
      if (back != links_.end()) delay += delay_of(back->second);
    }
    longest = std::max(longest, delay);
  }
  return std::min(longest, kLongestDelay);
}

}  // namespace plantain
