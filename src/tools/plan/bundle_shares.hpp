// How finely divisible traffic falls on the members of bundles (rule T13).
#pragma once

#include <optional>

#include "core/paths/edge_path.hpp"

namespace plantain {

// How many of a route's first hops its packets take with no path ID. Null if it gives the very links.
using UnstampedHops = std::optional<std::size_t>;

class BundleShares {
 public:
  // `capacities` is by edge.
  BundleShares(const Graph& graph, std::span<const double> capacities);

  // Calls visit(edge, its share of the route's traffic).
  template <typename Visit>
  void for_each_edge(EdgeSpan route, UnstampedHops unstamped, const Visit& visit) const {
    for (std::size_t hop = 0; hop < route.size(); ++hop) {
      if (!unstamped || !has_bundles_) {
        visit(route[hop], 1.0);
        continue;
      }
      for (const Part& part : parts_[hop >= *unstamped][route[hop]]) visit(part.edge, part.share);
    }
  }

  // A few routes of single links, and their shares, that together load each link alike.
  std::vector<std::pair<EdgePath, double>> split(EdgeSpan route, UnstampedHops unstamped) const;

 private:
  struct Part {
    EdgeIndex edge;
    double share;
  };

  std::array<std::vector<absl::InlinedVector<Part, 1>>, 2> parts_;  // By whether it is stamped, then by edge.
  bool has_bundles_ = false;
};

}  // namespace plantain
