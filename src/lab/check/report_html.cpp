#include <cmath>

#include "lab/check/report_json.hpp"

namespace plantain {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kPage =
#include "report_page.inc"
    ;
constexpr std::string_view kDataMarker = "%DATA%";

Json network_json(const Report& report, const Topology& topology) {
  Json routers = Json::array();
  for (RouterIndex index = 0; index < topology.routers().size(); ++index) {
    const TopologyRouter& router = topology.routers()[index];
    const bool upgraded =
        index < report.modes_on_paths.size() && report.modes_on_paths[index] == Mode::kMultipath;
    Json& entry =
        routers.emplace_back(Json{{"name", router.name}, {"pop", router.pop}, {"upgraded", upgraded}});
    if (router.position) entry["at"] = {std::round(router.position->x_km), std::round(router.position->y_km)};
  }
  Json links = Json::array();
  for (const TopologyLink& link : topology.links()) links.push_back({link.a, link.b, link.delay / 1.0ms});

  Json pairs = Json::array();
  for (const PairPaths& pair : report.paths) {
    Json paths = Json::array();
    for (const UsedPath& path : pair.paths) paths.push_back(Json::array({path.packets, path.links}));
    pairs.push_back({pair.pair.source, pair.pair.destination, paths});
  }
  Json directions = Json::array();
  for (const auto& [end, steps] : report.fullness.percent) directions.push_back({end.link, end.side, steps});
  const Json fullness = {{"step_s", to_seconds(report.fullness.step)}, {"directions", directions}};
  return {{"routers", routers}, {"links", links}, {"pairs", pairs}, {"fullness", fullness}};
}

}  // namespace

std::string to_html(const Report& report, const Topology& topology) {
  const Json data = {{"report", report_document(report, topology)},
                     {"network", network_json(report, topology)}};
  // With no "<" in it, no name can end the script element that holds the data.
  std::string escaped;
  for (const char letter : data.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    escaped += letter == '<' ? std::string_view("\\u003c") : std::string_view(&letter, 1);
  }
  std::string page = kPage;
  return page.replace(page.find(kDataMarker), kDataMarker.size(), escaped);
}

}  // namespace plantain
