#include "daemon/igp/igp_state.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "common/input/input_error.hpp"
#include "core/igp/largest_costs.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/config/words.hpp"
#include "daemon/status/directory.hpp"
#include "runtime/udp/strand_sources.hpp"

namespace plantain {
namespace {

using nlohmann::json;

constexpr std::size_t kMostLinesLogged = 10;
constexpr std::size_t kMostPrefixesNamed = 100;

std::string summary_of(const IgpState& state) {
  if (!state.map) return {};
  return fmt::format("{} has {} routers, {} of them upgraded; this one has {} tunnels", state.map->area(),
                     state.map->routers().size(), state.map->upgraded().size(),
                     std::ranges::count(state.ports, false, &TunnelPort::is_leaving));
}

std::set<std::string> complaints_of(const IgpState& state) {
  std::set<std::string> all(state.unusable.begin(), state.unusable.end());
  if (state.without_number > 0)
    all.insert(fmt::format("{} tunnels wait for a free port number", state.without_number));
  for (const PortNumber port : state.too_narrow)
    all.insert(
        fmt::format("port {} was full with no spare sources, so the IGP has its traffic for now", raw(port)));
  for (const IpPrefix& prefix : state.moved | std::views::take(kMostPrefixesNamed))
    all.insert(
        fmt::format("{} is left to the IGP, since no circuit of this router leads there", to_string(prefix)));
  if (state.moved.size() > kMostPrefixesNamed)
    all.insert(fmt::format("{} more prefixes are left to the IGP", state.moved.size() - kMostPrefixesNamed));
  return all;
}

json problem_of(const IgpState& state) {
  if (!state.map) return state.problem;
  if (!std::ranges::all_of(state.ports, &TunnelPort::is_leaving)) return {};
  return fmt::format("no tunnel can be made, since {} {}", state.map->area(),
                     state.map->upgraded().size() < 2
                         ? "has under two upgraded routers"
                         : "has no usable way from here to another upgraded router");
}

std::string_view status_of(const TunnelPort& port, std::span<const PortReport> reports) {
  if (port.is_leaving) return "leaving";
  const auto report =
      std::ranges::find(reports, port.number, [](const PortReport& each) { return each.settings.number; });
  return report == reports.end() ? "unanswered" : to_string(report->status);
}

json link_json(const IgpMap& map, const IgpMap::Arc& arc, std::uint32_t largest_cost) {
  const IgpMap::Router& a = map.routers()[arc.from];
  const IgpMap::Router& b = map.routers()[arc.to];
  const IgpMap::Arc& back = map.arcs()[arc.reverse];
  // A map has no overload bit, and no tunnel crosses a link of this cost either.
  const auto cost_of = [&](const IgpMap::Arc& each) {
    return each.is_costed_out || a.is_overloaded || b.is_overloaded ? largest_cost : each.cost;
  };
  json link{{"a", a.name}, {"b", b.name}, {"cost", cost_of(arc)}, {"cost_ba", cost_of(back)}};
  if (!arc.address && !back.address) link["tags"].push_back(kUnnumberedTag);
  return link;
}

}  // namespace

IgpState::IgpState(const RouterConfig& router)
    : config(router.igp.value_or(IgpConfig{})),
      udp_port(router.listen.port),
      problem("the database has not been read yet") {}

std::vector<PortSettings> IgpState::port_settings() const {
  std::vector<PortSettings> all;
  for (const TunnelPort& port : ports) {
    if (auto settings = port.settings(
            {.neighbor_address = {.port = udp_port}, .mtu = config.mtu, .encrypt = config.encrypt}))
      all.push_back(*std::move(settings));
  }
  return all;
}

std::map<PortNumber, std::string> IgpState::interfaces() const {
  std::map<PortNumber, std::string> names;
  for (const TunnelPort& port : ports) {
    if (port.far_end) names[port.number] = port.interface;
  }
  return names;
}

void IgpState::set_sources(StrandSources& sources) const {
  for (std::size_t slot = 0; slot < kPortSlots; ++slot) {
    const auto port = static_cast<PortNumber>(slot);
    sources.set(port, spare.first, with_spare_sources.contains(port) ? spare.count : 0);
  }
}

PrefixSet IgpState::without_moved(PrefixSet prefixes) const {
  if (moved.empty()) return prefixes;
  std::vector<IpPrefix> left;
  std::ranges::set_difference(prefixes.sorted(), moved, std::back_inserter(left));
  return PrefixSet(std::move(left));
}

bool IgpState::has_tunnel_to(const IpAddress& address) const {
  return std::ranges::any_of(
      ports, [&](const TunnelPort& port) { return port.tunnel.ends[1].address.contains(address); });
}

std::vector<std::string> IgpState::stock_routers_on(Address link, const GraphShape& shape) const {
  const EdgeIndex edge = shape.edge_at(link);
  if (edge == kNoEdge) return {};
  std::vector<IgpMap::Node> met;
  if (map && map->upgraded().contains(link.router)) met.push_back(map->upgraded().at(link.router));
  for (std::size_t next = 0; next < met.size(); ++next) {
    for (const IgpMap::ArcIndex index : map->routers()[met[next]].out) {
      const IgpMap::Arc& arc = map->arcs()[index];
      const std::optional<LabelIndex> group = shape.risk_groups().find(arc.link);
      if (group && std::ranges::binary_search(shape.risk_groups().of(edge), *group) &&
          !map->is_upgraded(arc.to) && std::ranges::count(met, arc.to) == 0)
        met.push_back(arc.to);
    }
  }
  std::vector<std::string> names;
  for (const LabelIndex label : shape.stock_routers().of(edge))
    names.push_back(shape.stock_routers().name_of(label));
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    return std::ranges::find_if(met, [&](IgpMap::Node node) { return map->routers()[node].name == name; });
  });
  return names;
}

void log_changes(const IgpState& before, const IgpState& after) {
  if (after.problem != before.problem && !after.map)
    spdlog::warn("igp: {}; until then the IGP carries all traffic", after.problem);
  if (after.map && summary_of(after) != summary_of(before)) spdlog::info("igp: {}", summary_of(after));
  std::vector<std::string> fresh;
  std::ranges::set_difference(complaints_of(after), complaints_of(before), std::back_inserter(fresh));
  for (const std::string& line : std::span(fresh).first(std::min(fresh.size(), kMostLinesLogged)))
    spdlog::warn("igp: {}", line);
  if (fresh.size() > kMostLinesLogged)
    spdlog::warn("igp: `plantain show igp` lists {} more", fresh.size() - kMostLinesLogged);
}

json igp_map_view(const IgpState& state) {
  if (!state.map) throw InputError(state.problem);
  const std::uint32_t largest_cost =
      state.config.protocol == IgpProtocol::kOspf ? kLargestOspfCost : kLargestIsisCost;
  std::vector<IgpArea> areas = *state.areas;
  std::ranges::stable_sort(areas, {}, &IgpArea::kind);
  json all{{"name", state.map->area()}, {"routers", json::array()}, {"links", json::array()}};
  std::set<std::string> named;
  std::multiset<json> in_backbone;
  for (const IgpArea& area : areas) {
    const IgpMap map(area, state.config.markers);
    for (const IgpMap::Router& router : map.routers()) {
      if (named.insert(router.name).second) all["routers"].push_back({{"name", router.name}});
    }
    for (const IgpMap::Arc& arc : map.arcs()) {
      if (arc.from > arc.to) continue;
      json link = link_json(map, arc, largest_cost);
      if (area.kind == AreaKind::kBackbone) {
        in_backbone.insert(link);
      } else if (area.kind == AreaKind::kLevelOne && in_backbone.extract(link)) {
        continue;  // It is in both levels.
      } else {
        link["tags"].push_back(area.name);
      }
      all["links"].push_back(std::move(link));
    }
  }
  return all;
}

json igp_view(const IgpState& state, std::span<const PortReport> reports, const Directory& directory) {
  json tunnels = json::array();
  for (const TunnelPort& port : state.ports) {
    const auto& [near, far] = port.tunnel.ends;
    tunnels.push_back(
        {{"port", raw(port.number)},
         {"neighbor", directory.label(far.router)},
         {"status", status_of(port, reports)},
         {"interface", port.interface},
         {"local_address", to_string(port.address)},
         {"neighbor_address", port.far_end ? to_string(port.far_end->address) : to_string(far.address)},
         {"spare_sources", state.with_spare_sources.contains(port.number) ? state.spare.count : 0},
         {"cost", near.cost},
         {"stock_routers", port.tunnel.stock_routers},
         {"risk_groups", port.tunnel.links}});
  }
  return {{"protocol", kIgpWords[raw(state.config.protocol)]},
          {"problem", problem_of(state)},
          {"area", state.map ? json(state.map->area()) : json()},
          {"routers", state.map ? state.map->routers().size() : 0},
          {"upgraded", state.map ? state.map->upgraded().size() : 0},
          {"tunnels", tunnels},
          {"unusable", complaints_of(state)}};
}

}  // namespace plantain
