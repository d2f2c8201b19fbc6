// Default routes from one router. Among equal costs every router takes its lowest port, so any part
// of a default route is itself a default route.
#pragma once

#include <span>
#include <vector>

#include "core/routing/graph.hpp"

namespace plantain {

struct TreeNode {
  Cost distance = kUnusable;
  EdgeIndex parent = kNoEdge;  // The last edge of the default route.
  PortNumber first_port{};
  std::uint16_t hops = 0;

  bool operator==(const TreeNode&) const = default;
};

class RouteTree {
 public:
  RouteTree() = default;
  RouteTree(const Graph& graph, NodeIndex root);

  // Follows a change to the costs of `changed`, in a graph of the same shape. Returns false only if
  // the whole tree stayed as it was. Appends every node whose route may have changed to `moved`.
  bool update(const Graph& graph, std::span<const EdgeIndex> changed,
              std::vector<NodeIndex>* moved = nullptr);

  const TreeNode& operator[](NodeIndex node) const { return nodes_[node]; }

  // The edges of the default route to `node`, from the root. Empty if there is none.
  std::vector<EdgeIndex> route_to(const GraphShape& shape, NodeIndex node) const;

 private:
  class Repair;

  std::vector<TreeNode> nodes_;
};

}  // namespace plantain
