#include "core/routing/graph.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace plantain {

GraphShape::GraphShape(std::vector<RouterId> routers, std::span<const Link> links, const StatedLabels& labels)
    : ids_(std::move(routers)), first_edge_(ids_.size() + 1), edges_(2 * links.size()) {
  std::sort(ids_.begin(), ids_.end());
  std::vector<NodeIndex> nodes(ids_.empty() ? 0 : raw(ids_.back()) + 1);
  for (std::size_t node = 0; node < ids_.size(); ++node) nodes[raw(ids_[node])] = node;

  for (const Link& link : links) {
    ++first_edge_[nodes[raw(link.a.router)] + 1];
    ++first_edge_[nodes[raw(link.b.router)] + 1];
  }
  std::partial_sum(first_edge_.begin(), first_edge_.end(), first_edge_.begin());

  // Until the edges are in order, `reverse` holds the far end's port.
  std::vector<EdgeIndex> next = first_edge_;
  for (const Link& link : links) {
    const NodeIndex a = nodes[raw(link.a.router)];
    const NodeIndex b = nodes[raw(link.b.router)];
    edges_[next[a]++] = {a, b, link.a.port, raw(link.b.port)};
    edges_[next[b]++] = {b, a, link.b.port, raw(link.a.port)};
  }
  for (std::size_t node = 0; node < ids_.size(); ++node) {
    std::sort(edges_.begin() + first_edge(node), edges_.begin() + end_edge(node),
              [](const Edge& x, const Edge& y) { return x.port < y.port; });
  }
  for (Edge& edge : edges_) edge.reverse = edge_at(edge.to, static_cast<PortNumber>(edge.reverse));
  has_twin_.resize(edges_.size());
  std::vector<EdgeIndex> last_into(ids_.size(), kNoEdge);
  for (EdgeIndex edge = 0; edge < edges_.size(); ++edge) {
    const EdgeIndex earlier = std::exchange(last_into[edges_[edge].to], edge);
    if (earlier != kNoEdge && edges_[earlier].from == edges_[edge].from)
      has_twin_[earlier] = has_twin_[edge] = true;
  }
  tags_ = EdgeLabels(*this, labels.tags);
  risk_groups_ = EdgeLabels(*this, labels.risk_groups);
  stock_routers_ = EdgeLabels(*this, labels.stock_routers);
}

std::optional<NodeIndex> GraphShape::node_of(RouterId id) const {
  // Most networks number their routers from 1, without gaps.
  if (const std::size_t usual = raw(id) - std::size_t{1}; usual < ids_.size() && ids_[usual] == id)
    return usual;
  const auto found = std::lower_bound(ids_.begin(), ids_.end(), id);
  if (found == ids_.end() || *found != id) return std::nullopt;
  return found - ids_.begin();
}

EdgeIndex GraphShape::edge_at(NodeIndex node, PortNumber port) const {
  for (EdgeIndex edge = first_edge(node); edge < end_edge(node); ++edge) {
    if (edges_[edge].port == port) return edge;
  }
  return kNoEdge;
}

EdgeIndex GraphShape::edge_at(Address link) const {
  const auto node = node_of(link.router);
  return node ? edge_at(*node, link.port) : kNoEdge;
}

}  // namespace plantain
