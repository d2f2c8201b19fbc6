#include "tools/plan/bundle_shares.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/routing/bundle.hpp"

namespace plantain {

BundleShares::BundleShares(const Graph& graph, std::span<const double> capacities) {
  const auto add = [&](bool is_stamped, const Bundle& bundle) {
    double total = 0;
    for (const EdgeIndex member : bundle) total += capacities[member];
    auto& parts = parts_[is_stamped].emplace_back();
    for (const EdgeIndex member : bundle) {
      const double even = 1 / static_cast<double>(bundle.size());
      parts.push_back({member, std::isfinite(total) && total > 0 ? capacities[member] / total : even});
    }
    has_bundles_ |= bundle.size() > 1;
  };
  for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
    add(false, bundle_of(graph, edge));
    add(true,
        joins_legacy_routers(graph, edge) ? bundle_of(graph, edge, Members::kWithSameLabels) : Bundle{edge});
  }
}

// Each bundle lays its members' shares along the same line. Between two of the marks, all links are fixed.
std::vector<std::pair<EdgePath, double>> BundleShares::split(EdgeSpan route, UnstampedHops unstamped) const {
  constexpr double kRounding = 1e-9;
  if (!unstamped || !has_bundles_) return {{{route.begin(), route.end()}, 1}};
  std::vector<std::pair<EdgePath, double>> routes;
  for (double from = 0, to = 1; from < 1 - kRounding; from = std::exchange(to, 1)) {
    EdgePath links;
    for (std::size_t hop = 0; hop < route.size(); ++hop) {
      const auto& parts = parts_[hop >= *unstamped][route[hop]];
      const Part* part = parts.begin();
      double mark = part->share;
      while (mark < from + kRounding && part + 1 != parts.end()) mark += (++part)->share;
      links.push_back(part->edge);
      if (part + 1 != parts.end()) to = std::min(to, mark);
    }
    routes.emplace_back(std::move(links), to - from);
  }
  return routes;
}

}  // namespace plantain
