// What differs between two snapshots.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/paths/edge_path.hpp"

namespace plantain {

// Paths use only clean edges, and only clean routes can beat their stretches.
std::vector<EdgeIndex> changes_that_matter(const Graph& before, const Graph& after);

// Carries edges from one shape to another.
class Renumbering {
 public:
  Renumbering(const GraphShape& before, const GraphShape& after);

  // kNoEdge if the link is gone.
  EdgeIndex operator()(EdgeIndex edge) const { return edges_[edge]; }
  bool keeps(EdgeSpan path) const;
  // Needs keeps(path).
  void apply(EdgePath& path) const;
  // `before` in the shape of `after`. New links are down, and new routers have their mode in `after`.
  GraphPtr apply(const Graph& before, const Graph& after) const;
  // Much quicker, for a graph that is nearly `twin`, which became `renumbered_twin`. It gets that one's
  // modes.
  GraphPtr apply_beside(const Graph& before, const Graph& twin, const Graph& renumbered_twin) const;

 private:
  std::vector<EdgeIndex> edges_;
};

}  // namespace plantain
