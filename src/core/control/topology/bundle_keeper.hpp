// Keeps this router's bundles as its installed view has them.
#pragma once

#include <algorithm>

#include "core/forward/bundle_table.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class BundleKeeper {
 public:
  void follow(const Graph& installed, const RouterSettings& settings, bool has_new_ports) {
    const GraphShape& shape = *installed.shape;
    const NodeIndex self = shape.node_of(settings.id).value_or(0);
    absl::InlinedVector<Cost, 16> costs;
    for (EdgeIndex edge = shape.first_edge(self); edge < shape.end_edge(self); ++edge)
      costs.push_back(installed.costs[edge]);
    if (!has_new_ports && installed.shape == shape_ && costs == costs_) return;
    shape_ = installed.shape;
    costs_ = std::move(costs);
    BundleTable table(installed, self, [&](PortNumber number) {
      const auto port = std::ranges::find(settings.ports, number, &PortSettings::number);
      return port != settings.ports.end() ? port->capacity_mbps : 0;
    });
    table_ = table.empty() ? nullptr : std::make_shared<const BundleTable>(std::move(table));
  }

  // Null if no two of its links are parallel.
  const std::shared_ptr<const BundleTable>& table() const { return table_; }

 private:
  std::shared_ptr<const GraphShape> shape_;
  absl::InlinedVector<Cost, 16> costs_;
  std::shared_ptr<const BundleTable> table_;
};

}  // namespace plantain
