#include "tools/map/map_site.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "tools/plan/planned_flows.hpp"
#include "tools/topology/live_formats.hpp"
#include "tools/topology/router_views.hpp"

namespace plantain {
namespace {

using nlohmann::json;

constexpr std::string_view kPage =
#include "live_page.inc"
    ;
constexpr std::string_view kPathsLead = "/paths/";
constexpr const char* kJsonType = "application/json";
constexpr int kEventsShown = 100;
constexpr Duration kShortestRest = 500ms;
// By the answer's size, and not by the time that it took: a router that has just stalled has the most to
// tell.
constexpr Duration kRestPerByte = 1us;

// Another site can point a name of its own at loopback, and so read through its visitor's browser.
bool names_loopback(const std::string& host) {
  if (host == "localhost" || host.starts_with("localhost:")) return true;
  const std::optional<Endpoint> address = Endpoint::parse(Endpoint::parse(host) ? host : host + ":80");
  return address && is_loopback(address->address);
}

// A path is its `share`, and the `hops` that it leaves by: each a router's id and a port.
json paths_in_use(const json& answer) {
  json paths = answer.at("paths");
  if (paths.empty() && !answer.at("default_route").is_null()) paths.push_back(answer.at("default_route"));
  for (json& path : paths) {
    json hops = json::array();
    for (const json& hop : path.at("hops")) hops.push_back({hop.at("router").at("id"), hop.at("port")});
    path = {{"share", path.value("share", 1.0)}, {"hops", hops}};
  }
  return paths;
}

json planned_paths(const json& network, RouterIndex from, RouterIndex to) {
  Notices unheard;
  const Topology topology = read_live_map(network, unheard);
  const Graph graph = OwnViews(topology).of(from, common_view(topology, topology.live().value().modes));
  json paths = json::array();
  for (const SampledPair& flow : planned_flows(graph, std::array{Demand{from, to, 1}})) {
    json hops = json::array();
    for (const EdgeIndex index : flow.route) {
      const Edge& edge = graph.shape->edges()[index];
      hops.push_back({network.at("routers").at(edge.from).at("id"),
                      raw(topology.running_port(topology.link_at(edge.from, edge.port).value(), edge.from))});
    }
    if (!hops.empty()) paths.push_back({{"share", flow.share}, {"hops", hops}});
  }
  return paths;
}

}  // namespace

struct MapSite::View {
  json network;
  std::string text;
  Instant taken;
  Duration rest;
};

std::shared_ptr<const MapSite::View> MapSite::view() {
  const std::lock_guard lock(mutex_);
  if (view_ && Instant::clock::now() < view_->taken + view_->rest) return view_;
  json network = ask_({{"command", "links"}});
  const Instant taken = Instant::clock::now();
  network["events"] = ask_({{"command", "events"}, {"last", kEventsShown}});
  for (json& event : network["events"]) event.erase("samples");  // They hold customers' addresses.
  std::string text = network.dump();
  const Duration rest = std::clamp<Duration>(kRestPerByte * std::ssize(text), kShortestRest, 10s);
  return view_ = std::make_shared<View>(View{std::move(network), std::move(text), taken, rest});
}

// The view's own keys follow its age, and the age at which the router is asked again.
HttpReply MapSite::network() {
  const std::shared_ptr<const View> seen = view();
  return {.body = fmt::format(R"({{"age_ms":{},"rest_ms":{},{})", (Instant::clock::now() - seen->taken) / 1ms,
                              seen->rest / 1ms, std::string_view(seen->text).substr(1)),
          .type = kJsonType};
}

// `pair` is two ids, as "3/7". The router knows only its own paths, so another's are worked out here.
// Null from a router of 0.10.0, whose paths must still be shown.
json MapSite::service_to(const std::string& router) try {
  return ask_({{"command", "pairs"}, {"router", router}}).at("pairs");
} catch (const std::runtime_error&) {
  return nullptr;
}

HttpReply MapSite::paths(std::string_view pair) {
  const std::shared_ptr<const View> seen = view();
  const json& routers = seen->network.at("routers");
  const auto find = [&](std::string_view id) {
    return std::find_if(routers.begin(), routers.end(),
                        [&](const json& router) { return router.at("id").dump() == id; });
  };
  const auto from = find(pair.substr(0, pair.find('/')));
  const auto to = find(pair.substr(pair.find('/') + 1));
  if (from == routers.end() || to == routers.end() || from == to) return {404, "Choose two routers.\n"};
  const bool is_own = from->at("name") == seen->network.at("seen_from");
  // A name goes before an id, which may be another router's name.
  const std::string name = to->at("name");
  const std::string id = to->at("id").dump();
  json reply{{"in_use", is_own}};
  if (is_own) {
    const std::string& router = name.ends_with('#' + id) ? id : name;
    reply["paths"] = paths_in_use(ask_({{"command", "paths"}, {"router", router}}).at(0));
    reply["service"] = service_to(router);
  } else {
    reply["paths"] = planned_paths(seen->network, from - routers.begin(), to - routers.begin());
  }
  return {.body = reply.dump(), .type = kJsonType};
}

HttpReply MapSite::answer(const HttpRequest& request) try {
  if (is_on_loopback_ && !request.host.empty() && !names_loopback(request.host))
    return {403, "Ask for localhost, or for a loopback address.\n"};
  if (request.path == "/") return {.body = std::string(kPage), .type = "text/html; charset=utf-8"};
  if (request.path == "/network") return network();
  if (request.path.starts_with(kPathsLead))
    return paths(std::string_view(request.path).substr(kPathsLead.size()));
  return {404, "There is no such page.\n"};
} catch (const std::exception& error) {
  return {503, error.what()};
}

}  // namespace plantain
