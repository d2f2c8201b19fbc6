#include "daemon/api/topology_views.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <nlohmann/json.hpp>

#include "common/base/pages.hpp"
#include "common/input/input_error.hpp"
#include "core/forward/edge_policy.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/forward/stamping.hpp"
#include "core/paths/shared_risk.hpp"
#include "daemon/admin/refusal.hpp"
#include "daemon/admin/router_label.hpp"
#include "daemon/config/words.hpp"
#include "daemon/history/event.hpp"
#include "daemon/igp/igp_state.hpp"
#include "runtime/fib/gateways.hpp"

namespace plantain {
namespace {

using nlohmann::json;

std::string_view word_for(LinkGrade grade) { return grade == LinkGrade::kUp ? "clean" : to_string(grade); }

std::string_view explain(PairStatus status) {
  switch (status) {
    case PairStatus::kFound:
      return "two of the paths share no link";
    case PairStatus::kNoDisjointPaths:
      return "the network has no two link-disjoint paths to it over healthy, undrained links";
    case PairStatus::kImpossible:
      return "there are two link-disjoint paths, but legacy routers would not carry them both; "
             "`plantain plan` names the upgrade that cures this";
    case PairStatus::kUndecided:
      return "the search for two link-disjoint paths has not finished";
    case PairStatus::kLegacyEgress:
      return "it is a legacy router, so packets take the default route unless that is nearly full";
  }
  return {};
}

// What goes into Flow::tunnel, which a request cannot give.
const char* unseen_in(const Flow& flow) {
  const bool has_label =
      flow.source.family == IpFamily::kV6 && !has_ports(flow.protocol) && flow.protocol != IPPROTO_ICMPV6;
  if (flow.protocol == IPPROTO_ESP) return has_label ? "SPI and flow label" : "SPI";
  if (flow.protocol == IPPROTO_GRE) return has_label ? "GRE key and flow label" : "GRE key";
  return has_label ? "flow label" : nullptr;
}

}  // namespace

TopologyViews::TopologyViews(TopologySnapshot snapshot, std::size_t max_prefixes)
    : snapshot_(std::move(snapshot)), directory_(snapshot_), max_prefixes_(max_prefixes) {}

RouterId TopologyViews::resolve(std::string_view text) const {
  try {
    return directory_.resolve(text);
  } catch (const InputError&) {
    const std::optional<IpAddress> address = IpAddress::parse(text);
    if (!address) throw;
    return egress_for(*address);
  }
}

RouterId TopologyViews::egress_for(const IpAddress& address) const {
  const ForwardingTable& table = *snapshot_.table;
  RouterId named = RouterId::kNone;
  if (table.edge && table.edge->is_border()) {
    const std::optional<HostsChoice> choice = hosts_choice_for(address);
    if (!choice) throw InputError("the host has no route to " + to_string(address));
    if (!choice->enters_device) return self();
    named = choice->named;
  }
  const RouterId egress = table.prefixes->egress_for(address, table.routes_to_owners(), named);
  if (egress != RouterId::kNone) return egress;
  const std::string refusal = "no reachable router owns " + to_string(address);
  const RouterId owner = snapshot_.table->prefixes->owner_of(address);
  if (!directory_.entries().contains(owner)) throw InputError(refusal);
  throw NoRoute(fmt::format("{}: no route leads to {}", refusal, router_name(directory_.label(owner))));
}

json TopologyViews::names_on(EdgeIndex edge, const EdgeLabels& labels) {
  json names = json::array();
  if (edge == kNoEdge) return names;
  for (const LabelIndex label : labels.of(edge)) names.push_back(labels.name_of(label));
  return names;
}

json TopologyViews::advertised(RouterId id) const {
  const Directory::Entry& entry = directory_.entries().at(id);
  json links = json::array();
  const GraphShape& shape = *snapshot_.graph.shape;
  for (const AdvertLink& link : entry.content.links) {
    const EdgeIndex edge = shape.edge_at({id, link.port});
    links.push_back({{"port", raw(link.port)},
                     {"neighbor", directory_.label(link.far_end.router)},
                     {"neighbor_port", raw(link.far_end.port)},
                     {"cost", link.cost},
                     {"tags", names_on(edge, shape.tags())},
                     {"risk_groups", names_on(edge, shape.risk_groups())},
                     {"condition", word_for(grade_of(link))}});
    if (const auto told = std::ranges::find(entry.delays, link.port, &LinkDelay::port);
        told != entry.delays.end())
      links.back()["round_trip_ms"] = told->units * kDelayUnit / 1.0ms;
  }
  json result = {{"router", directory_.label(id)},
                 {"mode", kModeWords.at(raw(entry.content.mode))},
                 {"drained", entry.content.drained},
                 {"prefixes_drained", snapshot_.table->prefixes->owners().standing_of(id).groups.last_resort},
                 {"sequence", raw(entry.sequence)},
                 {"release", entry.is_of_0_10 ? json("0.10.0") : json()},
                 {"settings_digest", nullptr},
                 {"links", links}};
  if (entry.profile) {
    result["release"] = fmt::to_string(fmt::join(entry.profile->release, "."));
    result["settings_digest"] = fmt::format("{:08x}", entry.profile->settings_digest);
  }
  add_prefixes(id, result);
  return result;
}

json TopologyViews::route(RouterId id) const {
  json result = {{"destination", directory_.label(id)},
                 {"default_route", default_route(id)},
                 {"mtu_bytes", snapshot_.table->largest_packet_to(id)}};
  add_prefixes(id, result);
  return result;
}

void TopologyViews::add_prefixes(RouterId id, json& entry) const {
  const std::span<const IpPrefix> all = directory_.entries().at(id).content.prefixes;
  // Freeing JSON takes memory too, so an allocation that fails half way would end the process.
  constexpr std::size_t kFewPrefixes = 1000;
  constexpr std::size_t kBytesToListOne = 200;
  const std::size_t count = std::min(all.size(), max_prefixes_);
  if (count > kFewPrefixes && !has_memory_to_spare(count * kBytesToListOne))
    throw std::runtime_error("the router has too little memory to list so many prefixes");
  json& listed = entry["prefixes"] = json::array();
  for (const IpPrefix& prefix : all.first(count)) listed.push_back(to_string(prefix));
  entry["prefix_count"] = directory_.entries().at(id).prefix_count;
}

json TopologyViews::default_route(RouterId id) const {
  const GraphShape& shape = *snapshot_.graph.shape;
  const std::optional<NodeIndex> node = shape.node_of(id);
  if (!node || snapshot_.tree[*node].distance == kUnusable) return nullptr;
  std::vector<PathHop> route;
  for (const EdgeIndex index : snapshot_.tree.route_to(shape, *node)) {
    const Edge& edge = shape.edges()[index];
    route.push_back({shape.id_of(edge.from), edge.port, snapshot_.graph.modes[edge.from]});
  }
  const Cost distance = snapshot_.tree[*node].distance;
  const auto self = directory_.entries().find(snapshot_.table->self);
  const bool is_drained =
      !route.empty() && self != directory_.entries().end() && self->second.content.drained;
  return {{"hops", hops(route)},
          {"cost", without_penalty(distance)},
          {"last_resort", is_drained || !is_clean(distance)}};
}

json TopologyViews::hops(std::span<const PathHop> hops) const {
  json result = json::array();
  for (const PathHop& hop : hops) {
    result.push_back({{"router", directory_.label(hop.router)},
                      {"port", raw(hop.port)},
                      {"legacy", hop.mode == Mode::kLegacy}});
    if (snapshot_.igp)
      result.back()["stock_routers"] =
          snapshot_.igp->stock_routers_on({hop.router, hop.port}, *snapshot_.graph.shape);
  }
  return result;
}

json TopologyViews::priced_links(std::span<const PathHop> hops) const {
  json links = json::array();
  for (const PathHop& hop : hops) {
    const auto entry = directory_.entries().find(hop.router);
    if (entry == directory_.entries().end()) continue;
    for (const LinkPrice& link : entry->second.prices) {
      if (link.port != hop.port || link.steps == 0) continue;
      links.push_back({{"router", directory_.label(hop.router)},
                       {"port", raw(link.port)},
                       {"price", link.price()},
                       {"offered", link.fullness_percent / 100.0}});
    }
  }
  return links;
}

json TopologyViews::explicit_path(const PathInfo& path) const {
  return {{"hops", hops(path.hops)},
          {"cost", path.cost},
          {"share", path.share},
          {"planned_share", path.planned_share},
          {"transit_share", path.transit_share},
          {"price", path.price},
          {"priced_links", priced_links(path.hops)},
          {"disjoint", path.in_pair},
          {"path_id", fmt::format("{:02x}", fmt::join(path.id, ""))}};
}

std::pair<std::string_view, std::string_view> TopologyViews::pair_status(RouterId id) const {
  if (id == self()) return {"local", "it is this router"};
  if (default_route(id).is_null()) return {"unreachable", "no route leads to it"};
  if (!snapshot_.table->paths)
    return {"legacy_ingress", "this is a legacy router, so packets take the default route"};
  const PairStatus status = snapshot_.table->paths->status(id);
  return {name_of(status), explain(status)};
}

json TopologyViews::paths(RouterId id) const {
  json paths = json::array();
  std::vector<std::string> shared;
  if (snapshot_.table->paths) {
    shared = risks_shared_by_pair(*snapshot_.table->paths, *snapshot_.graph.shape, id);
    for (const PathInfo& path : snapshot_.table->paths->paths(id)) paths.push_back(explicit_path(path));
  }
  const auto [status, reason] = pair_status(id);
  return {{"destination", directory_.label(id)},
          {"status", status},
          {"reason", reason},
          {"paths", paths},
          {"shared_risk_groups", shared},
          {"default_route", default_route(id)}};
}

Bytes TopologyViews::trail_from(RouterId ingress, RouterId egress) const {
  Bytes trail;
  if (ingress == self()) return trail;
  const GraphShape& shape = *snapshot_.graph.shape;
  const std::optional<NodeIndex> from = shape.node_of(ingress);
  const std::optional<NodeIndex> to = shape.node_of(egress);
  if (from && to) {
    for (const EdgeIndex edge : RouteTree(snapshot_.graph, *from).route_to(shape, *to)) {
      trail.resize(trail.size() + kTrailHopSize);
      store_trail_hop(&trail[trail.size() - kTrailHopSize], shape.near_end(edge));
      if (shape.far_end(edge).router == self()) return trail;
    }
  }
  throw NoRoute(fmt::format("the default route from {} to {} does not pass this router",
                            router_name(directory_.label(ingress)), router_name(directory_.label(egress))));
}

json TopologyViews::flow(const Flow& flow, RouterId ingress, std::uint8_t dscp) const {
  json result = routed_flow(flow, ingress, dscp);
  json& path = result.at("path");
  if (path.is_null()) return result;
  take_members(flow_hash(flow), path);
  const auto is_shared = [](const json& hop) { return hop.contains("bundle"); };
  if (const char* unseen = unseen_in(flow);
      unseen != nullptr && std::ranges::any_of(path.at("hops"), is_shared))
    result["depends_on"] = unseen;
  return result;
}

json TopologyViews::routed_flow(const Flow& flow, RouterId ingress, std::uint8_t dscp) const {
  const ForwardingTable& table = *snapshot_.table;
  const RouterId egress = egress_for(flow.destination);
  const Bytes trail_bytes = trail_from(ingress, egress);
  const TrailView trail(trail_bytes.data(), trail_bytes.size() / kTrailHopSize);
  const bool routable = is_routable(flow.source) && is_routable(flow.destination);
  json result = {{"destination", directory_.label(egress)},
                 {"routable", routable},
                 {"admitted", routable && (ingress != self() || admits_source(table, flow.source))},
                 {"path", default_route(egress)}};
  if (!table.paths || trail.hops() > StampPlace::kLastHop) return result;
  if (const char* unseen = unseen_in(flow); unseen != nullptr && table.paths->paths(egress).size() > 1)
    result["depends_on"] = unseen;
  if (const RoutedClass* routed = routed_class(*table.paths, dscp)) {
    add_class_flow(*routed, flow, trail, egress, result);
  } else if (const auto chosen = path_for(flow_hash(flow), trail, self(), egress, *table.paths);
             chosen && !table.paths->group(egress)->stays_unstamped(*chosen, trail.hops() != 0)) {
    result["path"] = explicit_path(table.paths->paths(egress).at(*chosen));
  }
  return result;
}

}  // namespace plantain
