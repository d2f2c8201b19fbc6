// A path that a router keeps, with its ID and what is needed to tell whether it is still carriable.
#pragma once

#include "core/paths/path_settings.hpp"
#include "core/paths/stretch_book.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

using PathHops = absl::InlinedVector<PathHop, 32>;
PathHops hops_of(const Graph& graph, EdgeSpan path);

// What paths are judged against.
struct PathContext {
  PathSettings settings;
  Views views;
  bool modes_differ = false;  // Between the views.
  StretchBook stretches;
};

struct HeldPath {
  // Call it for new edges, and when a router's mode changes. Then judge the book's new stretches.
  void split_and_encode(PathContext& context);
  void release(StretchBook& book) const;
  // kUnusable unless the path is carriable in the view.
  Cost carriable_cost(View view, const PathContext& context) const;

  EdgePath edges;
  absl::InlinedVector<StretchBook::Id, 4> stretches;
  absl::InlinedVector<std::uint8_t, 16> id;
};

}  // namespace plantain
