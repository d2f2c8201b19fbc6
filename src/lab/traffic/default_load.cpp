#include "lab/traffic/default_load.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "core/routing/route_tree.hpp"
#include "core/wire/data_record.hpp"
#include "lab/emulation/emulated_link.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {
namespace {

constexpr double kEnvelope = kUnderlayHeaders + kHeaderSize + kTagSize;
constexpr double kForEachDatagram = kEnvelope + sizeof(DataPrefix);

// Each packet is counted as a record in a datagram of its own, and a long one's second datagram is not.
double wire_size(const TrafficSettings& traffic) {
  return kForEachDatagram + sizeof(RecordHeader) + mean_packet_size(traffic);
}

double wire_mbps(const DirectionLoad& load, const Scenario& scenario) {
  const double beats = kEnvelope / to_seconds(scenario.timers.beat);
  return (load.pps * wire_size(scenario.traffic) + load.trail_hops * kTrailHopSize + beats -
          load.bundled_pps * kForEachDatagram) *
         8e-6;
}

// A second's datagrams on a link that takes `link_pps` of a source's `source_pps`.
double datagrams_for(double link_pps, double source_pps, double source_bundles, const Scenario& scenario) {
  const double elsewhere = std::max(1 - link_pps / source_pps, 0.0);
  const double bundles = source_bundles * (1 - std::pow(elsewhere, source_pps / source_bundles));
  const double bytes = link_pps * (wire_size(scenario.traffic) - kForEachDatagram + kTrailHopSize);
  return std::min(link_pps, bundles * std::ceil(bytes / bundles / (scenario.mtu - kForEachDatagram)));
}

// Calls take(packet, pps) for about `samples` packets, each of which stands for that rate.
template <typename Take>
void sample_packets(const Scenario& scenario, double samples, const Take& take) {
  const TrafficModel model(scenario);
  double total = 0;
  for (const Stream& stream : model.streams()) total += stream.pps;
  const double step = total / samples;

  double owed = 0;
  for (std::size_t index = 0; index < model.streams().size() && step > 0; ++index) {
    owed += model.streams()[index].pps;
    for (std::uint64_t number = 0; owed >= step; owed -= step, ++number)
      take(model.describe(packet_id(index, number)), step);
  }
}

}  // namespace

std::vector<PairDemand> sampled_large_flows(const Scenario& scenario, double samples, double least_share) {
  std::vector<std::pair<RouterPair, std::uint64_t>> flows;
  sample_packets(scenario, samples, [&](const PacketPlan& packet, double /*pps*/) {
    flows.push_back({{packet.source, packet.destination}, packet.flow});
  });
  std::ranges::sort(flows);
  std::vector<PairDemand> large;
  for (auto flow = flows.begin(); flow != flows.end();) {
    const auto next = std::upper_bound(flow, flows.end(), *flow);
    const double share = static_cast<double>(next - flow) / static_cast<double>(flows.size());
    if (share >= least_share) large.push_back({flow->first, share});
    flow = next;
  }
  return large;
}

std::vector<PairDemand> sampled_rates(const Scenario& scenario, double samples) {
  std::map<RouterPair, double> by_pair;
  sample_packets(scenario, samples, [&](const PacketPlan& packet, double pps) {
    by_pair[{packet.source, packet.destination}] += pps;
  });
  std::vector<PairDemand> rates;
  rates.reserve(by_pair.size());
  for (const auto& [pair, pps] : by_pair) rates.push_back({pair, pps});
  return rates;
}

std::vector<std::array<DirectionLoad, 2>> default_loads(const Scenario& scenario, double samples,
                                                        std::span<const double> bundles_per_second) {
  const Graph graph = to_graph(scenario.topology);
  std::vector<DirectionLoad> by_edge(graph.costs.size());
  const std::vector<PairDemand> rates = sampled_rates(scenario, samples);
  for (auto rate = rates.begin(); rate != rates.end();) {
    const RouterIndex source = rate->pair.source;
    const RouteTree tree(graph, source);
    double source_pps = 0;
    std::map<EdgeIndex, double> pps_by_edge;
    for (; rate != rates.end() && rate->pair.source == source; ++rate) {
      const auto& [pair, pps] = *rate;
      source_pps += pps;
      double hops = 0;
      for (const EdgeIndex edge : tree.route_to(*graph.shape, pair.destination)) {
        by_edge[edge].pps += pps;
        by_edge[edge].trail_hops += pps * ++hops;
        if (!bundles_per_second.empty()) pps_by_edge[edge] += pps;
      }
    }
    for (const auto& [edge, pps] : pps_by_edge)
      by_edge[edge].bundled_pps += pps - datagrams_for(pps, source_pps, bundles_per_second[source], scenario);
  }
  std::vector<std::array<DirectionLoad, 2>> loads;
  for (const TopologyLink& link : scenario.topology.links()) {
    loads.push_back({by_edge[graph.shape->edge_at(link.a, link.port_a)],
                     by_edge[graph.shape->edge_at(link.b, link.port_b)]});
  }
  return loads;
}

double share_spent_on_datagrams(const TrafficSettings& traffic) {
  return kForEachDatagram / wire_size(traffic);
}

double full_load_scale(const Scenario& scenario, std::span<const double> bundles_per_second) {
  if (!scenario.capacity) return 0;
  if (!scenario.capacity->scaled) return 1;
  const std::vector<double> capacities = capacities_of(scenario.topology);
  const auto loads = default_loads(scenario, kCapacitySamples, bundles_per_second);
  double scale = 0;
  for (LinkIndex link = 0; link < loads.size(); ++link) {
    for (const DirectionLoad& load : loads[link]) {
      scale = std::max(scale, wire_mbps(load, scenario) / capacities[link]);
    }
  }
  return scale;
}

}  // namespace plantain
