// The answer to `show links`. It names routers and links as a map file does, so that it can be read as one.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "daemon/config/words.hpp"
#include "daemon/history/event.hpp"
#include "daemon/shell/topology_views.hpp"

namespace plantain {
namespace {

using nlohmann::json;

// What one end advertises.
struct End {
  End(const Directory& directory, Address near, Address far) {
    const auto entry = directory.entries().find(near.router);
    const Directory::Entry& router = entry->second;
    is_reachable = router.reachable;
    is_standby = router.standby.contains(near.port);
    const auto found = std::ranges::find(router.content.links, near.port, &AdvertLink::port);
    if (found != router.content.links.end() && found->far_end == far) link = *found;
    const auto price = std::ranges::find(router.prices, near.port, &LinkPrice::port);
    if (price != router.prices.end()) load = *price;
  }

  bool is_reachable = false;
  bool is_standby = false;
  std::optional<AdvertLink> link;
  LinkPrice load;
};

// Flooding rounds a rate by up to 0.1%.
double mbps_of(double bytes_per_second) {
  return std::stod(fmt::format("{:.3g}", bytes_per_second * 8 / 1e6));
}

void add_direction(json& link, std::string_view direction, const End& end, bool is_in_use) {
  const bool has_rate = end.load.rate > 0;
  link[fmt::format("cost{}", direction)] = end.link ? json(end.link->cost) : json();
  link[fmt::format("capacity{}_mbps", direction)] = has_rate ? json(mbps_of(end.load.rate)) : json();
  link[fmt::format("load{}_mbps", direction)] =
      has_rate && is_in_use ? json(mbps_of(end.load.load())) : json();
  link[fmt::format("full{}", direction)] = end.load.is_full && is_in_use;
}

// The graph remembers links that have failed. One that failed before this router started shows only if an end
// still lists it.
std::set<std::pair<Address, Address>> links_in(const GraphShape& shape, const Directory& directory) {
  std::set<std::pair<Address, Address>> links;
  const auto add = [&](Address a, Address b) {
    if (directory.entries().contains(a.router) && directory.entries().contains(b.router))
      links.insert(std::minmax(a, b));
  };
  for (EdgeIndex edge = 0; edge < shape.edges().size(); ++edge)
    add(shape.near_end(edge), shape.far_end(edge));
  for (const auto& [id, entry] : directory.entries()) {
    for (const AdvertLink& link : entry.content.links) {
      if (shape.edge_at({id, link.port}) == kNoEdge && shape.edge_at(link.far_end) == kNoEdge)
        add({id, link.port}, link.far_end);
    }
  }
  return links;
}

}  // namespace

json TopologyViews::links() const {
  const std::map<RouterId, std::string> names = directory_.unique_names();
  json routers = json::array();
  for (const auto& [id, entry] : directory_.entries()) {
    routers.push_back({{"id", raw(id)},
                       {"name", names.at(id)},
                       {"mode", kModeWords.at(raw(entry.content.mode))},
                       {"reachable", entry.reachable},
                       {"drained", entry.content.drained}});
  }
  const GraphShape& shape = *snapshot_.graph.shape;
  json links = json::array();
  for (const auto& [a, b] : links_in(shape, directory_)) {
    const End near(directory_, a, b);
    const End far(directory_, b, a);
    const LinkGrade grade = std::max(grade_of(near.link), grade_of(far.link));
    const bool is_known = near.is_reachable || far.is_reachable;
    const std::string description = directory_.names().description(a, b);
    json& link = links.emplace_back(json{{"a", names.at(a.router)},
                                         {"a_port", raw(a.port)},
                                         {"b", names.at(b.router)},
                                         {"b_port", raw(b.port)},
                                         {"state", is_known ? to_string(grade) : "unknown"},
                                         {"standby", near.is_standby || far.is_standby},
                                         {"description", description.empty() ? json() : json(description)},
                                         {"tags", names_on(shape.edge_at(a), shape.tags())},
                                         {"risk_groups", names_on(shape.edge_at(a), shape.risk_groups())}});
    add_direction(link, "", near, is_known && grade < LinkGrade::kSuspect);
    add_direction(link, "_ba", far, is_known && grade < LinkGrade::kSuspect);
  }
  return {{"seen_from", names.at(self())}, {"routers", std::move(routers)}, {"links", std::move(links)}};
}

}  // namespace plantain
