// How much traffic of one pattern a rollout carries with 99.9% delivered.
#pragma once

#include "tools/plan/price_equilibrium.hpp"

namespace plantain {

// One direction of a link.
struct FullLink {
  NodeIndex from = 0;
  NodeIndex to = 0;
  double fullness = 0;  // What it is offered, as a share of its capacity.
};

struct Capacity {
  // What all-legacy routing carries of the traffic that has a route, in the unit of the links' capacities.
  double all_legacy = 0;
  // As multiples of that, so they cannot be compared between maps.
  double rollout = 1;
  double ecmp = 1;
  double routed = 0;              // The share of traffic that has a route.
  double steerable = 0;           // The share of traffic that an upgraded router forwards.
  std::vector<FullLink> fullest;  // With as much traffic as the rollout carries. The fullest first.
  bool has_converged = true;

  double carried() const { return rollout * all_legacy; }
};

// Pairs to sample, for an estimate within about 1% of that from all pairs, and within 5%.
inline constexpr std::size_t kFineSample = 50'000;
inline constexpr std::size_t kRoughSample = 10'000;

class CapacityModel {
 public:
  // `graph` is that of `topology`.
  CapacityModel(const Topology& topology, const Graph& graph, const TrafficMatrix& traffic,
                std::size_t samples, std::span<const LargeFlow> flows = {},
                Progress progress = ignore_progress);

  // A `graph` below differs from the first only in its modes.
  Capacity estimate(const Graph& graph) const;
  Equilibrium equilibrium(const Graph& graph) const;
  std::span<const SampledPair> pairs() const { return pairs_; }

 private:
  OwnViews views_;
  std::vector<double> capacities_;
  PlainLoads plain_;
  std::vector<SampledPair> pairs_;
  Progress progress_;
};

}  // namespace plantain
