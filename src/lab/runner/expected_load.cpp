#include "lab/runner/expected_load.hpp"

#include <algorithm>
#include <cmath>

#include "lab/traffic/default_load.hpp"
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

double changes_per_second(const std::vector<Event>& events) {
  if (events.empty()) return 0;
  return static_cast<double>(events.size()) / std::max(1.0, to_seconds(events.back().at - events.front().at));
}

double data_datagrams(double pps) { return std::min(pps, kUnbundledPps + pps / kPacketsPerFullDatagram); }

}  // namespace

ExpectedLoad expected_load(const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  Scenario at_peak = scenario;
  at_peak.traffic.pps *= peak_overload(scenario);
  const auto loads = default_loads(at_peak, kDemandSamples);
  const double changes = changes_per_second(scenario.events);
  const double control_datagrams = 2 * (1 / to_seconds(scenario.timers.beat) + changes);
  const double per_change = kPerChange + kPerChangeAndRouter * static_cast<double>(topology.routers().size());

  const double packet_bytes = kPacketHeaders + mean_packet_size(scenario.traffic);
  const auto bits = [&](double pps) -> std::int64_t {
    return std::llround(8 * (pps * packet_bytes + data_datagrams(pps) * kDatagramHeaders +
                             control_datagrams / 2 * kControlDatagram));
  };

  ExpectedLoad load{std::vector<Load>(topology.routers().size(), 1 + std::llround(changes * per_change))};
  for (LinkIndex index = 0; index < loads.size(); ++index) {
    const TopologyLink& link = topology.links()[index];
    const double there = loads[index][0].pps;
    const double back = loads[index][1].pps;
    const double datagrams = control_datagrams + data_datagrams(there) + data_datagrams(back);
    for (const RouterIndex end : {link.a, link.b})
      load.of_router[end] += std::llround(datagrams * kPerDatagram + (there + back) * kPerPacket);
    load.of_crossing.push_back(std::llround(datagrams * kPerCrossingDatagram));
    load.bits.push_back({bits(there), bits(back)});
  }
  return load;
}

}  // namespace plantain
