// What a scenario's traffic would put on each link if it all took default routes.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

struct DirectionLoad {
  double pps = 0;
  double trail_hops = 0;   // In a second's packets.
  double bundled_pps = 0;  // Those that need no datagram of their own.
};

inline constexpr double kCapacitySamples = 1e6;

// Packets a second, in order of pair, from about `samples` packets taken evenly over the streams' summed
// rates.
std::vector<PairDemand> sampled_rates(const Scenario& scenario, double samples);
// From the same, each flow that has at least `least_share` of all packets, with its share.
std::vector<PairDemand> sampled_large_flows(const Scenario& scenario, double samples, double least_share);
// By link and sending side, from the same. `bundles_per_second` says how often each source is handed
// packets. Without it, they come one by one.
std::vector<std::array<DirectionLoad, 2>> default_loads(const Scenario& scenario, double samples,
                                                        std::span<const double> bundles_per_second = {});

// Of a packet's bytes on a link, if it has a datagram to itself: those that a bundle needs only once.
double share_spent_on_datagrams(const TrafficSettings& traffic);

// The factor on the map's capacities at which an all-legacy network would just fill its fullest link, for
// NetworkState. 0 without [capacity].
double full_load_scale(const Scenario& scenario, std::span<const double> bundles_per_second = {});

}  // namespace plantain
