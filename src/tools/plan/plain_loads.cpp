#include "tools/plan/plain_loads.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "common/base/parallel.hpp"
#include "core/paths/ball.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

// A fixed number, so that sums are rounded alike on any number of cores.
constexpr std::size_t kParts = 64;

// Calls visit(part, egress, ball) with all the routers that reach each egress.
template <typename Visit>
void for_each_egress(const Graph& graph, const Visit& visit) {
  in_parallel(usable_cores(), kParts, [&](unsigned, std::size_t part) {
    Ball ball;
    for (std::size_t egress = part; egress < graph.modes.size(); egress += kParts) {
      ball.fill(graph, egress, Ball::Direction::kToCentre, kSuspectPenalty);
      visit(part, egress, ball);
    }
  });
}

// All but the centre, the nearest first.
std::vector<NodeIndex> outwards(const Ball& ball) {
  std::vector<NodeIndex> nodes(ball.members().begin() + 1, ball.members().end());
  std::ranges::sort(nodes, {}, [&](NodeIndex node) { return std::pair(ball.distance(node), node); });
  return nodes;
}

void add_loads(const Graph& graph, const TrafficMatrix& traffic, NodeIndex egress, const Ball& ball,
               PlainLoads& loads) {
  const GraphShape& shape = *graph.shape;
  std::vector<double> by_default(shape.node_count());
  std::vector<double> by_ecmp(shape.node_count());
  std::vector<NodeIndex> inwards = outwards(ball);
  std::ranges::reverse(inwards);
  for (const NodeIndex node : inwards) {
    EdgePath next_hops;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      if (add_costs(graph.costs[edge], ball.distance(shape.edges()[edge].to)) == ball.distance(node))
        next_hops.push_back(edge);
    }
    const double own = traffic.share(node, egress);
    loads.routed += own;
    loads.by_default[next_hops[0]] += by_default[node] + own;
    by_default[shape.edges()[next_hops[0]].to] += by_default[node] + own;
    const double each = (by_ecmp[node] + own) / static_cast<double>(next_hops.size());
    for (const EdgeIndex edge : next_hops) {
      loads.by_ecmp[edge] += each;
      by_ecmp[shape.edges()[edge].to] += each;
    }
  }
}

// By edge: summed over the route of any unit of traffic, it is 1 on average. An edge so gets samples as the
// square of its fullness, however small it is.
std::vector<double> importance_of(const EdgeLoads& loads, std::span<const double> capacities) {
  std::vector<double> importance;
  double mean = 0;
  for (EdgeIndex edge = 0; edge < loads.size(); ++edge)
    mean += loads[edge] * importance.emplace_back(loads[edge] / capacities[edge] / capacities[edge]);
  for (double& each : importance) each = mean > 0 ? each / mean : 0;
  return importance;
}

}  // namespace

PlainLoads plain_loads(const Graph& graph, const TrafficMatrix& traffic, std::span<const double> capacities) {
  PlainLoads loads{EdgeLoads(graph.costs.size()), EdgeLoads(graph.costs.size())};
  std::vector<PlainLoads> parts(kParts, loads);
  for_each_egress(graph, [&](std::size_t part, NodeIndex egress, const Ball& ball) {
    add_loads(graph, traffic, egress, ball, parts[part]);
  });
  const BundleShares bundles(graph, capacities);
  for (const PlainLoads& part : parts) {
    for (EdgeIndex edge = 0; edge < part.by_default.size(); ++edge) {
      bundles.for_each_edge({&edge, 1}, 1, [&](EdgeIndex member, double share) {
        loads.by_default[member] += share * part.by_default[edge];
      });
    }
    std::ranges::transform(loads.by_ecmp, part.by_ecmp, loads.by_ecmp.begin(), std::plus());
    loads.routed += part.routed;
  }
  return loads;
}

std::vector<SampledPair> split(std::vector<SampledPair> flows, const BundleShares& bundles) {
  std::vector<SampledPair> parts;
  for (SampledPair& flow : flows) {
    const double whole = flow.share;
    for (auto& [route, share] : bundles.split(flow.route, std::exchange(flow.unstamped, {}))) {
      flow.route = std::move(route);
      flow.share = whole * share;
      parts.push_back(flow);
    }
  }
  return parts;
}

void set_apart(std::span<const LargeFlow> flows, std::vector<SampledPair>& pairs) {
  for (const LargeFlow& flow : flows) {
    const auto pair = std::ranges::find_if(
        pairs, [&](const SampledPair& each) { return each.from == flow.from && each.to == flow.to; });
    if (pair == pairs.end()) continue;
    const double share = std::min(flow.share, pair->share);
    pair->share -= share;
    pairs.push_back({flow.from, flow.to, share, pair->route, true, 1, pair->unstamped});
  }
}

std::vector<SampledPair> sample_pairs(const Graph& graph, const TrafficMatrix& traffic,
                                      const EdgeLoads& by_default, std::span<const double> capacities,
                                      std::size_t count) {
  const std::vector<Edge>& edges = graph.shape->edges();
  const std::vector<double> importance = importance_of(by_default, capacities);
  std::vector<std::vector<SampledPair>> parts(kParts);
  for_each_egress(graph, [&](std::size_t part, NodeIndex egress, const Ball& ball) {
    std::vector<double> on_route(graph.modes.size());
    std::vector<EdgeIndex> next_hops(graph.modes.size());
    // Draws at even steps, and so evenly from near and far.
    double due = Random(egress).fraction();
    for (const NodeIndex from : outwards(ball)) {
      const EdgeIndex hop = next_hops[from] = ball.next_hop(graph, from);
      on_route[from] = importance[hop] + on_route[edges[hop].to];
      const double share = traffic.share(from, egress);
      if (share == 0) continue;
      const double chance =
          traffic.pair_count() <= count
              ? 1
              : std::min(1.0, static_cast<double>(count) * share * (1 + on_route[from]) / 2);
      due += chance;
      if (due < 1) continue;
      due -= 1;
      EdgePath route{hop};
      while (edges[route.back()].to != egress) route.push_back(next_hops[edges[route.back()].to]);
      const std::size_t hops = route.size();
      parts[part].push_back({from, egress, share / chance, std::move(route), false, 1, hops});
    }
  });
  std::vector<SampledPair> pairs;
  for (std::vector<SampledPair>& part : parts) std::ranges::move(part, std::back_inserter(pairs));
  // Those that move first must be of all kinds.
  Random(0).shuffle(pairs);
  return pairs;
}

}  // namespace plantain
