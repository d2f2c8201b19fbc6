// Keeps forwarding's list of failed links in step with the graph (rule T4).
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "forward/failed_links.hpp"
#include "routing/graph.hpp"

namespace plantain {

class FailureList {
 public:
  void follow(const Graph& before, const Graph& after);
  // The same pointer until the list changes.
  const std::shared_ptr<const FailedLinks>& table() const { return table_; }

 private:
  absl::btree_set<EdgeIndex> edges_;
  std::shared_ptr<const FailedLinks> table_ = std::make_shared<FailedLinks>();
};

}  // namespace plantain
