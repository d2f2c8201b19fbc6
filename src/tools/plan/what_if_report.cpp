#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "tools/plan/what_if.hpp"

namespace plantain {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kRowsShown = 20;

std::string mbps(double rate) { return std::isinf(rate) ? "-" : fmt::format("{:.2f}", rate); }

// The fullest first, and then the busiest.
std::vector<EdgeIndex> edges_by_load(const LoadPlan& plan) {
  const EdgeLoads& arriving = plan.throughput.arriving;
  std::vector<EdgeIndex> edges(arriving.size());
  std::iota(edges.begin(), edges.end(), 0);
  std::ranges::stable_sort(edges, std::greater(),
                           [&](EdgeIndex edge) { return plan.throughput.fullness[edge]; });
  return edges;
}

Json edge_json(EdgeIndex index, const WhatIf& network) {
  const Topology& topology = network.topology();
  const Edge& edge = network.edge(index);
  return {{"from", topology.routers()[edge.from].name},
          {"port", raw(topology.running_port(topology.link_of(edge), edge.from))},
          {"to", topology.routers()[edge.to].name}};
}

std::string edge_text(EdgeIndex index, const WhatIf& network) {
  const Json edge = edge_json(index, network);
  return fmt::format("{}:{} -> {}", edge.at("from").get<std::string>(), edge.at("port").dump(),
                     edge.at("to").get<std::string>());
}

Json losses_json(const Throughput& throughput) {
  return {
      {"lost_mbps", throughput.lost()},           {"dropped_mbps", throughput.dropped},
      {"unroutable_mbps", throughput.unroutable}, {"of_failed_routers_mbps", throughput.of_failed_routers},
      {"is_estimate", throughput.is_estimate},    {"has_converged", throughput.has_converged}};
}

std::string doubts_text(const LoadPlan& plan) {
  std::string text;
  if (plan.throughput.is_estimate)
    text += "The network is too large to run every router's balancing, so that is estimated.\n";
  if (!plan.throughput.has_converged)
    text += "The balancing had not come to rest, so the loss may be more or less.\n";
  std::size_t estimated = 0;
  std::size_t restless = 0;
  for (const FailureCost& cost : plan.costs.value_or(std::vector<FailureCost>{})) {
    estimated += cost.throughput.is_estimate;
    restless += !cost.throughput.has_converged;
  }
  if (estimated > 0)
    text += fmt::format(
        "For {} failures the balancing is only estimated; check a close case with --without.\n", estimated);
  if (restless > 0)
    text += fmt::format("For {} failures the balancing had not come to rest; --json names them.\n", restless);
  return text;
}

std::string rest_text(std::size_t count) {
  return count > kRowsShown ? fmt::format("and {} more; --json lists all\n", count - kRowsShown) : "";
}

std::string links_text(const LoadPlan& plan) {
  std::vector<EdgeIndex> edges = edges_by_load(plan);
  std::erase_if(edges, [&](EdgeIndex edge) { return plan.throughput.arriving[edge] < 1e-9; });
  TextTable table({"Link", "Carries (Mbit/s)", "Capacity", "Full", "Drops"});
  for (const EdgeIndex edge : std::span(edges).first(std::min(kRowsShown, edges.size()))) {
    const double capacity = plan.network.capacity_of(edge);
    table.add_row({edge_text(edge, plan.network), mbps(plan.throughput.carried_on(edge)), mbps(capacity),
                   std::isinf(capacity) ? "-" : fmt::format("{:.0f}%", 100 * plan.throughput.fullness[edge]),
                   mbps(plan.throughput.dropped_on(edge))});
  }
  return edges.empty() ? "" : '\n' + table.to_string() + rest_text(edges.size());
}

std::string costs_text(const std::vector<FailureCost>& costs, const WhatIf& network) {
  TextTable table({"Without", "Kind", "Lost (Mbit/s)", "Its own", "Others' with no route", "On full links",
                   "Most of that on"});
  std::size_t harmful = 0;
  for (const auto& [failure, throughput, full] : costs) {
    if (throughput.lost() == 0 || ++harmful > kRowsShown) continue;
    table.add_row({failure.name, std::string(failure.kind), mbps(throughput.lost()),
                   mbps(throughput.of_failed_routers),
                   mbps(throughput.unroutable - throughput.of_failed_routers), mbps(throughput.dropped),
                   full.empty() ? "" : edge_text(full.front(), network)});
  }
  return fmt::format("\n{} of the {} single failures lose traffic.\n{}", harmful, costs.size(),
                     harmful > 0 ? '\n' + table.to_string() + rest_text(harmful) : "");
}

}  // namespace

std::string to_text(const LoadPlan& plan) {
  std::vector<std::string> names;
  names.reserve(plan.without.size());
  for (const Failure& failure : plan.without) names.push_back(printable(failure.name));
  const Throughput& sums = plan.throughput;
  return fmt::format("{}, {} of {} Mbit/s are lost: {} with no route, and {} on full links.\n",
                     names.empty() ? "With no failure" : fmt::format("Without {}", fmt::join(names, " and ")),
                     mbps(sums.lost()), mbps(sums.offered), mbps(sums.unroutable), mbps(sums.dropped)) +
         doubts_text(plan) + links_text(plan) + (plan.costs ? costs_text(*plan.costs, plan.network) : "");
}

std::string to_json(const LoadPlan& plan) {
  Json json{{"without", Json::array()}, {"offered_mbps", plan.throughput.offered}};
  for (const Failure& failure : plan.without) json["without"].push_back(failure.name);
  json.update(losses_json(plan.throughput));
  json["loads"] = Json::array();
  for (const EdgeIndex edge : edges_by_load(plan)) {
    json["loads"]
        .emplace_back(edge_json(edge, plan.network))
        .update({{"carried_mbps", plan.throughput.carried_on(edge)},
                 {"dropped_mbps", plan.throughput.dropped_on(edge)},
                 {"capacity_mbps", plan.network.capacity_of(edge)}});
  }
  for (const auto& [failure, throughput, full] : plan.costs.value_or(std::vector<FailureCost>{})) {
    Json& entry = json["failures"].emplace_back(Json{{"without", failure.name}, {"kind", failure.kind}});
    entry.update(losses_json(throughput));
    entry["full_links"] = Json::array();
    for (const EdgeIndex edge : full) entry["full_links"].push_back(edge_json(edge, plan.network));
  }
  return json.dump(2) + '\n';
}

}  // namespace plantain
