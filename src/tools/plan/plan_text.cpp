#include <fmt/format.h>

#include <algorithm>

#include "common/input/input_error.hpp"
#include "common/input/text_table.hpp"
#include "tools/plan/rollout_plan.hpp"

namespace plantain {
namespace {

constexpr std::size_t kShown = 10;
constexpr std::string_view kCapacityHint =
    "\nTo see how much traffic it carries, give --demands, --weights or --capacity.\n";

std::string percent(double share) { return fmt::format("{:.2f}%", 100 * share); }

std::string note_on_rest(std::size_t count) {
  return count > kShown ? fmt::format("and {} more; --json lists all\n", count - kShown) : "";
}

std::string names_of(std::span<const NodeIndex> routers, const Topology& topology) {
  std::vector<std::string> names;
  for (const NodeIndex router : routers) names.push_back(printable(topology.routers()[router].name));
  return fmt::format("{}", fmt::join(names, "; "));
}

std::string census_text(const Census& census) {
  const std::size_t pairs = census.upgraded().pairs;
  if (pairs == 0) return "";
  TextTable table({"Upgraded pairs", "Count", "Share", "Of all traffic"});
  for (const auto& [label, tally] : {std::pair{"can spread", census.spreading},
                                     {"need another link", census.no_disjoint_paths},
                                     {"need an upgrade", census.impossible},
                                     {"undecided", census.undecided}}) {
    table.add_row({label, std::to_string(tally.pairs),
                   percent(static_cast<double>(tally.pairs) / static_cast<double>(pairs)),
                   percent(tally.traffic)});
  }
  return "\n" + table.to_string();
}

std::string times(double factor) { return fmt::format("{:.2f}", factor); }

std::string amount(double carried) { return fmt::format("{:.{}f}", carried, carried < 100 ? 2 : 0); }

const char* unit_of(const RolloutPlan& plan) { return plan.is_in_mbps ? "Mbit/s" : "Links' worth"; }

std::string offer_text(const RolloutPlan& plan, const Capacity& capacity, const Topology& topology) {
  std::string text =
      capacity.routed < 0.99995 ? percent(1 - capacity.routed) + " of the traffic has no route.\n" : "";
  if (!plan.offered_mbps || capacity.all_legacy == 0) return text;
  const double load = *plan.offered_mbps * capacity.routed / capacity.carried();
  text += fmt::format("The demands are {} Mbit/s, {:.0f}% of what this rollout carries.\n",
                      amount(*plan.offered_mbps), 100 * load);
  if (load <= 1) return text;
  if (!plan.relief) return text + "To see which upgrades make them fit, give --order-by capacity.\n";
  if (!plan.relief->is_enough)
    return text + "They do not fit with every router upgraded either, so links must grow.\n";
  const std::span<const NodeIndex> upgrades = plan.relief->upgrades;
  return text + fmt::format("They fit after upgrading: {}\n{}",
                            names_of(upgrades.first(std::min(upgrades.size(), kShown)), topology),
                            note_on_rest(upgrades.size()));
}

std::string capacity_text(const RolloutPlan& plan, const Capacity& capacity, const Topology& topology) {
  if (capacity.all_legacy == 0) return "\n" + offer_text(plan, capacity, topology);
  TextTable carried({"Traffic carried", unit_of(plan), "Gain", ""});
  carried.add_row({"this rollout", amount(capacity.carried()), times(capacity.rollout),
                   fmt::format("can steer {:.0f}% of it", 100 * capacity.steerable)});
  carried.add_row({"all legacy", amount(capacity.all_legacy), times(1), ""});
  carried.add_row(
      {"ECMP in every router", amount(capacity.ecmp * capacity.all_legacy), times(capacity.ecmp), ""});
  TextTable links({"From", "To", "Offered"});
  for (const FullLink& link : std::span(capacity.fullest).first(std::min(capacity.fullest.size(), kShown))) {
    links.add_row({topology.routers()[link.from].name, topology.routers()[link.to].name,
                   fmt::format("{:.0f}%", 100 * link.fullness)});
  }
  return "\n" + carried.to_string() +
         (capacity.has_converged ? "" : "The search had not converged, so this rollout may carry more.\n") +
         offer_text(plan, capacity, topology) + "\nLinks that are full at this rollout's limit:\n" +
         links.to_string() + note_on_rest(capacity.fullest.size());
}

std::string capacity_stages_text(const RolloutPlan& plan) {
  TextTable table({"Routers upgraded", "Proposed order", "Random order"});
  for (const RolloutStage& stage : plan.stages) {
    if (!plan.capacity || !stage.proposed_capacity || !stage.random_capacity) return "";
    table.add_row({std::to_string(stage.upgraded),
                   amount(*stage.proposed_capacity * plan.capacity->all_legacy),
                   amount(*stage.random_capacity * plan.capacity->all_legacy)});
  }
  return fmt::format("\n{} carried:\n{}", unit_of(plan), table.to_string());
}

std::string stuck_text(const RolloutPlan& plan, const Topology& topology) {
  const std::vector<StuckPair>& stuck = plan.census.stuck;
  if (stuck.empty()) return "";
  TextTable table({"From", "To", "Search", "Cured by upgrading"});
  for (std::size_t pair = 0; pair < std::min(stuck.size(), kShown); ++pair) {
    table.add_row({topology.routers()[stuck[pair].from].name, topology.routers()[stuck[pair].to].name,
                   std::string(name_of(stuck[pair].status)), names_of(plan.cures.by_pair[pair], topology)});
  }
  return "\nPairs whose second path legacy routers will not carry:\n" + table.to_string() +
         note_on_rest(stuck.size());
}

std::string cures_text(const std::vector<CureStep>& steps, const Topology& topology) {
  if (steps.empty()) return "";
  TextTable table({"Upgrade", "Pairs cured"});
  for (std::size_t step = 0; step < std::min(steps.size(), kShown); ++step) {
    table.add_row({topology.routers()[steps[step].router].name, std::to_string(steps[step].pairs)});
  }
  return "\nUpgrades that cure them, in order:\n" + table.to_string() + note_on_rest(steps.size());
}

std::string islands_text(const RiskCut& cut, const Topology& topology) {
  std::vector<std::string> shown;
  std::size_t routers = 0;
  for (const std::span<const NodeIndex> island : cut.islands) {
    if (routers < kShown)
      shown.push_back(names_of(island.first(std::min(island.size(), kShown - routers)), topology));
    routers += island.size();
  }
  return fmt::format("{}{}", fmt::join(shown, " | "),
                     routers > kShown ? fmt::format(" and {} more", routers - kShown) : "");
}

std::string risk_text(const std::vector<RiskCut>& cuts, const Topology& topology) {
  if (topology.risk_groups().empty()) return "";
  if (cuts.empty()) return "\nNo one risk group would cut off any pair.\n";
  TextTable table({"Risk group", "Pairs", "Of all traffic", "Between all others and"});
  for (const RiskCut& cut : std::span(cuts).first(std::min(cuts.size(), kShown)))
    table.add_row(
        {cut.group, std::to_string(cut.lost.pairs), percent(cut.lost.traffic), islands_text(cut, topology)});
  return "\nPairs that one risk group would cut off:\n" + table.to_string() + note_on_rest(cuts.size());
}

std::string order_text(const RolloutPlan& plan, const Topology& topology) {
  if (plan.order.empty()) return "";
  const std::span<const NodeIndex> first(plan.order.data(), std::min(plan.order.size(), kShown));
  std::string text = fmt::format("\nProposed order of upgrades:\n{}\n{}", names_of(first, topology),
                                 note_on_rest(plan.order.size()));
  if (plan.stages.empty()) return text;
  TextTable table({"Routers upgraded", "Proposed order", "Random order", ""});
  for (const RolloutStage& stage : plan.stages) {
    table.add_row({std::to_string(stage.upgraded), percent(stage.proposed), percent(stage.random),
                   stage.sampled ? "from a sample" : ""});
  }
  return text + "\nShare of all traffic that can spread:\n" + table.to_string() + capacity_stages_text(plan);
}

}  // namespace

std::string to_text(const RolloutPlan& plan, const Topology& topology) {
  return fmt::format("{} of {} routers upgraded\n", plan.upgraded, topology.routers().size()) +
         census_text(plan.census) + stuck_text(plan, topology) + cures_text(plan.cures.steps, topology) +
         risk_text(plan.risk_cuts, topology) +
         (plan.capacity ? capacity_text(plan, *plan.capacity, topology) : std::string(kCapacityHint)) +
         order_text(plan, topology);
}

}  // namespace plantain
