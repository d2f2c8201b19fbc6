// A map as its routers see it. That of a running network has drains, loss and standby links beside its costs.
#pragma once

#include "tools/topology/topology.hpp"

namespace plantain {

// That of every router that is not drained.
Graph common_view(const Topology& topology, std::vector<Mode> modes);

class OwnViews {
 public:
  OwnViews() = default;
  explicit OwnViews(const Topology& topology);

  bool differs_for(NodeIndex router) const { return drained_.contains(router); }
  // Links that have failed in `common` stay so.
  Graph of(NodeIndex router, Graph common) const;

 private:
  std::map<NodeIndex, std::vector<std::pair<Cost, Cost>>> drained_;  // In order of port: out, and in.
};

}  // namespace plantain
