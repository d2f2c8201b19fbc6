#include "tools/cli/show_tables.hpp"

#include <fmt/format.h>

#include "common/input/text_table.hpp"

namespace plantain {
namespace {

std::string prefix_lines(const Json& prefixes) {
  std::string text = prefixes.empty() ? "" : "\nPREFIXES\n";
  for (const Json& prefix : prefixes) text += cell(prefix) + '\n';
  return text;
}

std::string few_prefixes(const Json& entry) {
  const auto count = entry.at("prefix_count").get<std::size_t>();
  std::vector<std::string> words;
  words.reserve(std::min(kPrefixesInATable, count));
  for (std::size_t i = 0; i < std::min(kPrefixesInATable, count); ++i)
    words.push_back(cell(entry.at("prefixes").at(i)));
  if (count > words.size()) words.push_back(fmt::format("and {} more", count - words.size()));
  return words.empty() ? "-" : fmt::to_string(fmt::join(words, " "));
}

std::string route_line(const Json& route, const Json& destination) {
  if (route.is_null()) return "default route: none\n";
  return fmt::format(
      "default route: {} (cost {}{})\n", hop_list(route.at("hops"), router_name(destination)),
      cell(route.at("cost")),
      route.at("last_resort").get<bool>() ? ", over a standby, drained or unhealthy link" : "");
}

// Empty unless some link on the paths is nearly full.
std::string price_lines(const Json& paths) {
  TextTable table({"PATH", "PLANNED (%)", "NOW (%)", "OF TRANSIT (%)", "PRICE",
                   "NEARLY FULL (router:port, offered when priced)"});
  bool has_price = false;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const Json& path = paths[i];
    const auto share = [&](const char* key) { return fmt::format("{:.1f}", 100 * path.value(key, 0.0)); };
    std::vector<std::string> links;
    for (const Json& link : path.value("priced_links", Json::array())) {
      links.push_back(fmt::format("{}:{} {:.0f}%", router_name(link.at("router")), cell(link.at("port")),
                                  100 * link.at("offered").get<double>()));
    }
    has_price |= !links.empty();
    table.add_row({cell(i + 1), share("planned_share"), share("share"), share("transit_share"),
                   fmt::format("{:.2f}", path.value("price", 0.0)),
                   links.empty() ? "-" : fmt::to_string(fmt::join(links, ", "))});
  }
  return has_price
             ? "shares follow load: each unit of price divides a path's weight by 2.7\n" + table.to_string()
             : "";
}

// Empty if there are none, or the router is of a release that has none.
std::string names_in(const Json& entry, const char* key) {
  std::vector<std::string> names;
  for (const Json& name : entry.value(key, Json::array())) names.push_back(cell(name));
  return fmt::to_string(fmt::join(names, ", "));
}

// A line for each entry that has any.
std::string port_notes(const Json& ports, std::initializer_list<const char*> keys) {
  std::string text;
  for (const Json& port : ports) {
    for (const char* key : keys) {
      if (const std::string names = names_in(port, key); !names.empty())
        text += fmt::format("port {} {}: {}\n", cell(port.at("port")), key, names);
    }
  }
  return text;
}

std::string next_router(const Json& route) {
  const Json& hops = route.at("default_route").at("hops");
  return router_name(hops.size() > 1 ? hops[1].at("router") : route.at("destination"));
}

}  // namespace

std::string status_table(const Json& status) {
  const auto field = [&](const char* key) { return cell(status.at(key)); };
  TextTable table;
  table.add_row({"router", fmt::format("{} (id {})", field("name"), field("id"))});
  table.add_row({"mode", field("mode")});
  table.add_row({"process", fmt::format("plantaind {}, pid {}, up {} s", field("version"), field("pid"),
                                        field("uptime_s"))});
  table.add_row({"links up", fmt::format("{} of {}", field("links_up"), field("ports"))});
  table.add_row({"routers reachable", fmt::format("{} of {}", field("reachable_routers"), field("routers"))});
  for (const auto& [result, count] : status.at("disjoint_pairs").items()) {
    if (count != 0) table.add_row({"disjoint pair", fmt::format("{}: {}", result, cell(count))});
  }
  table.add_row({"database digest", field("database_digest")});
  table.add_row({"converged", field("idle")});
  table.add_row({"drained", field("drained")});
  if (const Json left = status.value("confirm_within_s", Json()); !left.is_null())
    table.add_row({"reload", fmt::format("undone in {} s, unless confirmed", cell(left))});
  if (status.value("prefixes_withheld", false)) table.add_row({"prefixes", "withheld"});
  if (status.value("prefixes_drained", false)) table.add_row({"prefixes", "drained"});
  if (const Json found = status.value("install_table", Json()); !found.is_null())
    table.add_row({"install_table",
                   fmt::format("{}, with {} routes", cell(found.at("table")), cell(found.at("routes")))});
  if (status.value("routes_refused", 0) != 0)
    table.add_row(
        {"ALARM", fmt::format("the kernel refuses {} routes; the log says why", field("routes_refused"))});
  if (status.value("routes_left_out", false))
    table.add_row({"ALARM", "the kernel's table has more prefixes than can be advertised"});
  if (const Json older = status.value("old_routers", Json::array()); !older.empty())
    table.add_row({"ALARM", "upgrade or retire these routers, which are older than 0.10.0: " + older.dump()});
  if (status.at("duplicate_id").get<bool>()) table.add_row({"ALARM", "another router uses this router's id"});
  return table.to_string();
}

std::string percent(const Json& share) {
  return share.is_null() ? cell(share) : fmt::format("{:.1f}%", share.get<double>() * 100);
}

std::string neighbors_table(const Json& ports) {
  TextTable table({"PORT", "NEIGHBOR", "ADDRESS", "ITS PORT", "STATUS", "ITS STATUS", "FOR (s)", "COST",
                   "RTT (ms)", "LOSS", "REPAIRS", "QUEUE (ms)", "FULL", "PACKETS IN", "PACKETS OUT"});
  for (const Json& port : ports) {
    // During an upgrade, the router may be of a release that lacks some.
    const auto member = [&](const char* key) {
      return port.value(Json::json_pointer(std::string("/") + key), Json());
    };
    const auto field = [&](const char* key) { return cell(member(key)); };
    std::string status = field("status");
    if (field("cause") != "none") status += fmt::format(" ({})", field("cause"));
    if (port.at("neighbor").is_null()) status += " (no answer yet)";
    if (port.at("drained").get<bool>()) status += ", drained";
    if (member("encrypted") == true) status += ", encrypted";
    if (!member("standby").is_null()) status += fmt::format(", standby ({})", field("standby"));
    table.add_row({field("port"), router_name(port.at("neighbor")), field("address"), field("neighbor_port"),
                   status, field("neighbor_status"), field("since_s"), field("cost"), field("round_trip_ms"),
                   percent(member("loss")), field("link/repairs"), field("queue_ms"),
                   percent(member("fullness")), cell(port.at("counters").at("packets_in")),
                   cell(port.at("counters").at("packets_out"))});
  }
  return table.to_string() + port_notes(ports, {"description"});
}

std::string exits_table(const Json& exits) {
  TextTable table({"NEXT HOP", "ROUTER", "STATE", "COST"});
  for (const Json& exit : exits) {
    table.add_row({cell(exit.at("next_hop")), router_name(exit.at("router")), cell(exit.at("state")),
                   cell(exit.at("cost"))});
  }
  return table.to_string();
}

std::string counters_table(const Json& groups, bool with_zeros) {
  TextTable table({"GROUP", "COUNTER", "VALUE"});
  for (const auto& [group, counters] : groups.items()) {
    for (const auto& [name, value] : counters.items()) {
      if (with_zeros || value != 0) table.add_row({group, name, cell(value)});
    }
  }
  return table.to_string();
}

std::string later_stamp_line(const Json& route) {
  if (route.is_null() || route.at("hops").empty()) return {};
  const Json& hops = route.at("hops");
  const auto next =
      std::find_if(hops.begin() + 1, hops.end(), [](const Json& hop) { return hop.at("legacy") == false; });
  if (next == hops.end()) return {};
  return fmt::format("{} may stamp it on the way: ask there, with --from\n", router_name(next->at("router")));
}

std::string flow_text(const Json& flow) {
  const Json& path = flow.at("path");
  std::string text =
      path.contains("path_id")
          ? fmt::format("path {}: {} (cost {})\n", cell(path.at("path_id")),
                        hop_list(path.at("hops"), router_name(flow.at("destination"))), cell(path.at("cost")))
          : route_line(path, flow.at("destination")) + later_stamp_line(path);
  if (flow.contains("class")) {
    text += fmt::format("class \"{}\": {}\n", cell(flow.at("class").at("paths")),
                        cell(flow.at("class").at("reason")));
  }
  if (flow.contains("depends_on")) {
    text += fmt::format("but only if its {} is 0 or absent: any other may pick another path\n",
                        cell(flow.at("depends_on")));
  }
  if (!flow.at("admitted").get<bool>()) {
    text += flow.value("routable", true)
                ? "but this router would drop it: the source is not in its prefixes\n"
                : "but it would be dropped as it enters: no router forwards from or to such an address\n";
  }
  return text;
}

std::string classes_table(const Json& classes) {
  const auto words = [](const Json& list) {
    std::string text;
    for (const Json& item : list) text += (text.empty() ? "" : " ") + cell(item);
    return text.empty() ? "-" : text;
  };
  TextTable table({"DSCP", "PATHS", "AVOID", "HONOURED TO", "UNDECIDED", "NOT HONOURED"});
  std::string notes;
  for (const Json& entry : classes) {
    const std::string dscps = words(entry.at("dscp"));
    const Json& counts = entry.at("destinations");
    table.add_row({dscps, cell(entry.at("paths")), words(entry.at("avoid")), cell(counts.at("honoured")),
                   cell(counts.at("undecided")), cell(entry.at("not_honoured").size())});
    for (const Json& tag : entry.at("unknown_tags"))
      notes += fmt::format("DSCP {}: no link has the tag \"{}\"\n", dscps, cell(tag));
    for (const Json& unmet : entry.at("not_honoured")) {
      notes += fmt::format("DSCP {} to {}: {}\n", dscps, router_name(unmet.at("destination")),
                           cell(unmet.at("reason")));
    }
  }
  return table.to_string() + notes;
}

std::string database_table(const Json& routers) {
  TextTable table(
      {"ID", "ROUTER", "MODE", "DRAINED", "LINKS", "PREFIXES", "SEQUENCE", "RELEASE", "SETTINGS"});
  for (const Json& entry : routers) {
    table.add_row({cell(entry.at("router").at("id")), router_name(entry.at("router")), cell(entry.at("mode")),
                   cell(entry.at("drained")), cell(entry.at("links").size()), cell(entry.at("prefix_count")),
                   cell(entry.at("sequence")), cell(entry.value("release", Json())),
                   cell(entry.value("settings_digest", Json()))});
  }
  return table.to_string();
}

std::string database_details(const Json& router) {
  TextTable links({"PORT", "NEIGHBOR", "ITS PORT", "COST", "CONDITION"});
  for (const Json& link : router.at("links")) {
    links.add_row({cell(link.at("port")), router_name(link.at("neighbor")), cell(link.at("neighbor_port")),
                   cell(link.at("cost")), cell(link.at("condition"))});
  }
  return database_table(Json::array({router})) + '\n' + links.to_string() +
         port_notes(router.at("links"), {"tags", "risk_groups"}) + prefix_lines(router.at("prefixes"));
}

std::string routes_table(const Json& routes) {
  TextTable table({"DESTINATION", "PORT", "VIA", "COST", "HOPS", "PREFIXES"});
  for (const Json& entry : routes) {
    const Json& route = entry.at("default_route");
    const std::string destination = router_name(entry.at("destination"));
    const std::string prefixes = few_prefixes(entry);
    if (route.is_null() || route.at("hops").empty()) {
      table.add_row({destination, "", route.is_null() ? "(unreachable)" : "(this router)", "", "", prefixes});
      continue;
    }
    table.add_row({destination, cell(route.at("hops").at(0).at("port")),
                   next_router(entry) + (route.at("last_resort").get<bool>() ? " (last resort)" : ""),
                   cell(route.at("cost")), cell(route.at("hops").size()), prefixes});
  }
  return table.to_string();
}

std::string route_details(const Json& route) {
  return route_line(route.at("default_route"), route.at("destination")) + prefix_lines(route.at("prefixes"));
}

std::string paths_table(const Json& destinations) {
  TextTable table({"DESTINATION", "PATHS", "DISJOINT PAIR"});
  for (const Json& entry : destinations) {
    if (entry.at("status") == "local") continue;
    const std::string shared = names_in(entry, "shared_risk_groups");
    table.add_row({router_name(entry.at("destination")), cell(entry.at("paths").size()),
                   cell(entry.at("status")) + (shared.empty() ? "" : ", but shares " + shared)});
  }
  return table.to_string();
}

std::string paths_details(const Json& destination) {
  const Json& paths = destination.at("paths");
  const std::string name = router_name(destination.at("destination"));
  TextTable table(
      {"PATH", "SHARE (%)", "COST", "DISJOINT", "PATH ID", "HOPS (router:port, [legacy stretch])"});
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const Json& path = paths[i];
    table.add_row({cell(i + 1), fmt::format("{:.1f}", 100 * path.at("share").get<double>()),
                   cell(path.at("cost")), cell(path.at("disjoint")), cell(path.at("path_id")),
                   hop_list(path.at("hops"), name)});
  }
  std::string reason = cell(destination.at("reason"));
  if (const std::string shared = names_in(destination, "shared_risk_groups"); !shared.empty())
    reason += ", but both cross " + shared;
  return fmt::format("{} explicit {} to {}: {}\n{}{}{}", paths.size(), paths.size() == 1 ? "path" : "paths",
                     name, reason, paths.empty() ? "" : table.to_string(),
                     route_line(destination.at("default_route"), destination.at("destination")),
                     price_lines(paths));
}

}  // namespace plantain
