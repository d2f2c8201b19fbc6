#include "lab/runner/expected_load.hpp"

#include <algorithm>
#include <cmath>

#include "core/routing/route_tree.hpp"
#include "lab/traffic/traffic_model.hpp"

namespace plantain {
namespace {

// Microseconds, fitted to small virtual machines.
constexpr double kPerChange = 300;
constexpr double kPerChangeAndRouter = 0.08;
constexpr double kPerPacket = 0.5;
constexpr double kPerDatagram = 6;
constexpr double kPerCrossingDatagram = 20;

constexpr double kDemandSamples = 4000;
// Packets begin to share datagrams above this rate.
constexpr double kUnbundledPps = 1000;
constexpr double kPacketsPerFullDatagram = 4;

// Bytes. A datagram's are its Ethernet, IP, UDP and link headers, and a packet's its record header and trail.
constexpr double kDatagramHeaders = 78;
constexpr double kPacketHeaders = 48;
constexpr double kControlDatagram = 200;

// By edge, if all traffic took default routes. Packets are sampled evenly over the streams' summed rates.
std::vector<double> packet_rates(const Scenario& scenario, const Graph& graph) {
  const TrafficModel model(scenario);
  double total = 0;
  for (const Stream& stream : model.streams()) total += stream.pps;
  const double step = total / kDemandSamples;

  std::vector<double> rates(graph.costs.size());
  double owed = 0;
  for (std::size_t index = 0; index < model.streams().size(); ++index) {
    const Stream& stream = model.streams()[index];
    owed += stream.pps;
    if (owed < step) continue;
    const RouteTree tree(graph, stream.source);
    for (std::uint64_t number = 0; owed >= step; owed -= step, ++number) {
      const RouterIndex destination = model.describe(packet_id(index, number)).destination;
      for (const EdgeIndex edge : tree.route_to(*graph.shape, destination)) rates[edge] += step;
    }
  }
  return rates;
}

double changes_per_second(const std::vector<Event>& events) {
  if (events.empty()) return 0;
  return static_cast<double>(events.size()) / std::max(1.0, to_seconds(events.back().at - events.front().at));
}

double data_datagrams(double pps) { return std::min(pps, kUnbundledPps + pps / kPacketsPerFullDatagram); }

}  // namespace

ExpectedLoad expected_load(const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  const Graph graph = to_graph(topology);
  const std::vector<double> rates = packet_rates(scenario, graph);
  const double changes = changes_per_second(scenario.events);
  const double control_datagrams = 2 * (1 / to_seconds(scenario.timers.beat) + changes);
  const double per_change = kPerChange + kPerChangeAndRouter * static_cast<double>(topology.routers().size());

  const double packet_bytes = kPacketHeaders + mean_packet_size(scenario.traffic);
  const auto bits = [&](double pps) -> std::int64_t {
    return std::llround(8 * (pps * packet_bytes + data_datagrams(pps) * kDatagramHeaders +
                             control_datagrams / 2 * kControlDatagram));
  };

  ExpectedLoad load{std::vector<Load>(topology.routers().size(), 1 + std::llround(changes * per_change))};
  for (const TopologyLink& link : topology.links()) {
    const double there = rates[graph.shape->edge_at(link.a, link.port_a)];
    const double back = rates[graph.shape->edge_at(link.b, link.port_b)];
    const double datagrams = control_datagrams + data_datagrams(there) + data_datagrams(back);
    for (const RouterIndex end : {link.a, link.b})
      load.of_router[end] += std::llround(datagrams * kPerDatagram + (there + back) * kPerPacket);
    load.of_crossing.push_back(std::llround(datagrams * kPerCrossingDatagram));
    load.bits.push_back({bits(there), bits(back)});
  }
  return load;
}

}  // namespace plantain
