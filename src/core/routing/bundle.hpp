// A bundle is a router's parallel links of equal cost to one neighbour. Routes name it by one of them, and
// its members share the flows (rule T13).
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/routing/graph.hpp"

namespace plantain {

using Bundle = absl::InlinedVector<EdgeIndex, 4>;

// A path was chosen for its links' tags and risk groups, so its packets take only members that have the same.
enum class Members : std::uint8_t { kAll, kWithSameLabels };

// Whether two edges out of one router are in one bundle whenever they cost the same.
bool are_alike(const GraphShape& shape, EdgeIndex one, EdgeIndex other, Members members);

// In order of port, with `edge` among them.
Bundle bundle_of(const Graph& graph, EdgeIndex edge, Members members = Members::kAll);

// On such a hop a path ID names the bundle. On any other it names one link.
inline bool joins_legacy_routers(const Graph& graph, EdgeIndex edge) {
  const Edge& ends = graph.shape->edges()[edge];
  return graph.modes[ends.from] == Mode::kLegacy && graph.modes[ends.to] == Mode::kLegacy;
}

// If `edge` only leaves or joins a bundle between legacy routers, a member that stays. Otherwise kNoEdge.
// Such a change alters no distance, and no path but for its ID.
EdgeIndex lasting_twin(const Graph& before, const Graph& after, EdgeIndex edge);

// Whether a path ID would keep packets on one member where, with none, they share several.
bool narrows_a_bundle(const Graph& graph, std::span<const EdgeIndex> path);

}  // namespace plantain
