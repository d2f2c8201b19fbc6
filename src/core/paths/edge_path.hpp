// A path as the edges of one graph shape, from its source.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "core/routing/graph.hpp"

namespace plantain {

using EdgePath = absl::InlinedVector<EdgeIndex, 14>;
using EdgePair = std::array<EdgePath, 2>;
using EdgeSpan = std::span<const EdgeIndex>;

// kUnusable unless every edge is clean.
Cost clean_cost(const Graph& graph, EdgeSpan path);

bool share_link(const GraphShape& shape, EdgeSpan a, EdgeSpan b);

// Calls `visit` with the edges of each unbroken run of two or more legacy routers, the egress included.
template <typename Visit>
void for_each_stretch(const Graph& graph, EdgeSpan path, const Visit& visit) {
  std::size_t first = 1;
  for (std::size_t hop = 1; hop < path.size(); ++hop) {
    const Edge& edge = graph.shape->edges()[path[hop]];
    if (graph.modes[edge.from] == Mode::kLegacy && graph.modes[edge.to] == Mode::kLegacy) continue;
    if (hop > first) visit(path.subspan(first, hop - first));
    first = hop + 1;
  }
  if (path.size() > first) visit(path.subspan(first));
}

}  // namespace plantain
