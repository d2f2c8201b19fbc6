#include "tools/plan/upgrade_order.hpp"

#include <algorithm>
#include <cmath>
#include <queue>
#include <tuple>

#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

constexpr std::size_t kStages = 5;
constexpr std::size_t kMaxPairsPerStage = 10'000;
constexpr std::size_t kMinSources = 8;
// Sums of equal shares differ in their last bits, which must not decide a tie.
constexpr double kShareResolution = 1e12;

// `hops` holds each router's distance from the nearest upgraded one.
void note_upgrade(const GraphShape& shape, NodeIndex upgraded, std::vector<std::size_t>& hops) {
  hops[upgraded] = 0;
  for (std::queue<NodeIndex> nearer({upgraded}); !nearer.empty(); nearer.pop()) {
    const NodeIndex node = nearer.front();
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      const NodeIndex next = shape.edges()[edge].to;
      if (hops[next] <= hops[node] + 1) continue;
      hops[next] = hops[node] + 1;
      nearer.push(next);
    }
  }
}

struct Spread {
  double traffic = 0;
  bool sampled = false;
};

Graph after(Graph graph, std::span<const NodeIndex> upgrades) {
  for (const NodeIndex router : upgrades) graph.modes[router] = Mode::kMultipath;
  return graph;
}

// The traffic of pairs that have two disjoint paths is summed exactly. Only the share of it that legacy
// routers will carry, which is nearly all, comes from a sample.
Spread spread_in(const Graph& graph, std::span<const RouterIndex> mesh, const TrafficMatrix& traffic) {
  const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
  std::vector<NodeIndex> sources;
  double meshed = 0;
  for (const NodeIndex from : upgraded) {
    double sent = 0;
    for (const NodeIndex to : upgraded) sent += mesh[from] == mesh[to] ? traffic.share(from, to) : 0;
    if (sent > 0) sources.push_back(from);
    meshed += sent;
  }
  const std::size_t all = sources.size();
  Random(0).shuffle(sources);
  sources.resize(std::min(all, std::max(kMinSources, kMaxPairsPerStage / upgraded.size())));
  const Census census = take_census(graph, sources, mesh, traffic);
  const double counted = census.upgraded().traffic - census.no_disjoint_paths.traffic;
  return {counted > 0 ? meshed * census.spreading.traffic / counted : 0, sources.size() < all};
}

}  // namespace

// Each step takes the router that exchanges the most traffic with those upgraded before it, counting only
// pairs that have two paths. Among equals it takes a junction, where a path can leave the default route,
// and then the farthest from any upgraded router, since a long legacy stretch is seldom a default route.
std::vector<NodeIndex> propose_order(const Graph& graph, std::span<const RouterIndex> mesh,
                                     const TrafficMatrix& traffic) {
  const auto exchanged = [&](std::size_t a, std::size_t b) {
    return mesh[a] == mesh[b] ? traffic.share(a, b) + traffic.share(b, a) : 0;
  };
  std::vector<NodeIndex> order;
  std::vector<double> gain(mesh.size());
  std::vector<double> potential(mesh.size());
  for (std::size_t router = 0; router < mesh.size(); ++router) {
    if (graph.modes[router] == Mode::kMultipath) continue;
    order.push_back(router);
    for (std::size_t other = 0; other < mesh.size(); ++other) {
      potential[router] += exchanged(router, other);
      if (graph.modes[other] == Mode::kMultipath) gain[router] += exchanged(router, other);
    }
  }
  std::vector<std::size_t> hops(mesh.size(), mesh.size());
  for (const NodeIndex router : upgraded_routers(graph)) note_upgrade(*graph.shape, router, hops);
  const auto merit = [&](NodeIndex router) {
    return std::tuple(std::llround(gain[router] * kShareResolution),
                      std::llround(potential[router] * kShareResolution),
                      graph.shape->end_edge(router) - graph.shape->first_edge(router), hops[router], -router);
  };
  for (auto next = order.begin(); next != order.end(); ++next) {
    std::iter_swap(next,
                   std::max_element(next, order.end(), [&](auto a, auto b) { return merit(a) < merit(b); }));
    note_upgrade(*graph.shape, *next, hops);
    for (auto later = next + 1; later != order.end(); ++later) gain[*later] += exchanged(*later, *next);
  }
  return order;
}

std::vector<RolloutStage> compare_with_random(const Graph& graph, std::span<const NodeIndex> order,
                                              std::span<const RouterIndex> mesh, const TrafficMatrix& traffic,
                                              const CapacityModel* model, std::uint64_t seed) {
  std::vector<std::vector<NodeIndex>> random_orders(kRandomOrders, {order.begin(), order.end()});
  Random random(seed);
  for (std::vector<NodeIndex>& random_order : random_orders) random.shuffle(random_order);

  const std::size_t already = graph.modes.size() - order.size();
  std::vector<RolloutStage> stages;
  for (std::size_t fifths = 1; fifths < kStages; ++fifths) {
    const std::size_t upgraded = (graph.modes.size() * fifths + kStages / 2) / kStages;
    if (upgraded <= (stages.empty() ? already : stages.back().upgraded)) continue;
    const Graph as_proposed = after(graph, order.first(upgraded - already));
    const Spread proposed = spread_in(as_proposed, mesh, traffic);
    RolloutStage stage{upgraded, proposed.traffic, 0, proposed.sampled};
    if (model != nullptr) stage.proposed_capacity = model->estimate(as_proposed).rollout;
    for (const std::span<const NodeIndex> random_order : random_orders) {
      const Graph as_drawn = after(graph, random_order.first(upgraded - already));
      const Spread by_chance = spread_in(as_drawn, mesh, traffic);
      stage.random += by_chance.traffic / kRandomOrders;
      stage.sampled |= by_chance.sampled;
      if (model != nullptr)
        stage.random_capacity =
            stage.random_capacity.value_or(0) + model->estimate(as_drawn).rollout / kRandomOrders;
    }
    stages.push_back(stage);
  }
  return stages;
}

}  // namespace plantain
