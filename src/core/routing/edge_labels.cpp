#include "core/routing/edge_labels.hpp"

#include <algorithm>
#include <map>

#include "core/routing/graph.hpp"

namespace plantain {

EdgeLabels::EdgeLabels(const GraphShape& shape, std::span<const LabelledPorts> stated) {
  std::map<std::string_view, std::vector<EdgeIndex>> by_name;
  for (const auto& [name, router, ports] : stated) {
    std::vector<EdgeIndex>& edges = by_name[name];
    for (const PortNumber port : ports) {
      const EdgeIndex edge = shape.edge_at({router, port});
      if (edge != kNoEdge) edges.insert(edges.end(), {edge, shape.edges()[edge].reverse});
    }
  }
  for (auto& [name, edges] : by_name) {
    if (edges.empty()) continue;
    std::ranges::sort(edges);
    edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
    labels_.resize(shape.edges().size());
    for (const EdgeIndex edge : edges) labels_[edge].push_back(names_.size());
    names_.emplace_back(name);
    edges_.push_back(std::move(edges));
  }
}

std::optional<LabelIndex> EdgeLabels::find(std::string_view name) const {
  const auto found = std::lower_bound(names_.begin(), names_.end(), name);
  if (found == names_.end() || *found != name) return std::nullopt;
  return found - names_.begin();
}

}  // namespace plantain
