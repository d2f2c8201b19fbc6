// Finds the ways out of the source that bans and legacy routers leave. A search from an egress learns that
// last, when it has tried every stretch in the network. This one goes forwards, and stops soon.
#pragma once

#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "core/routing/route_tree.hpp"

namespace plantain {

// What a search that failed has shown. An obstacle is in the way of many egresses.
struct Blockade {
  std::vector<EdgeIndex> bans;  // They leave no carriable path even if no other ban holds.
  std::vector<bool> shuts_out;  // By node; meaningful for upgraded ones.
};

class SourceProbe {
 public:
  struct Findings {
    std::optional<Blockade> blockade;  // If it came to the end of every way.
    std::vector<EdgeIndex> refused;    // Edges that it met and that legacy routers never let it take.
  };

  SourceProbe(const Graph& graph, NodeIndex source) : graph_(graph), source_(source) {}

  Findings explore(std::span<const EdgeIndex> bans);

  // As PathSearch::work().
  std::uint64_t work() const { return work_; }

 private:
  // The end of a walk that legacy routers would carry.
  struct Step {
    EdgeIndex edge = kNoEdge;
    NodeIndex stretch_start = 0;  // Where `edge` ends, if no stretch is under way.

    auto operator<=>(const Step&) const = default;
  };

  std::optional<Step> step_over(EdgeIndex edge, NodeIndex stretch_start);

  const Graph& graph_;
  NodeIndex source_;
  std::unordered_map<NodeIndex, RouteTree> trees_;  // By the first router of a stretch.
  std::uint64_t work_ = 0;
};

}  // namespace plantain
