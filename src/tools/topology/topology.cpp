#include "tools/topology/topology.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

bool is_utf8(const std::string& text) {
  using Json = nlohmann::json;
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::ignore) ==
         Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

bool LiveState::has_penalties() const {
  return std::ranges::count(drained, true) > 0 || std::ranges::any_of(links, [](const LiveLink& link) {
           return link.penalty != 0 || link.is_standby;
         });
}

RouterIndex Topology::add_router(TopologyRouter router) {
  if (routers_.size() == kMaxRouters) throw InputError(fmt::format("more than {} routers", kMaxRouters));
  if (router.name.empty() || router.name.size() > kMaxNameBytes) {
    throw InputError(
        fmt::format("the name {} must have 1 to {} bytes", in_quotes(router.name), kMaxNameBytes));
  }
  if (!is_utf8(router.name)) {
    throw InputError(fmt::format("the name {} is not UTF-8; save the file as UTF-8", in_quotes(router.name)));
  }
  if (std::any_of(router.name.begin(), router.name.end(), [](unsigned char c) { return std::iscntrl(c); })) {
    throw InputError(fmt::format("the name {} holds a control character", in_quotes(router.name)));
  }
  if (!by_name_.emplace(router.name, routers_.size()).second) {
    throw InputError(fmt::format("two routers are named {}", in_quotes(router.name)));
  }
  routers_.push_back(std::move(router));
  links_of_.emplace_back();
  return routers_.size() - 1;
}

LinkIndex Topology::add_link(TopologyLink link) {
  if (link.a == link.b) {
    throw InputError(fmt::format("a link joins {} to itself", in_quotes(routers_.at(link.a).name)));
  }
  for (const RouterIndex end : {link.a, link.b}) {
    if (links_of_.at(end).size() == kMaxPortsPerRouter) {
      throw InputError(
          fmt::format("router {} has more than {} links", in_quotes(routers_[end].name), kMaxPortsPerRouter));
    }
  }
  const auto attach = [this](RouterIndex end) {
    links_of_[end].push_back(links_.size());
    return static_cast<PortNumber>(links_of_[end].size());
  };
  link.port_a = attach(link.a);
  link.port_b = attach(link.b);
  for (const std::string& group : link.risk_groups) risk_groups_[group].push_back(links_.size());
  links_.push_back(std::move(link));
  return links_.size() - 1;
}

void Topology::add_links_in_order(std::span<const TopologyLink> links, std::span<const std::size_t> order) {
  for (const std::size_t place : order) {
    add_link(links[place]);
    origins_.push_back({place, links[place].port_a, links[place].port_b});
  }
}

std::optional<double> Topology::live_capacity(const Edge& edge) const {
  if (!live_) return std::nullopt;
  const LiveLink& link = live_->links[link_of(edge)];
  return edge.from == links_[link_of(edge)].a ? link.capacity_ab : link.capacity_ba;
}

void Topology::use_unit_costs() {
  for (TopologyLink& link : links_) link.cost_ab = link.cost_ba = 1;
}

std::optional<LinkIndex> Topology::link_at(RouterIndex router, PortNumber port) const {
  if (router >= routers_.size() || port == PortNumber::kNone || raw(port) > links_of_[router].size()) {
    return std::nullopt;
  }
  return links_of_[router][raw(port) - 1];
}

std::optional<RouterIndex> Topology::find_router(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? std::nullopt : std::optional(found->second);
}

RouterIndex Topology::router_named(std::string_view name) const {
  if (const auto found = find_router(name)) return *found;
  std::vector<std::string_view> names;
  names.reserve(routers_.size());
  for (const TopologyRouter& router : routers_) names.push_back(router.name);
  throw InputError(unknown_name("router", name, names));
}

std::vector<LinkIndex> Topology::links_between(RouterIndex a, RouterIndex b) const {
  std::vector<LinkIndex> between;
  for (const LinkIndex link : links_of_[a]) {
    if (links_[link].other(a) == b) between.push_back(link);
  }
  if (!origins_.empty())
    std::ranges::sort(between, {}, [this](LinkIndex link) { return origins_[link].place_in_file; });
  return between;
}

LinkIndex Topology::link_named(std::string_view a, std::string_view b, std::size_t nth) const {
  const RouterIndex first = router_named(a);
  const std::vector<LinkIndex> between = links_between(first, router_named(b));
  if (between.empty()) throw InputError(fmt::format("no link joins {} and {}", in_quotes(a), in_quotes(b)));
  if (nth >= between.size()) {
    throw InputError(fmt::format("there is no link {} between {} and {}: they are numbered from 0 to {}", nth,
                                 in_quotes(a), in_quotes(b), between.size() - 1));
  }
  return between[nth];
}

std::size_t Topology::ordinal_of(LinkIndex link) const {
  const std::vector<LinkIndex> between = links_between(links_[link].a, links_[link].b);
  return std::find(between.begin(), between.end(), link) - between.begin();
}

const std::vector<LinkIndex>& Topology::risk_group_named(std::string_view name) const {
  if (const auto found = risk_groups_.find(name); found != risk_groups_.end()) return found->second;
  std::vector<std::string_view> names;
  names.reserve(risk_groups_.size());
  for (const auto& [group, links] : risk_groups_) names.push_back(group);
  throw InputError(unknown_name("risk group", name, names));
}

Graph to_graph(const Topology& topology, Mode mode) {
  std::vector<RouterId> ids(topology.routers().size());
  for (RouterIndex router = 0; router < ids.size(); ++router) ids[router] = router_id(router);
  std::vector<Link> wiring;
  StatedLabels labels;
  for (const TopologyLink& link : topology.links()) {
    wiring.push_back({{router_id(link.a), link.port_a}, {router_id(link.b), link.port_b}});
    for (const std::string& name : link.tags) labels.tags.push_back({name, router_id(link.a), {link.port_a}});
    for (const std::string& name : link.risk_groups)
      labels.risk_groups.push_back({name, router_id(link.a), {link.port_a}});
  }
  Graph graph{.shape = std::make_shared<GraphShape>(ids, wiring, labels),
              .modes = std::vector(ids.size(), mode)};
  std::vector<Cost> costs;
  for (const Edge& edge : graph.shape->edges()) {
    const LinkIndex link = topology.links_of(edge.from)[raw(edge.port) - 1];
    costs.push_back(topology.links()[link].routed_cost_from(edge.from));
  }
  graph.costs = EdgeCosts(costs);
  return graph;
}

}  // namespace plantain
