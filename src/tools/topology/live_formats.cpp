#include "tools/topology/live_formats.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "common/input/json.hpp"
#include "tools/topology/json_fields.hpp"
#include "tools/topology/port_order.hpp"

namespace plantain {
namespace {

using nlohmann::json;
using Remarks = std::set<std::string>;

// A link's two ends may have more together than a map can.
std::vector<std::string> labels_in(const JsonFields& fields, const char* key, std::size_t most,
                                   Remarks& remarks) {
  std::vector<std::string> names = fields.labels(key, 2 * most);
  if (names.size() > most) remarks.insert(fmt::format("only a link's first {} {} count", most, key));
  names.resize(std::min(names.size(), most));
  return names;
}

class MapReader {
 public:
  Topology read(const json& document, Notices& notices) {
    const JsonFields fields(document, {"seen_from", "routers", "links"}, &remarks_);
    fields.for_each("routers", [this](const json& item) { add_router(item); });
    fields.for_each("links", [this](const json& item) { add_link(item); });
    notices.insert(notices.end(), remarks_.begin(), remarks_.end());
    if (const std::size_t failed = document.at("links").size() - links_.size(); failed > 0)
      notices.push_back(
          fmt::format("links that had failed or could not be reached are left out: {}", failed));
    const PortOrder order = order_by_port(links_, topology_.routers().size());
    if (!order.fits)
      notices.emplace_back("its port numbers fit no order of links, so some ties may break another way");
    topology_.add_links_in_order(links_, order.links);
    for (const std::size_t link : order.links) live_.links.push_back(states_[link]);
    topology_.set_live(std::move(live_));
    return std::move(topology_);
  }

 private:
  void add_router(const json& item) {
    const JsonFields fields(item, {"id", "name", "mode", "reachable", "drained", "loose_ports"}, &remarks_);
    topology_.add_router({fields.text("name")});
    const bool is_legacy = fields.one_of("mode", {"legacy", "multipath"}) == "legacy";
    live_.modes.push_back(is_legacy ? Mode::kLegacy : Mode::kMultipath);
    live_.drained.push_back(fields.boolean("drained"));
  }

  PortNumber take_port(const JsonFields& fields, const char* key, RouterIndex router) {
    const auto port = static_cast<PortNumber>(fields.whole_number(key, kMaxPortsPerRouter));
    if (!ports_.emplace(router, port).second)
      throw InputError(fmt::format("\"{}\" is {}, which another link has too", key, raw(port)));
    return port;
  }

  void add_link(const json& item) {
    const JsonFields fields(
        item,
        {"a", "a_port", "b", "b_port", "state", "standby", "description", "tags", "risk_groups", "cost",
         "cost_ba", "capacity_mbps", "capacity_ba_mbps", "load_mbps", "load_ba_mbps", "full", "full_ba"},
        &remarks_);
    const std::string state =
        fields.one_of("state", {"up", "drained", "lossy", "suspect", "down", "unknown"});
    const std::map<std::string, Cost> penalties{
        {"up", 0}, {"drained", kDrainedPenalty}, {"lossy", kLossyPenalty}};
    if (!penalties.contains(state)) return;
    TopologyLink link{.a = topology_.router_named(fields.text("a")),
                      .b = topology_.router_named(fields.text("b")),
                      .cost_ab = fields.whole_number("cost", kMaxLinkCost),
                      .cost_ba = fields.whole_number("cost_ba", kMaxLinkCost),
                      .tags = labels_in(fields, "tags", kMaxTagsPerPort, remarks_),
                      .risk_groups = labels_in(fields, "risk_groups", kMaxRiskGroupsPerPort, remarks_)};
    link.port_a = take_port(fields, "a_port", link.a);
    link.port_b = take_port(fields, "b_port", link.b);
    const auto capacity = [&](const char* key) -> std::optional<double> {
      if (fields.is_null(key)) return std::nullopt;
      const double mbps = fields.number(key, kMinCapacityMbps, kMaxCapacityMbps);
      link.capacity_mbps = std::min(link.capacity_mbps.value_or(mbps), mbps);
      return mbps;
    };
    states_.push_back({penalties.at(state), fields.boolean("standby"), capacity("capacity_mbps"),
                       capacity("capacity_ba_mbps")});
    links_.push_back(std::move(link));
  }

  Topology topology_;
  LiveState live_;
  std::vector<TopologyLink> links_;  // These two are in file order.
  std::vector<LiveLink> states_;
  std::set<std::pair<RouterIndex, PortNumber>> ports_;
  Remarks remarks_;
};

void add_answer(const json& answer, const Topology& topology, MeasuredDemands& measured, Remarks& remarks) {
  const JsonFields fields(answer, {"from", "seconds", "demands"}, &remarks);
  const RouterIndex from = topology.router_named(fields.text("from"));
  if (!measured.sources.insert(from).second)
    throw InputError(fmt::format("the demands of {} are given twice", in_quotes(fields.text("from"))));
  const auto add = [&](const json& item) {
    const JsonFields entry(item, {"to", "id", "mbps", "pps", "bytes", "packets"}, &remarks);
    Demand demand{from, topology.router_named(entry.text("to")), entry.number("mbps", 0, kMaxCapacityMbps)};
    if (demand.to == from || demand.mbps == 0) return;
    if (const double pps = entry.has("pps") ? entry.number("pps", 0, kMaxCapacityMbps * 1e6) : 0; pps > 0) {
      demand.packet_bytes = demand.mbps * 1e6 / 8 / pps;
    } else {
      remarks.emplace(
          "a demand without \"pps\" gets the mean packet size of those that have it, or no headers");
    }
    measured.demands.push_back(demand);
  };
  try {
    fields.for_each("demands", add);
  } catch (const InputError& error) {
    throw InputError(fmt::format("from {}: {}", in_quotes(fields.text("from")), error.what()));
  }
}

}  // namespace

bool is_live_map(const json& document) { return document.contains("seen_from"); }

Topology read_live_map(const json& document, Notices& notices) { return MapReader().read(document, notices); }

void MeasuredDemands::read(std::string_view text, const Topology& topology, Notices& notices) {
  Remarks remarks;
  for (std::istringstream stream{std::string(text)}; !(stream >> std::ws).eof();) {
    const json document = parse_next_json(stream);
    if (document.is_array()) {
      for (const json& answer : document) add_answer(answer, topology, *this, remarks);
    } else {
      add_answer(document, topology, *this, remarks);
    }
  }
  notices.insert(notices.end(), remarks.begin(), remarks.end());
}

}  // namespace plantain
