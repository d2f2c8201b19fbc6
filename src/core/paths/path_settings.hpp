#pragma once

#include "core/routing/graph.hpp"

namespace plantain {

struct PathSettings {
  unsigned max_paths = 8;
  double max_stretch = 1.25;  // For the paths beyond the disjoint pair, against the shortest.
  // What a way round a full link may add, against the default route to the farthest router.
  double max_detour = 1;

  Cost cost_limit(Cost shortest) const {
    return static_cast<Cost>(static_cast<double>(shortest) * max_stretch);
  }
  bool operator==(const PathSettings&) const = default;
};

}  // namespace plantain
