#include <nlohmann/json.hpp>

#include "tools/plan/rollout_plan.hpp"

namespace plantain {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

Json json_of(const PairTally& tally) { return {{"pairs", tally.pairs}, {"traffic", tally.traffic}}; }

Json name_list(std::span<const NodeIndex> routers, const Topology& topology) {
  Json names = Json::array();
  for (const NodeIndex router : routers) names.push_back(topology.routers()[router].name);
  return names;
}

Json json_of(const Capacity& capacity, bool is_in_mbps, const Topology& topology) {
  Json links = Json::array();
  for (const FullLink& link : capacity.fullest) {
    links.push_back({{"from", topology.routers()[link.from].name},
                     {"to", topology.routers()[link.to].name},
                     {"fullness", link.fullness}});
  }
  return {{"unit", is_in_mbps ? "mbps" : "links"},
          {"carried",
           {{"rollout", capacity.carried()},
            {"all_legacy", capacity.all_legacy},
            {"ecmp", capacity.ecmp * capacity.all_legacy}}},
          {"routed", capacity.routed},
          {"rollout", capacity.rollout},
          {"ecmp", capacity.ecmp},
          {"steerable", capacity.steerable},
          {"has_converged", capacity.has_converged},
          {"full_links", links}};
}

Json json_of(const RiskCut& cut, const Topology& topology) {
  Json json{{"risk_group", cut.group}};
  json.update(json_of(cut.lost));
  for (const std::vector<NodeIndex>& island : cut.islands)
    json["islands"].push_back(name_list(island, topology));
  for (const auto& [from, to] : cut.first_pairs)
    json["first_pairs"].push_back(
        {{"from", topology.routers()[from].name}, {"to", topology.routers()[to].name}});
  return json;
}

}  // namespace

std::string to_json(const RolloutPlan& plan, const Topology& topology) {
  const auto name = [&](NodeIndex router) { return topology.routers()[router].name; };
  Json json{{"version", kFormatVersion},
            {"routers", topology.routers().size()},
            {"upgraded", plan.upgraded},
            {"upgraded_pairs", json_of(plan.census.upgraded())},
            {"spreading", json_of(plan.census.spreading)},
            {"no_disjoint_paths", json_of(plan.census.no_disjoint_paths)},
            {"impossible", json_of(plan.census.impossible)},
            {"undecided", json_of(plan.census.undecided)},
            {"stuck", Json::array()},
            {"cures", Json::array()},
            {"order", name_list(plan.order, topology)},
            {"stages", Json::array()}};
  if (plan.capacity) json["capacity"] = json_of(*plan.capacity, plan.is_in_mbps, topology);
  if (!topology.risk_groups().empty()) json["risk_cuts"] = Json::array();
  for (const RiskCut& cut : plan.risk_cuts) json["risk_cuts"].push_back(json_of(cut, topology));
  if (plan.offered_mbps) json["offered_mbps"] = *plan.offered_mbps;
  if (plan.relief)
    json["relief"] = {{"is_enough", plan.relief->is_enough},
                      {"upgrades", name_list(plan.relief->upgrades, topology)}};
  for (std::size_t index = 0; index < plan.census.stuck.size(); ++index) {
    const StuckPair& pair = plan.census.stuck[index];
    json["stuck"].push_back({{"from", name(pair.from)},
                             {"to", name(pair.to)},
                             {"search", name_of(pair.status)},
                             {"cured_by", name_list(plan.cures.by_pair[index], topology)}});
  }
  for (const CureStep& step : plan.cures.steps) {
    json["cures"].push_back({{"router", name(step.router)}, {"pairs", step.pairs}});
  }
  for (const RolloutStage& stage : plan.stages) {
    json["stages"].push_back({{"upgraded", stage.upgraded},
                              {"proposed", stage.proposed},
                              {"random", stage.random},
                              {"sampled", stage.sampled}});
    if (!plan.capacity || !stage.proposed_capacity || !stage.random_capacity) continue;
    for (const auto& [key, unit] : {std::pair{"capacity", 1.0}, {"carried", plan.capacity->all_legacy}})
      json["stages"].back()[key] = {{"proposed", *stage.proposed_capacity * unit},
                                    {"random", *stage.random_capacity * unit}};
  }
  return json.dump(2) + "\n";
}

}  // namespace plantain
