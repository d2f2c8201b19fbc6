// Keeps forwarding's list of failed links in step with the graph (rule T4).
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "core/forward/failed_links.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

class FailureList {
 public:
  // `repriced` are the edges whose cost has changed since the last call.
  void follow(const Graph& graph, std::span<const EdgeIndex> repriced);
  // The same pointer until the list changes.
  const std::shared_ptr<const FailedLinks>& table() const { return table_; }

 private:
  std::shared_ptr<const GraphShape> shape_;
  absl::btree_set<EdgeIndex> edges_;
  std::shared_ptr<const FailedLinks> table_ = std::make_shared<FailedLinks>();
};

}  // namespace plantain
