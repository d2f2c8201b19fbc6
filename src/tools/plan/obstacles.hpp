// What keeps a path from use that would serve if every router were upgraded. An obstacle is a few legacy
// routers. Upgrading any one of them removes it and makes no other, so the upgrades wanted are a hitting set.
#pragma once

#include <optional>
#include <vector>

#include "core/paths/ball.hpp"
#include "core/paths/edge_path.hpp"

namespace plantain {

Graph all_upgraded(const Graph& graph);

using Obstacle = std::vector<NodeIndex>;

struct Wish {
  double worth = 1;
  std::vector<Obstacle> obstacles;

  // The shortest runs of the path's legacy routers that are not default routes. `ball` is scratch.
  void add_obstacles_on(const Graph& graph, EdgeSpan path, Ball& ball);
  // Returns whether it removed any.
  bool note_upgrade(NodeIndex router);
};

// Picks greedily. None if no obstacle is left.
std::optional<NodeIndex> most_helpful(std::size_t routers, std::span<const Wish> wishes);

}  // namespace plantain
