// The answer to `show links`. It names routers and links as a map file does, so that it can be read as one.
#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "daemon/api/topology_views.hpp"
#include "daemon/config/words.hpp"
#include "daemon/history/event.hpp"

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

double mbps_of(double bytes_per_second, int digits) {
  return std::stod(fmt::format("{:.{}g}", bytes_per_second * 8 / 1e6, digits));
}

// The roundest figure that floods as this rate does. Four digits no longer tell neighbours apart, and the
// rates of telephone circuits, such as 2.048, are multiples of 8 kbit/s.
double capacity_of(float rate) {
  const auto floods_alike = [&](double mbps) {
    const LinkPrice stated{.rate = static_cast<float>(mbps * 1e6 / 8)};
    return decode_load_report(encode_load_report({stated})).at(0).rate == rate;
  };
  for (int digits = 1;; ++digits) {
    if (const double circuit = mbps_of(std::round(rate / 1e3) * 1e3, 4); digits == 4 && floods_alike(circuit))
      return circuit;
    if (const double mbps = mbps_of(rate, digits); floods_alike(mbps)) return mbps;
  }
}

void add_direction(json& link, std::string_view direction, const End& end, bool is_in_use) {
  const bool has_rate = end.load.rate > 0;
  link[fmt::format("cost{}", direction)] = end.link ? json(end.link->cost) : json();
  link[fmt::format("capacity{}_mbps", direction)] = has_rate ? json(capacity_of(end.load.rate)) : json();
  link[fmt::format("load{}_mbps", direction)] =
      has_rate && is_in_use ? json(mbps_of(end.load.load(), 3)) : json();
  link[fmt::format("full{}", direction)] = end.load.is_full && is_in_use;
}

class AllLinks {
 public:
  AllLinks(const GraphShape& shape, const Directory& directory) : routers_(directory.entries()) {
    // A port has one link, so the best evidence goes first.
    for (const bool is_current : {true, false}) {
      for (const auto& [id, entry] : routers_) {
        if (entry.reachable != is_current) continue;
        for (const AdvertLink& link : entry.content.links) add({id, link.port}, link.far_end);
      }
      for (const auto& [id, entry] : routers_) {
        if (entry.reachable != is_current) continue;
        for (const DownLink& link : entry.down_links) add({id, link.port}, link.far_end);
      }
    }
    // The graph remembers links whose ends have since restarted or stopped.
    for (EdgeIndex edge = 0; edge < shape.edges().size(); ++edge) {
      const Address near = shape.near_end(edge);
      const Address far = shape.far_end(edge);
      if (may_still_lead(near, far) && may_still_lead(far, near)) add(near, far);
    }
  }

  const std::set<std::pair<Address, Address>>& links() const { return links_; }

  // Those that are down, and lead to no router that is known.
  json loose_ports(RouterId router) const {
    json ports = json::array();
    for (const DownLink& link : routers_.at(router).down_links) {
      if (!ends_.contains({router, link.port})) ports.push_back(raw(link.port));
    }
    return ports;
  }

 private:
  void add(Address a, Address b) {
    if (a.router == b.router || !routers_.contains(a.router) || !routers_.contains(b.router)) return;
    if (ends_.contains(a) || ends_.contains(b)) return;
    links_.insert(std::minmax(a, b));
    ends_.insert({a, b});
  }

  bool may_still_lead(Address near, Address far) const {
    const auto found = routers_.find(near.router);
    if (found == routers_.end()) return false;
    const Directory::Entry& router = found->second;
    return !router.reachable ||
           std::ranges::count(router.down_links, DownLink{near.port, {.port = far.port}}) > 0;
  }

  const std::map<RouterId, Directory::Entry>& routers_;
  std::set<std::pair<Address, Address>> links_;
  std::set<Address> ends_;
};

}  // namespace

json TopologyViews::links() const {
  const std::map<RouterId, std::string> names = directory_.unique_names();
  const GraphShape& shape = *snapshot_.graph.shape;
  const AllLinks all(shape, directory_);
  json routers = json::array();
  for (const auto& [id, entry] : directory_.entries()) {
    routers.push_back({{"id", raw(id)},
                       {"name", names.at(id)},
                       {"mode", kModeWords.at(raw(entry.content.mode))},
                       {"reachable", entry.reachable},
                       {"drained", entry.content.drained},
                       {"loose_ports", all.loose_ports(id)}});
  }
  json links = json::array();
  for (const auto& [a, b] : all.links()) {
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
