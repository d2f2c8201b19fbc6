// Proposes an order in which to upgrade the legacy routers, and compares it with chance.
#pragma once

#include <vector>

#include "tools/plan/capacity.hpp"
#include "tools/plan/census.hpp"

namespace plantain {

inline constexpr std::size_t kRandomOrders = 3;

// Every legacy router, the most useful first. `mesh` is from label_meshes().
std::vector<NodeIndex> propose_order(const Graph& graph, std::span<const RouterIndex> mesh,
                                     const TrafficMatrix& traffic);

struct RolloutStage {
  std::size_t upgraded = 0;
  // The share of all traffic that can spread.
  double proposed = 0;
  double random = 0;     // The mean of kRandomOrders orders.
  bool sampled = false;  // Estimated from some of the sources, as there are too many pairs.
  // Capacity::rollout, likewise.
  std::optional<double> proposed_capacity;
  std::optional<double> random_capacity;
};

// At each fifth of the network that is still to come. Capacities need a `model`.
std::vector<RolloutStage> compare_with_random(const Graph& graph, std::span<const NodeIndex> order,
                                              std::span<const RouterIndex> mesh, const TrafficMatrix& traffic,
                                              const CapacityModel* model, std::uint64_t seed);

}  // namespace plantain
