#include <fmt/format.h>

#include "common/input/toml.hpp"
#include "lab/scenario/scenario_file.hpp"

namespace plantain {
namespace {

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

std::string name_of(RouterIndex router, const Topology& topology) {
  return toml_string(topology.routers()[router].name);
}

std::string list_of(const std::vector<RouterIndex>& routers, const Topology& topology) {
  std::vector<std::string> names;
  names.reserve(routers.size());
  for (const RouterIndex router : routers) names.push_back(name_of(router, topology));
  return fmt::format("[{}]", fmt::join(names, ", "));
}

std::string list_of(const std::vector<RouterPair>& pairs, const Topology& topology) {
  std::vector<std::string> items;
  items.reserve(pairs.size());
  for (const auto [source, destination] : pairs)
    items.push_back(list_of(std::vector<RouterIndex>{source, destination}, topology));
  return fmt::format("[{}]", fmt::join(items, ", "));
}

std::string target_of(const Event& event, const Topology& topology) {
  if (event.router) return ", router = " + name_of(*event.router, topology);
  if (event.kind == EventKind::kPartition || event.kind == EventKind::kStarve)
    return ", routers = " + list_of(event.routers, topology);
  if (!event.link) return "";
  const std::size_t nth = topology.ordinal_of(event.link->link);
  return fmt::format(", link = [{}, {}{}]", name_of(router_at(topology, *event.link), topology),
                     name_of(router_at(topology, event.link->far()), topology),
                     nth == 0 ? "" : fmt::format(", {}", nth));
}

std::string details_of(const Event& event) {
  std::string text;
  const auto add_if = [&](bool wanted, std::string_view key, const auto& value) {
    if (wanted) text += fmt::format(", {} = {}", key, value);
  };
  const Impairment& impairment = event.impairment;
  add_if(event.one_way, "one_way", true);
  add_if(event.kind == EventKind::kCost, "cost", event.cost);
  add_if(event.cost_back.has_value(), "cost_back", event.cost_back.value_or(0));
  add_if(impairment.loss > 0, "loss", impairment.loss);
  add_if(impairment.duplicate > 0, "duplicate", impairment.duplicate);
  add_if(impairment.reorder > 0, "reorder", impairment.reorder);
  add_if(impairment.max_datagram > 0, "max_datagram", impairment.max_datagram);
  add_if(impairment.burst > 1, "burst", impairment.burst);
  add_if(impairment.rate_mbps > 0, "rate_mbps", impairment.rate_mbps);
  add_if(impairment.data_only, "data_only", true);
  add_if(event.kind == EventKind::kStall, "ms", to_milliseconds(event.stall));
  add_if(event.stall_loss > 0, "loss", event.stall_loss);
  add_if(event.extra_delay > 0s, "delay_ms", to_milliseconds(event.extra_delay));
  add_if(event.disk != Disk::kKept, "disk", toml_string(event.disk == Disk::kOld ? "old" : "empty"));
  add_if(event.clock_offset != 0s, "clock_offset_s", event.clock_offset.count());
  add_if(event.mode.has_value(), "mode", toml_string(event.mode == Mode::kLegacy ? "legacy" : "multipath"));
  add_if(event.kind == EventKind::kOverload, "factor", event.factor);
  add_if(event.kind == EventKind::kStarve, "share", event.stolen);
  add_if(event.cores > 0, "cores", event.cores);
  return text;
}

std::string traffic_table(const TrafficSettings& traffic, const Topology& topology) {
  std::string text = fmt::format(
      "[traffic]\nflows = {}\npps = {}\nsizes = {}\nzipf = {}\ntraced = {}\n", traffic.flows, traffic.pps,
      traffic.size ? std::to_string(*traffic.size) : toml_string("imix"), traffic.zipf, traffic.traced);
  if (traffic.sweep_pps) text += fmt::format("sweep_pps = {}\n", *traffic.sweep_pps);
  if (!traffic.pairs.empty()) text += fmt::format("pairs = {}\n", list_of(traffic.pairs, topology));
  if (!traffic.weights.empty()) text += fmt::format("weights = [{}]\n", fmt::join(traffic.weights, ", "));
  if (!traffic.demands.empty()) {
    text += "demands = [\n";
    for (const auto& [pair, amount] : traffic.demands)
      text += fmt::format("  [{}, {}, {}],\n", pair.source, pair.destination, amount);
    text += "]\n";
  }
  if (!traffic.rests.empty()) {
    text += "rests = [\n";
    for (const Rest& rest : traffic.rests)
      text += fmt::format("  {{ from = {}, to = {} }},\n", to_seconds(rest.from), to_seconds(rest.to));
    text += "]\n";
  }
  if (!traffic.transfers.empty()) {
    text += "transfers = [\n";
    for (const Transfer& each : traffic.transfers) {
      text += fmt::format("  {{ pair = [{}, {}], flows = {}, from = {}, to = {}, dscp = {}, ecn = {} }},\n",
                          name_of(each.pair.source, topology), name_of(each.pair.destination, topology),
                          each.flows, to_seconds(each.from), to_seconds(each.to), each.dscp, each.ecn);
    }
    text += "]\n";
  }
  return text + fmt::format("probes = {{ pps = {}, flows = {}, traced = {}, pairs = {} }}\n",
                            traffic.probe_pps, traffic.probe_flows, traffic.probes_traced,
                            list_of(traffic.probes, topology));
}

}  // namespace

std::string to_toml(const Event& event, const Topology& topology) {
  return fmt::format("{{ at = {}, do = \"{}\"{}{} }}", to_seconds(event.at), to_string(event.kind),
                     target_of(event, topology), details_of(event));
}

std::string to_toml(const Scenario& scenario, const std::string& topology_path) {
  const Topology& topology = scenario.topology;
  std::vector<RouterIndex> upgraded;
  for (RouterIndex router = 0; router < scenario.modes.size(); ++router) {
    if (scenario.modes[router] == Mode::kMultipath) upgraded.push_back(router);
  }
  std::string text =
      fmt::format("topology = {}\nseed = {}\nupgraded = {}\nduration_s = {}\ntrail_rule = {}\nmtu = {}\n\n",
                  toml_string(topology_path), scenario.seed, list_of(upgraded, topology),
                  to_seconds(scenario.duration), scenario.trail_rule, scenario.mtu);
  if (scenario.fast_reroute) text += "fast_reroute = true\n\n";
  text += "events = [\n";
  for (const Event& event : scenario.events) {
    if (event.kind != EventKind::kShrink) text += fmt::format("  {},\n", to_toml(event, topology));
  }
  text += "]\n\n" + traffic_table(scenario.traffic, topology);
  if (const auto& capacity = scenario.capacity) {
    text += fmt::format("\n[capacity]\n{}queue_ms = {}\nknown = {}\nroom = {}\n",
                        capacity->scaled ? fmt::format("load = {}\n", capacity->load) : "",
                        to_milliseconds(capacity->queue), capacity->known, capacity->room);
  }

  const Timers& timers = scenario.timers;
  return text + fmt::format("\n[timers]\nbeat_ms = {}\nsuspect_ms = {}\ndead_ms = {}\nordering_ms = {}\n",
                            to_milliseconds(timers.beat), to_milliseconds(timers.suspect),
                            to_milliseconds(timers.dead), to_milliseconds(timers.ordering));
}

}  // namespace plantain
