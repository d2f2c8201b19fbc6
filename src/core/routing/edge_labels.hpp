// One kind of label, tags or risk groups, on the edges of one shape. A link bears what either end states, in
// both directions.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/labels.hpp"
#include "core/routing/edge_costs.hpp"

namespace plantain {

class GraphShape;

// In order of name. It means nothing in another shape.
using LabelIndex = std::uint32_t;

class EdgeLabels {
 public:
  EdgeLabels() = default;
  // Ports that have no link in `shape` are ignored.
  EdgeLabels(const GraphShape& shape, std::span<const LabelledPorts> stated);

  bool empty() const { return names_.empty(); }
  std::size_t size() const { return names_.size(); }
  const std::string& name_of(LabelIndex label) const { return names_[label]; }
  std::optional<LabelIndex> find(std::string_view name) const;

  // Both in order.
  std::span<const LabelIndex> of(EdgeIndex edge) const {
    return empty() ? std::span<const LabelIndex>{} : labels_[edge];
  }
  std::span<const EdgeIndex> edges_with(LabelIndex label) const { return edges_[label]; }

 private:
  std::vector<std::string> names_;
  std::vector<std::vector<EdgeIndex>> edges_;    // By label.
  std::vector<std::vector<LabelIndex>> labels_;  // By edge, unless there are none at all.
};

}  // namespace plantain
