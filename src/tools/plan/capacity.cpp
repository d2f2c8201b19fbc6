#include "tools/plan/capacity.hpp"

#include <algorithm>

#include "core/balance/price_scale.hpp"
#include "tools/plan/load_model.hpp"

namespace plantain {

CapacityModel::CapacityModel(const Topology& topology, const Graph& graph, const TrafficMatrix& traffic,
                             std::size_t samples, std::span<const LargeFlow> flows, Progress progress)
    : views_(topology),
      capacities_(edge_capacities(topology, *graph.shape)),
      plain_(plain_loads(graph, traffic, capacities_)),
      pairs_(sample_pairs(graph, traffic, plain_.by_default, capacities_, samples)),
      progress_(std::move(progress)) {
  set_apart(flows, pairs_);
  // A flow takes one member of a bundle. Its hash is not known, so large flows take them in turn.
  const BundleShares bundles(graph, capacities_);
  std::size_t turn = 0;
  for (SampledPair& flow : pairs_) {
    if (!flow.is_one_flow) continue;
    const auto routes = bundles.split(flow.route, flow.unstamped);
    if (routes.size() == 1) continue;
    const auto add_load = [&](double sign) {
      bundles.for_each_edge(flow.route, flow.unstamped, [&](EdgeIndex edge, double part) {
        plain_.by_default[edge] += sign * part * flow.share;
      });
    };
    add_load(-1);
    flow.route = routes[turn++ % routes.size()].first;
    flow.unstamped.reset();
    add_load(1);
  }
}

Equilibrium CapacityModel::equilibrium(const Graph& graph) const {
  return find_equilibrium(graph, views_, capacities_, plain_.by_default, pairs_, progress_);
}

Capacity CapacityModel::estimate(const Graph& graph) const {
  const double all_legacy = most_traffic(plain_.by_default, capacities_);
  if (all_legacy == 0) return {};
  const Equilibrium rest = equilibrium(graph);
  Capacity capacity{all_legacy * plain_.routed, rest.traffic / all_legacy,
                    most_traffic(plain_.by_ecmp, capacities_) / all_legacy, plain_.routed};
  capacity.has_converged = rest.has_converged;

  const std::vector<Edge>& edges = graph.shape->edges();
  double sampled = 0;
  for (const SampledPair& pair : pairs_) {
    sampled += pair.share;
    const auto can_stamp = [&](EdgeIndex edge) { return graph.modes[edges[edge].from] == Mode::kMultipath; };
    if (std::ranges::any_of(pair.route, can_stamp)) capacity.steerable += pair.share;
  }
  capacity.steerable /= sampled;
  for (EdgeIndex edge = 0; edge < edges.size(); ++edge) {
    const double fullness = rest.loads[edge] * rest.traffic / capacities_[edge];
    if (fullness > load_aimed_at(kPriceWhenFull))
      capacity.fullest.push_back({edges[edge].from, edges[edge].to, fullness});
  }
  std::ranges::stable_sort(capacity.fullest, std::greater(), &FullLink::fullness);
  return capacity;
}

}  // namespace plantain
