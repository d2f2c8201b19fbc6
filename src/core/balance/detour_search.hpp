// Finds carriable paths round dear links (rule B3), on snapshots. One thread at a time, any thread.
#pragma once

#include <memory>
#include <vector>

#include "core/forward/path_table.hpp"
#include "core/paths/path_search.hpp"
#include "core/paths/path_settings.hpp"

namespace plantain {

using EdgePrices = std::vector<float>;  // By edge.

double price_of(const EdgePrices& prices, EdgeSpan path);
double dearest_price(const EdgePrices& prices, EdgeSpan path);
bool crosses_shrunken_link(const Graph& graph, EdgeSpan path);
// The edges of a path to an upgraded router.
EdgePath edges_of(ByteView path_id, const GraphShape& shape, NodeIndex source);

bool meets_price(const PathGroup& planned, const EdgePrices& prices, const GraphShape& shape,
                 NodeIndex source);

struct Detours {
  EdgePath default_route;
  EdgePath best;     // By cost and price together. It may be the default route.
  EdgePath partner;  // The best that shares no link with that, or empty. Only where a pair is planned.
  // The best that leaves by another link, for transit traffic that the first would take back to where it has
  // been. Only where the default route is full.
  EdgePath other_exit;
  EdgePath by_shrunken_link;  // Only where `best` is full.
};

class DetourSearch {
 public:
  // `graph` and `prices` outlive the search.
  DetourSearch(const Graph& graph, NodeIndex source, const EdgePrices& prices, const PathSettings& settings);

  // The added cost that weighs as much as one unit of price.
  double cost_per_price() const { return cost_per_price_; }
  // Over clean links.
  std::size_t routers_reached() const { return routers_reached_; }
  // Null if no price touches the default route or the `planned` paths, which may be null.
  std::optional<Detours> find(NodeIndex egress, const PathGroup* planned);
  // With no search, and so no `best`.
  std::optional<Detours> default_route_to(NodeIndex egress) const;

 private:
  EdgePath find_by_shrunken_link(PathSearch::Query query);

  const Graph& graph_;
  NodeIndex source_;
  const EdgePrices& prices_;
  RouteTree tree_;
  RouteTree priced_tree_;
  PathSearch search_;
  std::optional<PathSearch> search_round_full_links_;  // Only if some link has shrunk.
  double cost_per_price_ = 0;
  Cost most_added_ = 0;
  std::size_t routers_reached_ = 0;
};

}  // namespace plantain
