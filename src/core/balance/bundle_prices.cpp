#include "core/balance/bundle_prices.hpp"

#include <algorithm>

#include "core/routing/bundle.hpp"

namespace plantain {

LoadReport with_bundles_as_one(LoadReport report, RouterId origin, const Graph& graph) {
  const auto strain = [](const LinkPrice& link) {
    return std::tuple(link.steps, link.is_full, link.fullness_percent);
  };
  const LoadReport told = report;
  for (const LinkPrice& link : told) {
    const EdgeIndex edge = graph.shape->edge_at({origin, link.port});
    if (edge == kNoEdge || !joins_legacy_routers(graph, edge)) continue;
    for (const EdgeIndex member : bundle_of(graph, edge, Members::kWithSameLabels)) {
      LinkPrice same = link;
      same.port = graph.shape->edges()[member].port;
      const auto place = std::ranges::lower_bound(report, same.port, {}, &LinkPrice::port);
      if (place == report.end() || place->port != same.port) {
        report.insert(place, same);
      } else if (strain(same) > strain(*place)) {
        *place = same;
      }
    }
  }
  return report;
}

void take_dearest_members(EdgePath& route, const Graph& graph, const EdgePrices& prices) {
  for (EdgeIndex& edge : route) {
    if (joins_legacy_routers(graph, edge)) continue;
    for (const EdgeIndex member : bundle_of(graph, edge))
      edge = prices[member] > prices[edge] ? member : edge;
  }
}

std::size_t members_shared(EdgeSpan route, EdgeSpan path, const Graph& graph) {
  std::size_t most = 0;
  const auto is_member = [&](EdgeIndex named, EdgeIndex edge) {
    const Bundle bundle = bundle_of(graph, named);
    most = std::max(most, bundle.size());
    return std::ranges::count(bundle, edge) > 0;
  };
  return !std::ranges::equal(route, path) && std::ranges::equal(route, path, is_member) ? most : 0;
}

double price_on_other_members(EdgeSpan route, EdgeSpan path, const Graph& graph, const EdgePrices& prices) {
  double sum = 0;
  for (const EdgeIndex edge : route) {
    if (prices[edge] == 0) continue;
    for (const EdgeIndex member : bundle_of(graph, edge)) {
      if (member != edge && std::ranges::count(path, member) > 0)
        sum += std::min(prices[member], prices[edge]);
    }
  }
  return sum;
}

}  // namespace plantain
