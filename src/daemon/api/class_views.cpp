// The parts of TopologyViews that are about classes.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/api/topology_views.hpp"
#include "daemon/status/class_status.hpp"

namespace plantain {
namespace {

using nlohmann::json;

json settings_of(const ClassSettings& settings) {
  return {{"dscp", settings.dscps},
          {"paths", kPathChoiceWords.at(raw(settings.paths))},
          {"avoid", settings.avoid}};
}

json verdict_of(ClassStatus status) {
  return {{"status", kClassStatusWords.at(raw(status))}, {"reason", explain(status)}};
}

}  // namespace

json TopologyViews::classes() const {
  json result = json::array();
  for (const ClassSettings& settings : snapshot_.classes) result.push_back(class_entry(settings));
  return result;
}

json TopologyViews::class_entry(const ClassSettings& settings) const {
  json entry = settings_of(settings);
  json& unknown = entry["unknown_tags"] = json::array();
  for (const std::string& tag : settings.avoid) {
    if (!snapshot_.graph.shape->tags().find(tag)) unknown.push_back(tag);
  }
  json& unmet = entry["not_honoured"] = json::array();
  const ClassEgresses egresses = egresses_by_status(settings, *snapshot_.table);
  for (std::size_t status = 0; status < egresses.size(); ++status) {
    entry["destinations"][kClassStatusWords[status]] = egresses[status].size();
    if (!is_unmet(ClassStatus(status))) continue;
    for (const RouterId id : egresses[status])
      unmet.emplace_back(verdict_of(ClassStatus(status)))["destination"] = directory_.label(id);
  }
  return entry;
}

void TopologyViews::add_class_flow(const RoutedClass& routed, const Flow& flow, TrailView trail,
                                   RouterId egress, json& answer) const {
  const PathTable& table = *snapshot_.table->paths;
  const auto [ordinary, own, gives_way] = path_for(routed, flow_hash(flow), trail, self(), egress, table);
  if (ordinary) answer["path"] = explicit_path(table.paths(egress).at(*ordinary));
  if (own != nullptr) {
    answer["path"] = {{"hops", hops(own->hops)},
                      {"cost", own->cost},
                      {"path_id", fmt::format("{:02x}", fmt::join(own->id, ""))}};
  }
  if (routed.settings.paths != PathChoice::kSpread && routed.room.empty()) answer.erase("depends_on");
  const ClassRoute* route = routed.route_to(egress);
  if (route == nullptr) return;
  answer["class"] = settings_of(routed.settings);
  answer["class"].update(verdict_of(route->status));
  if (gives_way) {
    answer["class"].update(
        {{"status", "no_room"}, {"reason", "its best path is too full for all of the class"}});
    return;
  }
  if (trail.hops() == 0 || ordinary || route->paths.empty() || own == route->paths.data()) return;
  answer["class"].update(
      {{"status", "too_late"}, {"reason", "its best path leads back to a router that the flow has passed"}});
}

}  // namespace plantain
