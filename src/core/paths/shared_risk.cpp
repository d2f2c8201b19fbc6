#include "core/paths/shared_risk.hpp"

#include <algorithm>
#include <deque>
#include <iterator>

namespace plantain {

RiskSet risks_on(const GraphShape& shape, EdgeSpan path) {
  RiskSet risks;
  if (shape.risk_groups().empty()) return risks;
  for (const EdgeIndex edge : path)
    std::ranges::copy(shape.risk_groups().of(edge), std::back_inserter(risks));
  std::ranges::sort(risks);
  risks.erase(std::unique(risks.begin(), risks.end()), risks.end());
  return risks;
}

RiskSet in_both(std::span<const LabelIndex> a, std::span<const LabelIndex> b) {
  RiskSet both;
  std::ranges::set_intersection(a, b, std::back_inserter(both));
  return both;
}

RiskSet in_either(std::span<const LabelIndex> a, std::span<const LabelIndex> b) {
  RiskSet either;
  std::ranges::set_union(a, b, std::back_inserter(either));
  return either;
}

RiskSet all_but(std::span<const LabelIndex> these, std::span<const LabelIndex> unwanted) {
  RiskSet rest;
  std::ranges::set_difference(these, unwanted, std::back_inserter(rest));
  return rest;
}

RiskSet shared_risks(const GraphShape& shape, EdgeSpan a, EdgeSpan b) {
  return in_both(risks_on(shape, a), risks_on(shape, b));
}

std::optional<std::pair<EdgeIndex, EdgeIndex>> recrossing(const GraphShape& shape, EdgeSpan path) {
  const EdgeLabels& crossed = shape.stock_routers();
  if (crossed.empty()) return std::nullopt;
  for (std::size_t later = 1; later < path.size(); ++later) {
    for (const EdgeIndex earlier : path.first(later)) {
      if (!in_both(crossed.of(earlier), crossed.of(path[later])).empty()) return {{earlier, path[later]}};
    }
  }
  return std::nullopt;
}

// A node starts with the groups of the first way found to it, and loses each that another way lacks.
std::vector<RiskSet> unavoidable_risks(const Graph& graph, NodeIndex source) {
  const GraphShape& shape = *graph.shape;
  std::vector<RiskSet> risks(shape.node_count());
  std::vector<bool> is_reached(risks.size());
  std::vector<bool> is_pending(risks.size());
  is_reached[source] = true;
  for (std::deque<NodeIndex> pending{source}; !pending.empty(); pending.pop_front()) {
    const NodeIndex node = pending.front();
    is_pending[node] = false;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      if (!is_clean(graph.costs[edge])) continue;
      const NodeIndex to = shape.edges()[edge].to;
      const std::span<const LabelIndex> own = shape.risk_groups().of(edge);
      const auto is_avoided = [&](LabelIndex group) {
        return !std::ranges::binary_search(risks[node], group) && !std::ranges::binary_search(own, group);
      };
      if (!is_reached[to]) {
        risks[to] = in_either(risks[node], own);
      } else if (std::erase_if(risks[to], is_avoided) == 0 || is_pending[to]) {
        continue;
      }
      is_reached[to] = is_pending[to] = true;
      pending.push_back(to);
    }
  }
  return risks;
}

// Prices may have moved the flows off the planned pair, so every two paths that carry some are candidates.
std::vector<std::string> risks_shared_by_pair(const PathTable& table, const GraphShape& shape,
                                              RouterId egress) {
  if (shape.risk_groups().empty()) return {};
  std::vector<EdgePath> earlier;
  std::optional<RiskSet> fewest;
  for (const PathInfo& path : table.paths(egress)) {
    if (path.share == 0) continue;
    EdgePath edges;
    for (const PathHop& hop : path.hops) {
      if (const EdgeIndex edge = shape.edge_at({hop.router, hop.port}); edge != kNoEdge)
        edges.push_back(edge);
    }
    for (const EdgePath& other : earlier) {
      if (share_link(shape, edges, other)) continue;
      RiskSet shared = shared_risks(shape, edges, other);
      if (shared.empty()) return {};
      if (!fewest || shared.size() < fewest->size()) fewest = std::move(shared);
    }
    earlier.push_back(std::move(edges));
  }
  std::vector<std::string> names;
  for (const LabelIndex group : fewest.value_or(RiskSet{}))
    names.push_back(shape.risk_groups().name_of(group));
  return names;
}

}  // namespace plantain
