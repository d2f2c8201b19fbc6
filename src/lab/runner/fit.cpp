#include "lab/runner/fit.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace plantain {
namespace {

// Up to this many routers share a core with the usual timers and load.
constexpr double kRoutersPerCore = 28;
// A failure must still be found and routed around within the two seconds that recovery allows.
constexpr Duration kLongestSuspect = 600ms;
constexpr Duration kLongestDead = 1500ms;
// Half the packets go round the flows, and a little to spare lets the last of them send.
constexpr double kPacketsPerFlow = 2.05;
constexpr Duration kFittedLag = 1s;
constexpr int kLargestRateCut = 10;
constexpr double kWeightPerNiceStep = 1.25;
constexpr int kLargestNiceStep = 9;

// When cores run short, equal shares starve the hubs that carry most packets. So a router's share follows
// its number of links, as its hardware would.
std::vector<int> nice_by_size(const Topology& topology) {
  std::vector<double> links;
  links.reserve(topology.routers().size());
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    links.push_back(static_cast<double>(std::max<std::size_t>(topology.links_of(router).size(), 1)));
  }
  const double most = *std::max_element(links.begin(), links.end());
  std::vector<int> steps;
  steps.reserve(links.size());
  for (const double count : links) {
    steps.push_back(
        std::min(kLargestNiceStep, static_cast<int>(std::log(most / count) / std::log(kWeightPerNiceStep))));
  }
  return steps;
}

}  // namespace

std::string fit_to_machine(Scenario& scenario, Fitting& fitting, unsigned cores) {
  const auto crowding =
      static_cast<int>(std::ceil(static_cast<double>(scenario.modes.size()) / cores / kRoutersPerCore));
  if (crowding <= 1) return fmt::format("{} cores are enough: the scenario runs as written", cores);
  require_rates_to_follow_traffic(scenario, "--fit");

  Timers& timers = scenario.timers;
  timers.suspect = std::max(timers.suspect, std::min(timers.suspect * 2 * crowding, kLongestSuspect));
  timers.beat = std::max(timers.beat, std::min(timers.beat * crowding, timers.suspect / 4));
  timers.dead = std::max(timers.dead, kLongestDead);
  const int rate_cut = std::min(crowding * crowding, kLargestRateCut);
  fitting = {fitting.bundle_wait * 2 * rate_cut, kFittedLag, nice_by_size(scenario.topology)};

  TrafficSettings& traffic = scenario.traffic;
  const double packets_for_every_flow = std::min(static_cast<double>(traffic.flows) * kPacketsPerFlow,
                                                 traffic.pps * to_seconds(scenario.duration));
  traffic.pps = std::ceil(traffic.pps / rate_cut);
  const double seconds_for_every_flow = std::ceil(packets_for_every_flow / std::max(traffic.pps, 1.0));
  scenario.duration = std::max(scenario.duration, from_seconds(seconds_for_every_flow));
  traffic.probe_pps = std::max(1.0, std::ceil(traffic.probe_pps / (2 * rate_cut)));
  return fmt::format(
      "Fitted to {} cores: {} packets/s for {} s, probes at {} a second, beats every {} ms, links suspect "
      "after {} ms and dead after {} ms. Outages will be longer than with the usual timers.",
      cores, traffic.pps, to_seconds(scenario.duration), traffic.probe_pps, timers.beat / 1ms,
      timers.suspect / 1ms, timers.dead / 1ms);
}

}  // namespace plantain
