// What multipath costs in delay and buys in load: routes a traffic matrix over the paths and shares in
// the routers' own tables, and compares that with all-legacy routing. Flows are taken as divisible.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "core/paths/path_keeper.hpp"
#include "core/routing/route_tree.hpp"
#include "lab/traffic/traffic_model.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

struct Options {
  std::string topology;
  std::string demands;
  double upgraded = 0.8;
  std::uint64_t seeds = 5;
  PathSettings paths;
};

// The lab's peak traffic: 2 million flows, Zipf-skewed over flows and pairs.
std::vector<Demand> skewed_demands(const Topology& topology, std::uint64_t seed) {
  const TrafficModel model(
      {.topology = topology, .seed = seed, .duration = 10s, .traffic = {.flows = 2'000'000, .pps = 200'000}});
  std::vector<Demand> demands;
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    if (!is_bulk(model.streams()[stream].kind)) continue;
    for (std::uint64_t number = model.count_due(stream, 10s); number-- > 0;) {
      const PacketPlan packet = model.describe(packet_id(stream, number));
      demands.push_back({packet.source, packet.destination, 1});
    }
  }
  return demands;
}

std::shared_ptr<const PathTable> table_at_rest(const GraphPtr& graph, NodeIndex source,
                                               PathSettings settings) {
  if (graph->modes[source] == Mode::kLegacy) return std::make_shared<PathTable>();
  PathKeeper keeper(router_id(source), settings);
  keeper.retarget(graph, graph, {});
  while (keeper.next_job() != kNever) {
    std::unique_ptr<PlanJob> job = keeper.take_job(keeper.next_job());
    if (!job) continue;
    job->run();
    keeper.finish_job(std::move(job));
  }
  return keeper.table();
}

struct Figures {
  double median_ms = 0;  // Delay added to the traffic between upgraded routers.
  double p99_ms = 0;
  double busiest = 0;  // Against all-legacy routing: the fullest link,
  double top_ten = 0;  // and the ten fullest.
  double paths = 0;
};

class Loads {
 public:
  Loads(const Topology& topology, const GraphShape& shape) : utilisation_(shape.edges().size()) {
    for (const Edge& edge : shape.edges()) {
      links_.push_back(topology.links()[topology.links_of(edge.from)[raw(edge.port) - 1]]);
    }
  }

  // Returns the route's delay in milliseconds.
  double carry(const std::vector<EdgeIndex>& route, double traffic) {
    Duration delay{};
    for (const EdgeIndex edge : route) {
      utilisation_[edge] += traffic / links_[edge].capacity_mbps.value_or(1);
      delay += links_[edge].delay;
    }
    return to_seconds(delay) * 1e3;
  }

  double fullest(std::size_t count) const {
    std::vector<double> sorted = utilisation_;
    std::sort(sorted.rbegin(), sorted.rend());
    return std::accumulate(sorted.begin(), sorted.begin() + std::min(count, sorted.size()), 0.0);
  }

 private:
  std::vector<TopologyLink> links_;  // By edge.
  std::vector<double> utilisation_;
};

using WeightedValues = std::vector<std::pair<double, double>>;

double percentile(WeightedValues& values, double share) {
  std::sort(values.begin(), values.end());
  double left = 0;
  for (const auto& [value, weight] : values) left += share * weight;
  for (const auto& [value, weight] : values) {
    left -= weight;
    if (left <= 0) return value;
  }
  return 0;
}

Figures measure(const Topology& topology, const Options& options, std::uint64_t seed) {
  const std::size_t routers = topology.routers().size();
  const auto graph = std::make_shared<Graph>(to_graph(topology));
  graph->modes = draw_modes(routers, options.upgraded, seed);
  const GraphShape& shape = *graph->shape;
  const TrafficMatrix traffic(routers, options.demands.empty() ? skewed_demands(topology, seed)
                                                               : load_demands(options.demands, topology));
  Loads legacy(topology, shape);
  Loads mixed(topology, shape);
  WeightedValues added_ms;
  double pairs = 0;
  for (std::size_t source = 0; source < routers; ++source) {
    const RouteTree tree(*graph, source);
    const auto table = table_at_rest(graph, source, options.paths);
    for (std::size_t egress = 0; egress < routers; ++egress) {
      const double demand = traffic.share(source, egress);
      const double default_ms = legacy.carry(tree.route_to(shape, egress), demand);
      const std::vector<PathInfo> paths = table->paths(router_id(egress));
      if (paths.empty()) mixed.carry(tree.route_to(shape, egress), demand);
      pairs += paths.empty() ? 0 : 1;
      for (const PathInfo& path : paths) {
        std::vector<EdgeIndex> route;
        route.reserve(path.hops.size());
        for (const PathHop& hop : path.hops) route.push_back(shape.edge_at({hop.router, hop.port}));
        added_ms.emplace_back(mixed.carry(route, demand * path.share) - default_ms, demand * path.share);
      }
    }
  }
  return {percentile(added_ms, 0.5), percentile(added_ms, 0.99), mixed.fullest(1) / legacy.fullest(1),
          mixed.fullest(10) / legacy.fullest(10), static_cast<double>(added_ms.size()) / pairs};
}

void run(const Options& options) {
  const Topology topology = load_topology(options.topology);
  Figures mean;
  double worst = 0;
  const auto seeds = static_cast<double>(options.seeds);
  for (std::uint64_t seed = 1; seed <= options.seeds; ++seed) {
    const Figures stats = measure(topology, options, seed);
    for (const auto part :
         {&Figures::median_ms, &Figures::p99_ms, &Figures::busiest, &Figures::top_ten, &Figures::paths}) {
      mean.*part += stats.*part / seeds;
    }
    worst = std::max(worst, stats.busiest);
  }
  fmt::print(
      "{:.1f} paths; added delay {:.2f} ms median, {:.2f} p99; against legacy: fullest link {:.2f} "
      "(worst seed {:.2f}), ten fullest {:.2f}\n",
      mean.paths, mean.median_ms, mean.p99_ms, mean.busiest, worst, mean.top_ten);
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("Delay and link load under multipath, against all-legacy routing");
  app.add_option("topology", options.topology)->required();
  app.add_option("--demands", options.demands, "A REPETITA file. Default: the lab's skewed traffic");
  app.add_option("--upgraded", options.upgraded, "Share of the routers");
  app.add_option("--seeds", options.seeds, "Rollouts to average");
  app.add_option("--max-paths", options.paths.max_paths);
  app.add_option("--max-stretch", options.paths.max_stretch);
  CLI11_PARSE(app, argc, argv);
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
