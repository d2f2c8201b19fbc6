#include "tools/plan/planned_flows.hpp"

#include "core/paths/flow_shares.hpp"
#include "core/paths/path_planner.hpp"
#include "tools/plan/link_room.hpp"

namespace plantain {

std::vector<SampledPair> planned_flows(const Graph& graph, std::span<const Demand> demands) {
  if (demands.empty()) return {};
  const NodeIndex source = demands.front().from;
  const RouteTree tree(graph, source);
  std::optional<PathPlanner> planner;
  std::vector<SampledPair> flows;
  for (const Demand& demand : demands) {
    const NodeIndex egress = demand.to;
    const auto add = [&](double mbps, EdgeSpan path) {
      flows.push_back({.from = source,
                       .to = egress,
                       .share = mbps,
                       .route = {path.begin(), path.end()},
                       .room = room_needed(demand.packet_bytes, graph, path)});
    };
    if (tree[egress].hops > kMaxHops) {
      add(demand.mbps, {});
      continue;
    }
    PathPlan plan;
    if (graph.modes[source] == Mode::kMultipath && graph.modes[egress] == Mode::kMultipath) {
      if (!planner) planner.emplace(graph, source, PathSettings{}, tree);
      plan = planner->plan(egress, kFirstEffort, Separation::kThorough);
    }
    if (plan.paths.empty()) {
      add(demand.mbps, tree.route_to(*graph.shape, egress));
      continue;
    }
    std::vector<Carrier> carriers;
    carriers.reserve(plan.paths.size());
    for (const EdgePath& path : plan.paths)
      carriers.push_back({clean_cost(graph, path), plan.status == PairStatus::kFound && carriers.size() < 2});
    const BucketCounts quotas = bucket_quotas(carriers, {});
    for (std::size_t path = 0; path < quotas.size(); ++path) {
      if (quotas[path] > 0) add(demand.mbps * quotas[path] / kFlowBuckets, plan.paths[path]);
    }
  }
  return flows;
}

}  // namespace plantain
