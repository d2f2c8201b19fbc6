#include "tools/topology/live_formats.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "common/input/input_error.hpp"
#include "common/input/label_list.hpp"
#include "tools/topology/port_order.hpp"

namespace plantain {
namespace {

using nlohmann::json;

RouterIndex router_in(const json& object, const char* key, const Topology& topology) {
  return topology.router_named(object.at(key).get<std::string>());
}

std::uint32_t whole_number_in(const json& object, const char* key, std::uint32_t most) {
  return whole_number_within(key, object.at(key).get<double>(), 1, most);
}

// A link's two ends may have more together than a map can.
std::vector<std::string> labels_in(const json& object, const char* key, std::size_t most) {
  std::vector<std::string> names;
  for (const json& name : object.at(key)) {
    if (names.size() < most) add_label(names, name.get<std::string>(), most);
  }
  return names;
}

TopologyLink read_link(const json& entry, const Topology& topology, const std::vector<bool>& drained) {
  TopologyLink link{.a = router_in(entry, "a", topology),
                    .b = router_in(entry, "b", topology),
                    .cost_ab = whole_number_in(entry, "cost", kMaxLinkCost),
                    .cost_ba = whole_number_in(entry, "cost_ba", kMaxLinkCost),
                    .port_a = static_cast<PortNumber>(whole_number_in(entry, "a_port", kMaxPortsPerRouter)),
                    .port_b = static_cast<PortNumber>(whole_number_in(entry, "b_port", kMaxPortsPerRouter)),
                    .tags = labels_in(entry, "tags", kMaxTagsPerPort),
                    .risk_groups = labels_in(entry, "risk_groups", kMaxRiskGroupsPerPort)};
  if (entry.at("state") != "up" || entry.at("standby") == true || drained[link.b])
    link.cost_ab = kMaxLinkCost;
  if (drained[link.a]) link.cost_ba = kMaxLinkCost;
  for (const char* key : {"capacity_mbps", "capacity_ba_mbps"}) {
    if (entry.at(key).is_null()) continue;
    link.capacity_mbps =
        std::min(link.capacity_mbps.value_or(kMaxCapacityMbps),
                 number_within(key, entry.at(key).get<double>(), kMinCapacityMbps, kMaxCapacityMbps));
  }
  return link;
}

void add_answer(const json& answer, const Topology& topology, MeasuredDemands& measured) {
  const RouterIndex from = router_in(answer, "from", topology);
  if (!measured.sources.insert(from).second)
    throw InputError(
        fmt::format("the demands of {} are given twice", in_quotes(topology.routers()[from].name)));
  for (const json& entry : answer.at("demands")) {
    const Demand demand{from, router_in(entry, "to", topology),
                        number_within("mbps", entry.at("mbps").get<double>(), 0, kMaxCapacityMbps)};
    if (demand.to == from || demand.mbps == 0) continue;
    measured.demands.push_back(demand);
    measured.packets_per_second += number_within("pps", entry.value("pps", 0.0), 0, kMaxCapacityMbps * 1e6);
  }
}

}  // namespace

bool is_live_map(const json& document) { return document.contains("seen_from"); }

Topology read_live_map(const json& document, Notices& notices) try {
  Topology topology;
  LiveState live;
  std::vector<bool> drained;
  for (const json& router : document.at("routers")) {
    topology.add_router({router.at("name").get<std::string>()});
    live.modes.push_back(router.at("mode") == "legacy" ? Mode::kLegacy : Mode::kMultipath);
    drained.push_back(router.at("drained").get<bool>());
  }
  std::vector<TopologyLink> links;
  for (const json& entry : document.at("links")) {
    const json& state = entry.at("state");
    if (state == "up" || state == "drained" || state == "lossy")
      links.push_back(read_link(entry, topology, drained));
  }
  if (const std::size_t failed = document.at("links").size() - links.size(); failed > 0)
    notices.push_back(fmt::format("links that had failed or could not be reached are left out: {}", failed));
  const PortOrder order = order_by_port(links, topology.routers().size());
  if (!order.fits)
    notices.emplace_back("its port numbers fit no order of links, so some ties may break another way");
  for (const std::size_t link : order.links) {
    topology.add_link(links[link]);
    live.ports.emplace_back(links[link].port_a, links[link].port_b);
  }
  topology.set_live(std::move(live));
  return topology;
} catch (const json::exception& error) {
  throw InputError("it is not as `show links --json` gives it: " + printable(error.what()));
}

void MeasuredDemands::read(std::string_view text, const Topology& topology) try {
  std::istringstream stream{std::string(text)};
  for (json document; !(stream >> std::ws).eof();) {
    stream >> document;
    if (document.is_array()) {
      for (const json& answer : document) add_answer(answer, topology, *this);
    } else {
      add_answer(document, topology, *this);
    }
  }
} catch (const json::exception& error) {
  throw InputError("it is not as `show demands --json` gives it: " + printable(error.what()));
}

double MeasuredDemands::mean_packet_bytes() const {
  double mbps = 0;
  for (const Demand& demand : demands) mbps += demand.mbps;
  return packets_per_second > 0 ? mbps * 1e6 / 8 / packets_per_second : 0;
}

}  // namespace plantain
