#include "lab/sim/random_scenario.hpp"

#include <algorithm>

#include "lab/scenario/churn.hpp"
#include "lab/scenario/network_state.hpp"
#include "lab/sim/draws.hpp"
#include "lab/sim/hosts.hpp"
#include "lab/sim/random_faults.hpp"
#include "lab/sim/random_network.hpp"

namespace plantain::sim {
namespace {

constexpr Duration kQuietForRecovery = 2600ms;
constexpr Duration kQuietForSpreading = 5800ms;
constexpr Duration kTimeToProveRate = 500ms;
// All 64 flows of a probed pair fit into the part of the last window that judges spreading.
constexpr double kProbePps = 90;

// Upgraded pairs first: only they can spread.
std::vector<RouterPair> draw_probes(Random& random, const std::vector<Mode>& modes) {
  const std::size_t count = 4 + modes.size() / 8;
  std::vector<RouterPair> pairs = draw_pairs(modes.size(), 30 * count, random.next());
  std::stable_partition(pairs.begin(), pairs.end(), [&](const RouterPair& pair) {
    return modes[pair.source] == Mode::kMultipath && modes[pair.destination] == Mode::kMultipath;
  });
  pairs.resize(std::min(pairs.size(), count));
  return pairs;
}

TrafficSettings draw_traffic(Random& random, const std::vector<Mode>& modes) {
  const auto routers = static_cast<double>(modes.size());
  return {.flows = 1000,
          .pps = 8 * routers,
          .size = one_of<std::optional<std::uint16_t>>(random, {std::nullopt, std::nullopt, 64, 1500}),
          .probes = draw_probes(random, modes),
          .probe_pps = kProbePps,
          .sweep_pps = routers * std::min(routers, 20.0)};
}

// Overlapping episodes may send signals to a router that is in no state to take them.
bool makes_sense(const Event& event, const NetworkState& state) {
  if (event.kind == EventKind::kResume) return state.router(*event.router).run == RunState::kPaused;
  if (event.kind != EventKind::kPause && event.kind != EventKind::kStop) return true;
  return state.router(*event.router).run == RunState::kRunning;
}

// How many Mbit/s would carry all of it twice over, and at least 1.
double ample_mbps(const TrafficSettings& traffic) {
  constexpr double kOverhead = 150;
  const double pps = traffic.pps + traffic.sweep_pps.value_or(0) +
                     traffic.probe_pps * static_cast<double>(traffic.probes.size());
  const double bytes = pps * (traffic.size.value_or(kMinMtu) + kOverhead);
  return std::max(1.0, 2 * bytes * 8e-6);
}

// A link that is slow before it has carried its traffic looks sound, and default routes stay on it.
void leave_room(Impairment& impairment, const TrafficSettings& traffic) {
  impairment.rate_mbps *= static_cast<float>(ample_mbps(traffic));
}

// They go on through the quiet windows, where they are judged. A rough host's own lateness comes on top.
void add_stalls(Random& random, Scenario& scenario) {
  add_churn(scenario, {.to = scenario.duration,
                       .per_second = one_of(random, {0.5, 2.0}),
                       .kinds = {EventKind::kStall},
                       .longest_stall = kLongestScenarioStall - kLongestStall,
                       .stall_loss = one_of(random, {0.F, 0.3F, 1.F})});
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, std::optional<std::size_t> routers, bool with_restarts) {
  Random random = random_for(seed, Stage::kSchedule);
  Scenario scenario{.topology = draw_topology(random, routers), .seed = seed};
  while (scenario.topology.links().empty()) scenario.topology = draw_topology(random, routers);
  scenario.modes = draw_rollout(random, scenario.topology);
  scenario.traffic = draw_traffic(random, scenario.modes);
  scenario.mtu = one_of<std::uint16_t>(random, {1500, 1500, kMinMtu, 9000});

  NetworkState state(scenario);
  for (int bursts_left = random.chance(0.5) ? 2 : 1; bursts_left > 0; --bursts_left) {
    for (Event event : draw_burst(random, scenario.topology, scenario.duration, with_restarts)) {
      if (!makes_sense(event, state)) continue;
      if (event.at < kTimeToProveRate) leave_room(event.impairment, scenario.traffic);
      state.apply(event);
      scenario.events.push_back(event);
      scenario.duration = event.at;
    }
    scenario.duration += bursts_left > 1 ? kQuietForRecovery : kQuietForSpreading;
  }
  scenario.fast_reroute = random.chance(0.25);
  if (random.chance(0.4)) add_stalls(random, scenario);
  return scenario;
}

void add_transfers(Scenario& scenario) {
  Random random = random_for(scenario.seed, Stage::kTransfers);
  Topology limited(scenario.topology.name());
  for (const TopologyRouter& router : scenario.topology.routers()) limited.add_router(router);
  for (TopologyLink link : scenario.topology.links()) {
    link.capacity_mbps = std::ceil(ample_mbps(scenario.traffic)) + one_of(random, {1, 4, 10});
    limited.add_link(link);
  }
  scenario.topology = std::move(limited);
  limit_capacity(scenario, {.load = 1,
                            .queue = one_of<Duration>(random, {10ms, 20ms, 100ms, 500ms}),
                            .known = random.chance(0.7),
                            .room = false,
                            .scaled = false});
  for (const RouterPair pair : draw_pairs(scenario.modes.size(), 1 + random.below(2), random.next())) {
    scenario.traffic.transfers.push_back({.pair = pair,
                                          .flows = one_of(random, {1U, 2U, 8U}),
                                          .from = any_scale_between(random, 10ms, scenario.duration / 2),
                                          .to = scenario.duration,
                                          .dscp = one_of<std::uint8_t>(random, {0, 0, 0, 8, 26}),
                                          .ecn = random.chance(0.3)});
  }
}

}  // namespace plantain::sim
