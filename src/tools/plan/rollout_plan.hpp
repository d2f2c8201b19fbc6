// All that `plantain plan` works out, and its two printed forms.
#pragma once

#include <string>
#include <vector>

#include "tools/plan/capacity_order.hpp"
#include "tools/plan/cures.hpp"
#include "tools/plan/risk_cuts.hpp"
#include "tools/plan/upgrade_order.hpp"

namespace plantain {

// The work grows with the square of this.
inline constexpr std::size_t kMaxPlannedRouters = 10'000;

struct RolloutPlan {
  std::size_t upgraded = 0;
  Census census;
  Cures cures;
  std::vector<RiskCut> risk_cuts;
  std::optional<Capacity> capacity;
  std::vector<NodeIndex> order;
  std::vector<RolloutStage> stages;
  bool is_in_mbps = false;  // Otherwise no link states a capacity, and each counts as 1.
  std::optional<double> offered_mbps;
  std::optional<Relief> relief;  // Of what is offered, when ordering by capacity.
};

enum class OrderBy : std::uint8_t { kNothing, kSpreading, kCapacity };

struct RolloutQuestion {
  std::vector<Mode> modes;      // By router.
  std::vector<Demand> demands;  // These, or
  std::vector<double> weights;  // these by router, or even traffic.
  std::uint64_t seed = 1;       // For the random orders.
  bool wants_capacity = false;  // Ordering by it gives it too.
  OrderBy order_by = OrderBy::kSpreading;
  std::vector<LargeFlow> large_flows;  // Within the demands, if they are known.
  bool has_demands_in_mbps = false;    // Otherwise they are only a pattern.
  std::uint16_t mtu = 1500;
};

// Throws InputError if the topology is too large, or too long for a packet to cross.
RolloutPlan plan_rollout(const Topology& topology, const RolloutQuestion& question,
                         const Progress& progress = ignore_progress);

// Shows only the first few entries of each long list.
std::string to_text(const RolloutPlan& plan, const Topology& topology);
std::string to_json(const RolloutPlan& plan, const Topology& topology);

}  // namespace plantain
