// What each link weighs for one class (rule C1). A path's weight is the sum of its links', and compares the
// links to avoid first, then delay, and then cost.
#pragma once

#include <memory>
#include <vector>

#include "core/forward/class_settings.hpp"
#include "core/paths/edge_path.hpp"
#include "core/policy/link_delays.hpp"

namespace plantain {

using Weight = Cost;

class ClassWeights {
 public:
  static constexpr Weight kPerDelayUnit = Weight{1} << 24;
  // For a link that a spare path shares with the best. No real path has that much delay.
  static constexpr Weight kShared = Weight{1} << 44;
  static constexpr Weight kAvoided = Weight{1} << 52;

  static constexpr std::uint64_t avoided_links(Weight weight) { return weight / kAvoided; }

  // They hold for every graph of this shape. Only a class that takes the fastest path reads `delays`.
  ClassWeights(const ClassSettings& settings, const Graph& graph, const EdgeDelays& delays);

  // kUnusable unless every edge is clean.
  Weight of(const Graph& graph, EdgeIndex edge) const;
  Weight of(const Graph& graph, EdgeSpan path) const;
  Graph weighted(const Graph& graph) const;

  // By enough to move flows for.
  bool is_clearly_less(Weight less, Weight more) const;
  // Whether some link's is only guessed, from its cost.
  bool lacks_delay(EdgeSpan path) const;

 private:
  Weight delay_of(EdgeIndex edge, Cost cost) const;

  std::vector<bool> is_avoided_;  // By edge.
  EdgeDelays delays_;             // Empty unless they count.
  double delay_per_cost_ = 0;
};

bool has_link_to_avoid(const ClassSettings& settings, const GraphShape& shape);

}  // namespace plantain
