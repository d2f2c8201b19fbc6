#include "lab/scenario/scenario.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <stdexcept>

namespace plantain {

void require_rates_to_follow_traffic(const Scenario& scenario, std::string_view option) {
  const auto refuse = [&](std::string_view cause) {
    throw std::runtime_error(fmt::format(
        "{} cannot give this scenario's verdict: it lowers the traffic, but {}. Run it as written", option,
        cause));
  };
  if (scenario.capacity && !scenario.capacity->scaled)
    refuse("[capacity] has no load, so links keep the map's rates");
  if (std::ranges::any_of(scenario.events, [](const Event& event) { return event.impairment.rate_mbps > 0; }))
    refuse("an event's rate_mbps stays as it is");
}

void thin_traffic(TrafficSettings& traffic, double divisor) {
  constexpr double kFewestProbePps = 50;
  traffic.flows = static_cast<std::uint64_t>(std::ceil(static_cast<double>(traffic.flows) / divisor));
  traffic.pps /= divisor;
  traffic.probe_pps = std::max(traffic.probe_pps / divisor, std::min(traffic.probe_pps, kFewestProbePps));
  if (traffic.sweep_pps) *traffic.sweep_pps /= divisor;
}

double peak_overload(const Scenario& scenario) {
  double peak = 1;
  for (const Event& event : scenario.events) peak = std::max(peak, event.factor);
  return peak;
}

std::vector<double> capacities_of(const Topology& topology) {
  std::optional<double> largest;
  for (const TopologyLink& link : topology.links()) largest = std::max(largest, link.capacity_mbps);
  std::vector<double> capacities;
  for (const TopologyLink& link : topology.links()) {
    capacities.push_back(link.capacity_mbps.value_or(largest.value_or(1)));
  }
  return capacities;
}

void limit_capacity(Scenario& scenario, const CapacitySettings& capacity) {
  scenario.capacity = capacity;
  if (!capacity.shrinks()) return;
  for (Duration at = 1s; at <= kShrunkBy; at += 1s) {
    const double load =
        std::lerp(kHighestStartingLoad, capacity.load, to_seconds(at) / to_seconds(kShrunkBy));
    scenario.events.push_back({.at = at, .kind = EventKind::kShrink, .load = load});
  }
  sort_by_time(scenario.events);
}

std::vector<Mode> draw_modes(std::size_t routers, double share, std::uint64_t seed) {
  std::vector<RouterIndex> order(routers);
  std::iota(order.begin(), order.end(), 0);
  random_for(seed, Draw::kModes).shuffle(order);
  order.resize(std::llround(share * static_cast<double>(routers)));

  std::vector<Mode> modes(routers, Mode::kLegacy);
  for (const RouterIndex router : order) modes[router] = Mode::kMultipath;
  return modes;
}

std::vector<RouterPair> draw_pairs(std::size_t routers, std::size_t count, std::uint64_t seed) {
  Random random = random_for(seed, Draw::kProbes);
  std::set<RouterPair> pairs;
  while (pairs.size() < std::min(count, routers * (routers - 1))) {
    const RouterIndex source = random.below(routers);
    pairs.insert({source, (source + 1 + random.below(routers - 1)) % routers});
  }
  return {pairs.begin(), pairs.end()};
}

}  // namespace plantain
