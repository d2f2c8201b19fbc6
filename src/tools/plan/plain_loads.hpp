// What a traffic matrix puts on the links while no router steers it.
#pragma once

#include <vector>

#include "tools/plan/bundle_shares.hpp"
#include "tools/plan/traffic_matrix.hpp"

namespace plantain {

using EdgeLoads = std::vector<double>;  // By edge, as shares of all traffic.

struct PlainLoads {
  EdgeLoads by_default;
  EdgeLoads by_ecmp;  // Every router splits evenly among its next hops of equal cost.
  double routed = 0;  // The share of all traffic that has a route.
};

PlainLoads plain_loads(const Graph& graph, const TrafficMatrix& traffic, std::span<const double> capacities);

struct SampledPair {
  NodeIndex from = 0;
  NodeIndex to = 0;
  double share = 0;  // Its own, and that of the pairs that it stands for.
  EdgePath route;    // The default one.
  bool is_one_flow = false;
  double room = 1;  // That a unit of it needs on a link.
  UnstampedHops unstamped;
};

// The same traffic, by routes of single links.
std::vector<SampledPair> split(std::vector<SampledPair> flows, const BundleShares& bundles);

// Of all traffic. Smaller flows are taken to be finely divisible.
inline constexpr double kShareOfLargeFlow = 0.001;

struct LargeFlow {
  NodeIndex from = 0;
  NodeIndex to = 0;
  double share = 0;
};

// Makes each flow an entry of its own, and takes it out of its pair's.
void set_apart(std::span<const LargeFlow> flows, std::vector<SampledPair>& pairs);

// About `count` connected pairs, or all if there are no more. Half are drawn by their traffic, and half by
// how much they add to the fullest links. `capacities` is by edge.
std::vector<SampledPair> sample_pairs(const Graph& graph, const TrafficMatrix& traffic,
                                      const EdgeLoads& by_default, std::span<const double> capacities,
                                      std::size_t count);

}  // namespace plantain
