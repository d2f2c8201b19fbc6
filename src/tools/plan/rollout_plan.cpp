#include "tools/plan/rollout_plan.hpp"

#include <fmt/format.h>

#include "common/input/input_error.hpp"
#include "core/routing/route_tree.hpp"
#include "tools/plan/capacity_order.hpp"
#include "tools/topology/meshes.hpp"

namespace plantain {
namespace {

void check_size(const Topology& topology, const Graph& graph) {
  const std::size_t routers = topology.routers().size();
  if (routers > kMaxPlannedRouters) {
    throw InputError(
        fmt::format("the topology has {} routers; a plan can have {}", routers, kMaxPlannedRouters));
  }
  // One tree for each connected part is enough to refuse what would take hours.
  std::vector<bool> reached(routers);
  for (std::size_t root = 0; root < routers; ++root) {
    if (reached[root]) continue;
    const RouteTree tree(graph, root);
    for (std::size_t node = 0; node < routers; ++node) {
      if (tree[node].distance != kUnusable) reached[node] = true;
      if (tree[node].hops <= kMaxHops) continue;
      throw InputError(fmt::format("the route from {} to {} has {} hops; a packet can make {}",
                                   in_quotes(topology.routers()[root].name),
                                   in_quotes(topology.routers()[node].name), tree[node].hops, kMaxHops));
    }
  }
}

}  // namespace

RolloutPlan plan_rollout(const Topology& topology, const RolloutQuestion& question) {
  Graph graph = to_graph(topology);
  graph.modes = question.modes;
  check_size(topology, graph);
  const TrafficMatrix traffic(graph.modes.size(), question.demands, question.weights);
  const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
  const std::vector<RouterIndex> mesh = label_meshes(topology);

  RolloutPlan plan{upgraded.size(), take_census(graph, upgraded, mesh, traffic)};
  plan.cures = find_cures(graph, plan.census.stuck);
  const bool by_capacity = question.order_by == OrderBy::kCapacity;
  std::optional<CapacityModel> model;
  if (question.wants_capacity || by_capacity)
    plan.capacity = model.emplace(topology, graph, traffic, kFineSample).estimate(graph);
  if (question.order_by == OrderBy::kNothing) return plan;

  plan.order = propose_order(graph, mesh, traffic);
  if (by_capacity)
    plan.order = order_by_capacity(graph, {topology, graph, traffic, kRoughSample}, std::move(plan.order));
  plan.stages =
      compare_with_random(graph, plan.order, mesh, traffic, by_capacity ? &*model : nullptr, question.seed);
  return plan;
}

}  // namespace plantain
