#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "common/input/label_list.hpp"
#include "tools/topology/json_fields.hpp"
#include "tools/topology/live_formats.hpp"

namespace plantain {
namespace {

using Json = nlohmann::json;

TopologyRouter read_router(const Json& object) {
  const JsonFields fields(object, {"name", "pop", "x_km", "y_km"});
  TopologyRouter router{.name = fields.text("name"), .pop = fields.has("pop") ? fields.text("pop") : ""};
  if (fields.has("x_km") || fields.has("y_km")) {
    router.position = {fields.number("x_km", -kMaxCoordinateKm, kMaxCoordinateKm),
                       fields.number("y_km", -kMaxCoordinateKm, kMaxCoordinateKm)};
  }
  return router;
}

TopologyLink read_link(const Json& object, const Topology& topology) {
  const JsonFields fields(object,
                          {"a", "b", "cost", "cost_ba", "delay_ms", "capacity_mbps", "tags", "risk_groups"});
  TopologyLink link{.a = topology.router_named(fields.text("a")),
                    .b = topology.router_named(fields.text("b"))};
  link.cost_ab = fields.cost_or("cost", 1);
  link.cost_ba = fields.cost_or("cost_ba", link.cost_ab);
  if (fields.has("delay_ms")) link.delay = from_milliseconds(fields.number("delay_ms", 0, kMaxDelayMs));
  if (fields.has("capacity_mbps"))
    link.capacity_mbps = fields.number("capacity_mbps", kMinCapacityMbps, kMaxCapacityMbps);
  link.tags = fields.labels("tags", kMaxTagsPerPort);
  link.risk_groups = fields.labels("risk_groups", kMaxRiskGroupsPerPort);
  return link;
}

nlohmann::ordered_json describe(const TopologyRouter& router) {
  nlohmann::ordered_json object{{"name", router.name}};
  if (!router.pop.empty()) object["pop"] = router.pop;
  if (router.position) {
    object["x_km"] = router.position->x_km;
    object["y_km"] = router.position->y_km;
  }
  return object;
}

nlohmann::ordered_json describe(const TopologyLink& link, const Topology& topology) {
  nlohmann::ordered_json object{
      {"a", topology.routers()[link.a].name}, {"b", topology.routers()[link.b].name}, {"cost", link.cost_ab}};
  if (link.cost_ba != link.cost_ab) object["cost_ba"] = link.cost_ba;
  if (link.delay > 0ns) object["delay_ms"] = std::chrono::duration<double, std::milli>(link.delay).count();
  if (link.capacity_mbps) object["capacity_mbps"] = *link.capacity_mbps;
  if (!link.tags.empty()) object["tags"] = link.tags;
  if (!link.risk_groups.empty()) object["risk_groups"] = link.risk_groups;
  return object;
}

}  // namespace

Topology parse_json_topology(std::string_view text, Notices& notices) {
  const Json document = parse_json(text);
  if (is_live_map(document)) return read_live_map(document, notices);
  const JsonFields fields(document, {"name", "routers", "links"});
  Topology topology(fields.has("name") ? fields.text("name") : "");
  fields.for_each("routers", [&](const Json& item) { topology.add_router(read_router(item)); });
  fields.for_each(
      "links", [&](const Json& item) { add_link_or_notice(topology, read_link(item, topology), notices); });
  return topology;
}

std::string to_json(const Topology& topology) {
  // One router or link a line, so that the file is easy to edit and to compare.
  std::vector<std::string> routers;
  for (const TopologyRouter& router : topology.routers()) routers.push_back("\n  " + describe(router).dump());
  std::vector<std::string> links;
  for (const TopologyLink& link : topology.links()) links.push_back("\n  " + describe(link, topology).dump());
  return fmt::format("{{\"name\": {},\n \"routers\": [{}],\n \"links\": [{}]}}\n",
                     Json(topology.name()).dump(), fmt::join(routers, ","), fmt::join(links, ","));
}

}  // namespace plantain
