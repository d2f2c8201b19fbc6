// The routers within some cost of a centre. Legacy stretches are short, so questions about them are
// answered from a small ball and not from a whole tree; filling one costs only what it covers.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/routing/node_queue.hpp"

namespace plantain {

class Ball {
 public:
  enum class Direction { kToCentre, kFromCentre };

  // Where to stop short of the radius: as far out as `router`, but with about these numbers of members.
  struct Enough {
    NodeIndex router = 0;
    std::size_t least_members = 0;
    std::size_t most_members = std::numeric_limits<std::size_t>::max();
  };

  // Forgets the last filling. Returns how far out it is exact.
  Cost fill(const Graph& graph, NodeIndex centre, Direction direction, Cost radius,
            std::optional<Enough> enough = {});

  // The centre first.
  std::span<const NodeIndex> members() const { return members_; }
  // kUnusable outside the ball.
  Cost distance(NodeIndex node) const { return distances_[node]; }
  // The first edge of the default route to the centre, from a member other than it. Needs kToCentre.
  EdgeIndex next_hop(const Graph& graph, NodeIndex node) const;

 private:
  bool has_enough(const Enough& enough, Cost distance) const;

  std::vector<Cost> distances_;
  std::vector<NodeIndex> members_;
  NodeQueue queue_;
};

}  // namespace plantain
