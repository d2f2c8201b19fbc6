#include "tools/plan/stock_plan.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/parallel.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "core/igp/area_borders.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/tunnel_set.hpp"
#include "core/paths/path_planner.hpp"
#include "tools/topology/meshes.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kFirstLinkAddress = 10U << 24;
constexpr std::size_t kPairsShown = 10;

enum class Outcome : std::uint8_t { kUnjoined, kOnePath, kSpreads };

// Empty for the backbone.
std::string area_name(const TopologyLink& link) {
  const auto tag = std::ranges::find_if(link.tags, [](const std::string& each) {
    return (each.starts_with("area ") && each != "area 0" && each != "area 0.0.0.0") ||
           each.starts_with("Level-1");
  });
  return tag == link.tags.end() ? "" : *tag;
}

// By egress.
std::vector<Outcome> search_from(const Graph& graph, NodeIndex source) {
  const RouteTree tree(graph, source);
  PathPlanner planner(graph, source, {.max_paths = 2}, tree);
  std::vector<Outcome> outcomes(graph.modes.size());
  for (std::size_t egress = 0; egress < outcomes.size(); ++egress) {
    if (egress == source || !is_clean(tree[egress].distance)) continue;
    const PathPlan plan = planner.plan(egress, kFirstEffort, Separation::kThorough);
    const bool spreads = plan.status == PairStatus::kFound &&
                         shared_risks(*graph.shape, plan.paths[0], plan.paths[1]).empty() &&
                         !recrossing(*graph.shape, plan.paths[0]) && !recrossing(*graph.shape, plan.paths[1]);
    outcomes[egress] = spreads ? Outcome::kSpreads : Outcome::kOnePath;
  }
  return outcomes;
}

std::string ports_text(const StockPlan& plan, const Topology& topology) {
  if (plan.tunnels == 0) return "They need no tunnel.\n";
  const auto [busiest, most] =
      *std::ranges::max_element(plan.ports, {}, [](const auto& each) { return each.second; });
  return fmt::format("They need {} tunnels: {:.1f} ports a router, and {} at {}{}.\n", plan.tunnels,
                     2.0 * static_cast<double>(plan.tunnels) / static_cast<double>(plan.ports.size()), most,
                     printable(topology.routers()[busiest].name),
                     most > kMaxPortsPerRouter ? fmt::format(", which has only {}", kMaxPortsPerRouter) : "");
}

}  // namespace

IgpArea area_of(const Topology& topology, std::span<const Mode> modes, LinkSubnets subnets,
                std::uint32_t largest_cost, const std::string& name) {
  IgpArea area{.name = name, .kind = name.empty() ? AreaKind::kBackbone : AreaKind::kOuter};
  for (RouterIndex router = 0; router < modes.size(); ++router) {
    area.routers.push_back({fmt::format("{:05}", router), topology.routers()[router].name});
    IgpRouter& added = area.routers.back();
    const auto links = topology.links_of(router);
    const auto is_inside = [&](LinkIndex link) { return area_name(topology.links()[link]) == name; };
    added.is_border =
        !name.empty() && std::ranges::any_of(links, is_inside) && !std::ranges::all_of(links, is_inside);
    if (modes[router] == Mode::kMultipath)
      (added.is_border ? added.own_elsewhere : added.prefixes)
          .push_back({marker_of(router_id(router), kPlannedMarkers)});
  }
  std::uint32_t next_address = kFirstLinkAddress;
  for (const TopologyLink& link : topology.links()) {
    const IpPrefix subnet{ipv4_address(next_address), kHostLength - 1};
    const bool is_numbered = std::ranges::count(link.tags, kUnnumberedTag) == 0;
    for (const RouterIndex end : {link.a, link.b}) {
      const IpPrefix address{ipv4_address(next_address++), kHostLength};
      if (area_name(link) != name) continue;
      const std::uint32_t cost = std::min(link.cost_from(end), largest_cost);
      area.routers[end].links.push_back({.to = area.routers[link.other(end)].id,
                                         .cost = cost,
                                         .address = is_numbered ? std::optional(address) : std::nullopt,
                                         .is_costed_out = cost == largest_cost});
      if (is_numbered && (modes[end] == Mode::kLegacy || subnets == LinkSubnets::kAdvertised))
        area.routers[end].prefixes.push_back({subnet, cost});
    }
  }
  mark_borders(area, RouterId::kNone, kPlannedMarkers);
  return area;
}

StockPlan plan_among_stock_routers(const Topology& topology, RolloutQuestion question, LinkSubnets subnets,
                                   std::uint32_t largest_cost) {
  question.wants_capacity = false;
  question.order_by = OrderBy::kNothing;
  const Census legacy = plan_rollout(topology, question).census;

  const IgpMap map(area_of(topology, question.modes, subnets, largest_cost), kPlannedMarkers);
  std::set<std::string> areas;
  for (const TopologyLink& link : topology.links()) areas.insert(area_name(link));
  std::vector<Tunnel> tunnels;
  for (const std::string& name : areas)
    std::ranges::move(
        choose_tunnels({area_of(topology, question.modes, subnets, largest_cost, name), kPlannedMarkers}),
        std::back_inserter(tunnels));
  StockPlan plan{
      .tunnels = tunnels.size(), .pairs = legacy.upgraded(), .spreading_with_legacy = legacy.spreading};
  for (const auto& [id, node] : map.upgraded()) plan.ports[router_index(id)] = 0;
  for (const Tunnel& tunnel : tunnels) {
    for (const TunnelEnd& end : tunnel.ends) ++plan.ports[router_index(end.router)];
  }

  const Graph graph = graph_of(map, tunnels);
  std::vector<std::vector<Outcome>> outcomes(graph.modes.size());
  in_parallel(usable_cores(), outcomes.size(),
              [&](unsigned, std::size_t source) { outcomes[source] = search_from(graph, source); });
  const TrafficMatrix traffic(question.modes.size(), question.demands, question.weights);
  const std::vector<RouterIndex> mesh = label_meshes(topology);
  for (std::size_t source = 0; source < outcomes.size(); ++source) {
    for (std::size_t egress = 0; egress < outcomes.size(); ++egress) {
      if (egress == source) continue;
      const StockPlan::Pair pair{router_index(graph.shape->id_of(source)),
                                 router_index(graph.shape->id_of(egress))};
      const PairTally one{1, traffic.share(pair.from, pair.to)};
      const Outcome outcome = outcomes[source][egress];
      if (outcome == Outcome::kSpreads) plan.spreading += one;
      if (outcome == Outcome::kUnjoined) plan.unjoined += one;
      if (outcome != Outcome::kSpreads && mesh[pair.from] == mesh[pair.to]) plan.stuck.push_back(pair);
    }
  }
  return plan;
}

std::string to_text(const StockPlan& plan, const Topology& topology) {
  std::string text = fmt::format("{} of {} routers are upgraded, and the others are stock routers.\n{}",
                                 plan.ports.size(), topology.routers().size(), ports_text(plan, topology));
  if (plan.pairs.pairs == 0) return text;
  TextTable table({"Upgraded pairs", "Count", "Share", "Of all traffic"});
  for (const auto& [label, tally] : {std::pair{"can spread", plan.spreading},
                                     {"could, if the others were plantaind", plan.spreading_with_legacy},
                                     {"are left to the IGP", plan.unjoined}}) {
    table.add_row({label, std::to_string(tally.pairs),
                   fmt::format("{:.2f}%", 100 * static_cast<double>(tally.pairs) /
                                              static_cast<double>(plan.pairs.pairs)),
                   fmt::format("{:.2f}%", 100 * tally.traffic)});
  }
  text += "\n" + table.to_string();
  if (plan.stuck.empty()) return text;
  TextTable stuck({"From", "To"});
  for (const auto& [from, to] : std::span(plan.stuck).first(std::min(plan.stuck.size(), kPairsShown)))
    stuck.add_row({topology.routers()[from].name, topology.routers()[to].name});
  return text +
         fmt::format(
             "\n{} pairs have two disjoint paths that stock routers would not carry; --json lists all:\n{}",
             plan.stuck.size(), stuck.to_string());
}

std::string to_json(const StockPlan& plan, const Topology& topology) {
  using nlohmann::json;
  const auto tally = [](const PairTally& each) {
    return json{{"pairs", each.pairs}, {"traffic", each.traffic}};
  };
  json ports = json::object();
  for (const auto& [router, count] : plan.ports) ports[topology.routers()[router].name] = count;
  json stuck = json::array();
  for (const auto& [from, to] : plan.stuck)
    stuck.push_back({{"from", topology.routers()[from].name}, {"to", topology.routers()[to].name}});
  const json all = {{"routers", topology.routers().size()},
                    {"upgraded", plan.ports.size()},
                    {"tunnels", plan.tunnels},
                    {"ports", ports},
                    {"upgraded_pairs", tally(plan.pairs)},
                    {"spreading", tally(plan.spreading)},
                    {"spreading_with_legacy", tally(plan.spreading_with_legacy)},
                    {"unjoined", tally(plan.unjoined)},
                    {"stuck", stuck}};
  return all.dump(2, ' ', false, json::error_handler_t::replace) + "\n";
}

}  // namespace plantain
