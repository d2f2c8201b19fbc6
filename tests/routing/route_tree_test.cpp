#include "core/routing/route_tree.hpp"

#include <gtest/gtest.h>

#include "routing/small_graphs.hpp"

namespace plantain::testing {
namespace {

void expect_hop_by_hop(const RouteTree& tree, const Graph& graph, NodeIndex root) {
  const HopByHop model(graph);
  for (std::size_t node = 0; node < graph.shape->node_count(); ++node) {
    const std::vector<EdgeIndex> route = model.route(root, node);
    ASSERT_EQ(tree[node].distance, model.distance(root, node));
    ASSERT_EQ(tree.route_to(*graph.shape, node), route);
    ASSERT_EQ(tree[node].first_port, route.empty() ? PortNumber::kNone : graph.shape->edges()[route[0]].port);
  }
}

TEST(RouteTree, EqualsHopByHopForwarding) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SmallGraphs graphs(seed);
    const Graph graph = graphs.draw(20);
    const NodeIndex root = graphs.below(graph.shape->node_count());
    ASSERT_NO_FATAL_FAILURE(expect_hop_by_hop(RouteTree(graph, root), graph, root)) << "seed " << seed;
  }
}

TEST(RouteTree, FollowsBatchesOfChangesAndSaysWhenItMoved) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    SmallGraphs graphs(seed);
    Graph graph = graphs.draw(20);
    RouteTree tree(graph, 0);
    for (int step = 0; step < 20; ++step) {
      const Graph before = graph;
      const RouteTree old_tree = tree;
      for (unsigned count = 1 + graphs.below(4); count > 0; --count) graphs.change_link(graph);
      std::vector<EdgeIndex> changed;
      for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
        if (graph.costs[edge] != before.costs[edge]) changed.push_back(edge);
      }
      std::vector<NodeIndex> moved;
      const bool has_moved = tree.update(graph, changed, &moved);
      ASSERT_EQ(has_moved, !moved.empty());
      ASSERT_NO_FATAL_FAILURE(expect_hop_by_hop(tree, graph, 0)) << "seed " << seed << " step " << step;
      for (std::size_t node = 0; node < graph.shape->node_count(); ++node) {
        if (std::ranges::count(moved, node) > 0) continue;
        ASSERT_EQ(tree[node], old_tree[node]) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace plantain::testing
