#include "core/routing/route_tree.hpp"

#include <algorithm>

#include "core/routing/node_queue.hpp"

namespace plantain {

// Dijkstra's algorithm over only the nodes that a change can reach. If each router takes its lowest
// port among equal costs, a packet follows the shortest path whose string of ports sorts first, so
// that is the path which the tree holds.
class RouteTree::Repair {
 public:
  Repair(const Graph& graph, std::vector<TreeNode>& nodes)
      : shape_(*graph.shape),
        edges_(shape_.edges()),
        costs_(graph.costs),
        nodes_(nodes),
        moved_(nodes.size()) {}

  // Forgets every route over `edge`, if it is in the tree and has become dearer.
  void cut_if_dearer(EdgeIndex edge) {
    const NodeIndex top = edges_[edge].to;
    if (nodes_[top].parent != edge || distance_over(edge) <= nodes_[top].distance) return;
    std::size_t next = cut_.size();
    for (cut_.push_back(top); next < cut_.size(); ++next) {
      const NodeIndex node = cut_[next];
      nodes_[node] = {};
      for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) {
        if (nodes_[edges_[out].to].parent == out) cut_.push_back(edges_[out].to);
      }
    }
  }

  void offer(EdgeIndex edge) {
    const Cost distance = distance_over(edge);
    const NodeIndex to = edges_[edge].to;
    if (distance == kUnusable || distance > nodes_[to].distance) return;
    if (distance < nodes_[to].distance || (nodes_[to].parent == edge && moved_[edges_[edge].from])) {
      moved_[to] = true;
    }
    nodes_[to].distance = distance;
    queue_.emplace(distance, to);
  }

  void offer_edges_from(NodeIndex node) {
    for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) offer(out);
  }

  // Returns whether any route may have changed.
  bool run(std::vector<NodeIndex>* moved = nullptr) {
    for (const NodeIndex node : cut_) {
      for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) {
        offer(edges_[out].reverse);
      }
    }
    bool changed = !cut_.empty();
    for (QueuedNode last{}; !queue_.empty();) {
      const QueuedNode next = queue_.top();
      queue_.pop();
      if (next != last && next.first == nodes_[next.second].distance && settle(next.second)) {
        changed = true;
        if (moved != nullptr) moved->push_back(next.second);
      }
      last = next;
    }
    if (moved != nullptr)
      std::ranges::copy_if(cut_, std::back_inserter(*moved),
                           [this](NodeIndex node) { return !moved_[node]; });
    return changed;
  }

 private:
  Cost distance_over(EdgeIndex edge) const {
    return add_costs(nodes_[edges_[edge].from].distance, costs_[edge]);
  }

  // Whether the route that ends in `a` sorts before the one that ends in `b`. Edges of one node are
  // numbered in order of port, so the two are compared where they part.
  bool sorts_before(EdgeIndex a, EdgeIndex b) const {
    while (edges_[a].from != edges_[b].from) {
      const TreeNode& before_a = nodes_[edges_[a].from];
      const TreeNode& before_b = nodes_[edges_[b].from];
      if (before_a.hops >= before_b.hops) {
        a = before_a.parent;
      } else {
        b = before_b.parent;
      }
    }
    return a < b;
  }

  // Every nearer node is final by now, so ties are broken here and not when they are offered.
  bool settle(NodeIndex node) {
    TreeNode& entry = nodes_[node];
    EdgeIndex best = kNoEdge;
    for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) {
      const EdgeIndex in = edges_[out].reverse;
      if (distance_over(in) == entry.distance && (best == kNoEdge || sorts_before(in, best))) best = in;
    }
    if (best == entry.parent && !moved_[node]) return false;
    const TreeNode& before = nodes_[edges_[best].from];
    entry.parent = best;
    entry.first_port = before.hops == 0 ? edges_[best].port : before.first_port;
    entry.hops = before.hops + 1;
    moved_[node] = true;
    offer_edges_from(node);
    return true;
  }

  const GraphShape& shape_;
  const std::vector<Edge>& edges_;
  const EdgeCosts& costs_;
  std::vector<TreeNode>& nodes_;
  std::vector<bool> moved_;  // The node's route or its cost is not what it was.
  std::vector<NodeIndex> cut_;
  NodeQueue queue_;
};

RouteTree::RouteTree(const Graph& graph, NodeIndex root) : nodes_(graph.shape->node_count()) {
  nodes_[root].distance = 0;
  Repair repair(graph, nodes_);
  repair.offer_edges_from(root);
  repair.run();
}

bool RouteTree::update(const Graph& graph, std::span<const EdgeIndex> changed,
                       std::vector<NodeIndex>* moved) {
  Repair repair(graph, nodes_);
  for (const EdgeIndex edge : changed) repair.cut_if_dearer(edge);
  for (const EdgeIndex edge : changed) repair.offer(edge);
  return repair.run(moved);
}

std::vector<EdgeIndex> RouteTree::route_to(const GraphShape& shape, NodeIndex node) const {
  std::vector<EdgeIndex> route(nodes_[node].hops);
  for (auto hop = route.rbegin(); hop != route.rend(); ++hop) {
    *hop = nodes_[node].parent;
    node = shape.edges()[*hop].from;
  }
  return route;
}

}  // namespace plantain
