#include "tools/plan/rollout_plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "common/base/parallel.hpp"
#include "common/input/input_error.hpp"
#include "core/routing/route_tree.hpp"
#include "tools/plan/link_room.hpp"
#include "tools/topology/meshes.hpp"

namespace plantain {
namespace {

void check_size(const Topology& topology, const Graph& graph) {
  const std::size_t routers = topology.routers().size();
  if (routers > kMaxPlannedRouters) {
    throw InputError(
        fmt::format("the topology has {} routers; a plan can have {}", routers, kMaxPlannedRouters));
  }
  if (routers <= kMaxHops) return;
  const auto farthest = [&](const RouteTree& tree) {
    std::size_t found = 0;
    for (std::size_t node = 0; node < routers; ++node)
      found = tree[node].hops > tree[found].hops ? node : found;
    return found;
  };
  std::atomic<std::size_t> first_too_far = routers;
  in_parallel(usable_cores(), routers, [&](unsigned, std::size_t root) {
    if (root > first_too_far) return;
    const RouteTree tree(graph, root);
    if (tree[farthest(tree)].hops <= kMaxHops) return;
    for (std::size_t known = first_too_far;
         root < known && !first_too_far.compare_exchange_weak(known, root);) {
    }
  });
  if (first_too_far == routers) return;
  const RouteTree tree(graph, first_too_far);
  throw InputError(fmt::format("the route from {} to {} has {} hops; a packet can make {}",
                               in_quotes(topology.routers()[first_too_far].name),
                               in_quotes(topology.routers()[farthest(tree)].name), tree[farthest(tree)].hops,
                               kMaxHops));
}

Census census_in_own_views(const Graph& graph, const OwnViews& views, std::span<const NodeIndex> sources,
                           std::span<const RouterIndex> mesh, const TrafficMatrix& traffic) {
  Census census;
  std::vector<NodeIndex> others;
  for (const NodeIndex source : sources) {
    if (views.differs_for(source)) {
      census += take_census(views.of(source, graph), {&source, 1}, mesh, traffic);
    } else {
      others.push_back(source);
    }
  }
  return census += take_census(graph, others, mesh, traffic);
}

// Each as the capacity that it takes of a link.
std::vector<Demand> on_the_wire(const Graph& graph, std::vector<Demand> demands, std::uint16_t mtu) {
  std::vector<std::vector<Demand*>> by_source(graph.modes.size());
  for (Demand& demand : demands) {
    if (demand.packet_bytes > 0) by_source[demand.from].push_back(&demand);
  }
  in_parallel(usable_cores(), by_source.size(), [&](unsigned, std::size_t source) {
    if (by_source[source].empty()) return;
    const RouteTree tree(graph, source);
    for (Demand* demand : by_source[source])
      demand->mbps *= room_needed(demand->packet_bytes, graph, tree.route_to(*graph.shape, demand->to)) /
                      (kPacedShare * share_for_records(mtu));
  });
  return demands;
}

double total_of(std::span<const Demand> demands) {
  return std::transform_reduce(demands.begin(), demands.end(), 0.0, std::plus(), std::mem_fn(&Demand::mbps));
}

}  // namespace

RolloutPlan plan_rollout(const Topology& topology, const RolloutQuestion& question,
                         const Progress& progress) {
  const Graph graph = common_view(topology, question.modes);
  const OwnViews views(topology);
  check_size(topology, graph);
  const TrafficMatrix traffic(graph.modes.size(), question.demands, question.weights);
  const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
  const std::vector<RouterIndex> mesh = label_meshes(topology);

  progress(fmt::format("searching for paths between {} upgraded routers", upgraded.size()));
  RolloutPlan plan{upgraded.size(), census_in_own_views(graph, views, upgraded, mesh, traffic)};
  progress(fmt::format("finding cures for {} pairs", plan.census.stuck.size()));
  plan.cures = find_cures(graph, plan.census.stuck, views);
  plan.risk_cuts = find_risk_cuts(graph, traffic);
  const bool by_capacity = question.order_by == OrderBy::kCapacity;
  std::optional<CapacityModel> model;
  const std::vector<Demand> wire_demands = on_the_wire(graph, question.demands, question.mtu);
  const TrafficMatrix wire_traffic(graph.modes.size(), wire_demands, question.weights);
  if (question.wants_capacity || by_capacity) {
    plan.capacity = model.emplace(topology, graph, wire_traffic, kFineSample, question.large_flows, progress)
                        .estimate(graph);
    if (!wire_demands.empty())
      plan.capacity->all_legacy *= total_of(question.demands) / total_of(wire_demands);
  }
  plan.is_in_mbps = std::ranges::any_of(
      topology.links(), [](const TopologyLink& link) { return link.capacity_mbps.has_value(); });
  if (plan.is_in_mbps && question.has_demands_in_mbps) plan.offered_mbps = total_of(question.demands);
  if (question.order_by == OrderBy::kNothing) return plan;

  progress("ordering the upgrades");
  plan.order = propose_order(graph, mesh, traffic);
  if (by_capacity)
    plan.order = order_by_capacity(
        graph, {topology, graph, wire_traffic, kRoughSample, question.large_flows, progress},
        std::move(plan.order));
  if (model && by_capacity && plan.offered_mbps)
    plan.relief = find_relief(graph, *model, plan.order, total_of(wire_demands));
  progress("comparing with random orders");
  plan.stages =
      compare_with_random(graph, plan.order, mesh, traffic, by_capacity ? &*model : nullptr, question.seed);
  return plan;
}

}  // namespace plantain
