#include "tools/topology/drawn_map.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/input/input_error.hpp"
#include "tools/topology/router_names.hpp"

namespace plantain {
namespace {

constexpr double kEarthRadiusKm = 6371;
constexpr double kFibreKmPerMs = 200;

// In radians.
struct Place {
  double latitude = 0;
  double longitude = 0;
};
using Places = std::vector<std::optional<Place>>;

std::optional<Place> place_of(const DrawnMap::Node& node) {
  if (!node.latitude || !node.longitude) return std::nullopt;
  constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  try {
    return Place{number_within("Latitude", *node.latitude, -90, 90) * kRadiansPerDegree,
                 number_within("Longitude", *node.longitude, -360, 360) * kRadiansPerDegree};
  } catch (const InputError& error) {
    throw InputError(fmt::format("node {}: {}", in_quotes(node.id), error.what()));
  }
}

double great_circle_km(Place from, Place to) {
  const auto haversine = [](double angle) { return std::pow(std::sin(angle / 2), 2); };
  const double central =
      haversine(to.latitude - from.latitude) +
      std::cos(from.latitude) * std::cos(to.latitude) * haversine(to.longitude - from.longitude);
  return 2 * kEarthRadiusKm * std::asin(std::sqrt(std::clamp(central, 0.0, 1.0)));
}

double median_or_zero(std::vector<double> values) {
  if (values.empty()) return 0;
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

void add_routers(const DrawnMap& map, const Places& places, Topology& topology, Notices& notices) {
  std::vector<NodeLabel> labels;
  labels.reserve(map.nodes.size());
  for (const DrawnMap::Node& node : map.nodes) labels.push_back({node.label, node.id});
  const std::vector<std::string> names = router_names(labels, notices);
  std::vector<double> latitudes;
  for (const auto& place : places) {
    if (place) latitudes.push_back(place->latitude);
  }
  // An equirectangular projection, true to scale at the middle of the network.
  const double east_km = kEarthRadiusKm * std::cos(median_or_zero(latitudes));

  for (std::size_t i = 0; i < map.nodes.size(); ++i) {
    TopologyRouter router{.name = names[i]};
    if (const auto& place = places[i]) {
      router.position = {std::round(place->longitude * east_km),
                         std::round(place->latitude * kEarthRadiusKm)};
    }
    topology.add_router(std::move(router));
  }
}

std::vector<double> edge_lengths_km(const DrawnMap& map, const Places& places, Notices& notices) {
  const auto length_of = [&](const DrawnMap::Edge& edge) -> std::optional<double> {
    if (edge.from == edge.to || !places[edge.from] || !places[edge.to]) return std::nullopt;
    return great_circle_km(*places[edge.from], *places[edge.to]);
  };
  std::vector<double> known;
  for (const DrawnMap::Edge& edge : map.edges) {
    if (const auto length = length_of(edge)) known.push_back(*length);
  }
  const double typical = median_or_zero(known);
  if (const auto unplaced = std::count(places.begin(), places.end(), std::nullopt); unplaced > 0) {
    notices.push_back(
        fmt::format("{} of {} routers have no coordinates; their links are taken to be {:.0f} km long",
                    unplaced, places.size(), typical));
  }
  std::vector<double> lengths;
  lengths.reserve(map.edges.size());
  for (const DrawnMap::Edge& edge : map.edges) lengths.push_back(length_of(edge).value_or(typical));
  return lengths;
}

double cost_of_length(double km) { return std::max(1.0, std::round(km)); }

TopologyLink to_link(const DrawnMap::Edge& edge, double length_km) {
  TopologyLink link{.a = edge.from, .b = edge.to};
  link.cost_ab = whole_number_within("cost", edge.cost.value_or(cost_of_length(length_km)), 1, kMaxLinkCost);
  link.cost_ba = link.cost_ab;
  link.delay = std::chrono::round<std::chrono::microseconds>(from_milliseconds(length_km / kFibreKmPerMs));
  if (edge.bits_per_second && *edge.bits_per_second != 0) {
    link.capacity_mbps =
        number_within("LinkSpeedRaw", *edge.bits_per_second, 1, kMaxCapacityMbps * 1e6) / 1e6;
  }
  return link;
}

bool has_cost(const DrawnMap::Edge& edge) { return edge.cost.has_value(); }

// A length in km has nothing to do with the costs that other edges were given.
void notice_missing_costs(const DrawnMap& map, const std::vector<double>& lengths, Notices& notices) {
  const auto lacks_cost = [](const DrawnMap::Edge& edge) { return !edge.cost && edge.from != edge.to; };
  const auto first = std::find_if(map.edges.begin(), map.edges.end(), lacks_cost);
  if (first == map.edges.end() || std::none_of(map.edges.begin(), map.edges.end(), has_cost)) return;
  notices.push_back(
      fmt::format("{} of {} edges have no cost or weight, so their length in km stands for it; the first, "
                  "from {} to {}, gets {}",
                  std::count_if(first, map.edges.end(), lacks_cost), map.edges.size(),
                  in_quotes(map.nodes[first->from].id), in_quotes(map.nodes[first->to].id),
                  cost_of_length(lengths[first - map.edges.begin()])));
}

void notice_unread_costs(const DrawnMap& map, Notices& notices) {
  if (std::any_of(map.edges.begin(), map.edges.end(), has_cost)) return;
  for (const std::string& attribute : map.edge_attributes) {
    const std::string name = lower_case(attribute);
    if (name == "cost" || name == "weight") continue;
    for (const char* word : {"cost", "weight", "metric"}) {
      if (name.find(word) == std::string::npos) continue;
      return notices.push_back(
          fmt::format(R"(links cost their length in km; to use the edges' {} instead, rename it to "cost")",
                      in_quotes(attribute)));
    }
  }
}

}  // namespace

void notice_other_spelling(std::string_view text, std::size_t at, std::string_view ignored,
                           std::string_view read, Notices& notices) {
  const std::string cause = fmt::format("{} is ignored beside {}", in_quotes(ignored), in_quotes(read));
  if (std::ranges::any_of(notices, [&](const std::string& notice) { return notice.starts_with(cause); }))
    return;
  notices.push_back(
      fmt::format("{}, first in line {}", cause, 1 + std::ranges::count(text.substr(0, at), '\n')));
}

Topology to_topology(const DrawnMap& map, Notices& notices) {
  if (map.directed) throw InputError(std::string(kDirectedMap));
  Places places(map.nodes.size());
  std::transform(map.nodes.begin(), map.nodes.end(), places.begin(), place_of);
  Topology topology;
  add_routers(map, places, topology, notices);
  const std::vector<double> lengths = edge_lengths_km(map, places, notices);
  notice_missing_costs(map, lengths, notices);
  notice_unread_costs(map, notices);
  for (std::size_t i = 0; i < map.edges.size(); ++i) {
    const DrawnMap::Edge& edge = map.edges[i];
    try {
      add_link_or_notice(topology, to_link(edge, lengths[i]), notices);
    } catch (const InputError& error) {
      throw InputError(fmt::format("edge from {} to {}: {}", in_quotes(map.nodes[edge.from].id),
                                   in_quotes(map.nodes[edge.to].id), error.what()));
    }
  }
  return topology;
}

}  // namespace plantain
