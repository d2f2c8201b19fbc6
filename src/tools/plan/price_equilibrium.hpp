// Where links' prices and sources' shares come to rest under the most traffic that the network carries. It is
// worked out directly, with the routers' own search for detours and their scale of prices, and not run in
// time.
#pragma once

#include "common/base/progress.hpp"
#include "core/balance/detour_search.hpp"
#include "tools/plan/plain_loads.hpp"
#include "tools/topology/router_views.hpp"

namespace plantain {

struct Equilibrium {
  double traffic = 0;  // As most_traffic() gives it.
  EdgeLoads loads;
  EdgePrices prices;
  std::vector<double> paid;  // By sampled pair: the price of the dearest path that it uses.
  bool has_converged = true;
};

// The traffic at which links with these `loads` drop 0.1% of it, in the unit of `capacities`. 0 with no load.
double most_traffic(const EdgeLoads& loads, std::span<const double> capacities);

// `loads` are those of all traffic on default routes. Only that of `pairs` is moved, so that a sample's error
// touches no link that nothing can leave.
Equilibrium find_equilibrium(const Graph& graph, const OwnViews& views, std::span<const double> capacities,
                             EdgeLoads loads, std::span<const SampledPair> pairs,
                             const Progress& progress = ignore_progress);

enum class SteerUntil : bool { kAtRest, kAllFits };

struct SteeredFlows {
  std::vector<SampledPair> flows;
  bool has_converged = true;
};

// Where prices steer `flows` under the traffic as it is, which may be more than fits. Each has one path,
// planned or default, and is part of `loads`. These and the result are in the unit of `capacities`.
SteeredFlows steer_by_prices(const Graph& graph, const OwnViews& views, std::span<const double> capacities,
                             EdgeLoads loads, std::span<const SampledPair> flows, SteerUntil until);

}  // namespace plantain
