// How much a scenario's network carries, how soon and how calmly, in the model without packets.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "lab/scenario/scenario_file.hpp"
#include "tools/plan/load_model.hpp"

namespace plantain {
namespace {

struct Options {
  std::string scenario;
  double load = 0;
  double upgraded = 0;
  std::uint64_t seed = 0;
  int seconds = 20;
  std::size_t failures = 0;
  bool fails_hubs = false;
  bool finds_most = false;
  bool is_verbose = false;
  LoadModelSettings model{.bytes_per_second = 1.3e8, .threads = 6};
};

std::vector<Demand> demands_of(const Scenario& scenario, std::uint64_t seed) {
  std::vector<Demand> demands;
  demands.reserve(scenario.traffic.demands.size());
  for (const PairDemand& demand : scenario.traffic.demands)
    demands.push_back({demand.pair.source, demand.pair.destination, demand.amount});
  std::vector<double> weights = scenario.traffic.weights;
  std::mt19937_64 random(seed);
  if (seed != 0)
    std::ranges::generate(weights, [&] { return std::lognormal_distribution<double>()(random); });
  for (std::size_t from = 0; from < weights.size(); ++from) {
    for (std::size_t to = 0; to < weights.size(); ++to) {
      if (from != to) demands.push_back({RouterIndex(from), RouterIndex(to), weights[from] * weights[to]});
    }
  }
  return demands;
}

// Sums up a run of ticks, and its second half apart.
void watch(LoadModel& model, int ticks, bool is_verbose) {
  int last_loss = 0;
  std::size_t reports = 0;
  double lost_ms = 0;
  LoadTick late;
  for (int tick = 1; tick <= ticks; ++tick) {
    const LoadTick now = model.tick();
    if (is_verbose) {
      fmt::print("{:5.1f} s lost {:.4f} fullest {:.3f} moved {:.4f} cost {:.3f} priced {} reports {}\n",
                 tick / 10.0, now.lost_share, now.fullest_link, now.moved_share, now.mean_cost,
                 now.priced_links, now.reports);
    }
    if (now.lost_share > 0.001) last_loss = tick;
    lost_ms += 100 * now.lost_share;
    reports += now.reports;
    if (2 * tick <= ticks) continue;
    late = {std::max(late.lost_share, now.lost_share),
            std::max(late.fullest_link, now.fullest_link),
            late.moved_share + now.moved_share,
            now.mean_cost,
            now.priced_links,
            late.reports + now.reports};
  }
  const double late_seconds = ticks / 20.0;
  fmt::print(
      "99.9% from {:.1f} s, {:.1f} ms of traffic lost, {} reports; later: lost {:.3f}%, fullest {:.3f}, "
      "{:.3f}% moved and {:.1f} "
      "reports a "
      "second, {} links priced, cost {:.3f}\n",
      last_loss / 10.0, lost_ms, reports, 100 * late.lost_share, late.fullest_link,
      100 * late.moved_share / late_seconds, static_cast<double>(late.reports) / late_seconds,
      late.priced_links, late.mean_cost);
}

// Fails each of the busiest links in turn, or the routers that they leave.
void fail_busiest(LoadModel& model, const GraphPtr& graph, const std::vector<double>& capacities,
                  const Options& options) {
  const std::vector<double> fullness = model.fullness();
  const GraphShape& shape = *graph->shape;
  std::vector<EdgeIndex> edges(fullness.size());
  std::iota(edges.begin(), edges.end(), 0);
  std::ranges::sort(edges, std::greater(), [&](EdgeIndex edge) { return fullness[edge] * capacities[edge]; });
  for (const EdgeIndex busy : std::span(edges).first(std::min(options.failures, edges.size()))) {
    auto broken = std::make_shared<Graph>(*graph);
    for (EdgeIndex edge = 0; edge < edges.size(); ++edge) {
      if (options.fails_hubs ? shape.edges()[edge].from != shape.edges()[busy].from : edge != busy) continue;
      broken->costs.set(edge, kUnusable);
      broken->costs.set(shape.edges()[edge].reverse, kUnusable);
    }
    model.change(broken);
    fmt::print("down: ");
    watch(model, 10 * options.seconds, options.is_verbose);
    model.change(graph);
    fmt::print("  up: ");
    watch(model, 10 * options.seconds, false);
  }
}

void run(const Options& options) {
  const Scenario scenario = load_scenario(options.scenario);
  const std::size_t routers = scenario.modes.size();
  const auto graph = std::make_shared<Graph>(to_graph(scenario.topology));
  graph->modes = options.upgraded > 0 ? draw_modes(routers, options.upgraded, options.seed) : scenario.modes;
  const std::vector<double> capacities = edge_capacities(scenario.topology, *graph->shape);
  LoadModel model(graph, capacities, TrafficMatrix(routers, demands_of(scenario, options.seed)),
                  options.model);
  const double load = options.load > 0 ? options.load : scenario.capacity.value().load;
  if (options.finds_most) return fmt::print("carries {:.2f}\n", model.most_load(load));
  model.set_load(load);
  watch(model, 10 * options.seconds, options.is_verbose);
  fail_busiest(model, graph, capacities, options);
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("What a scenario's network carries when shares follow load, in a model without packets");
  app.add_option("scenario", options.scenario, "With `weights` or `demands`")->required();
  app.add_option("--load", options.load, "Default: the scenario's");
  app.add_option("--upgraded", options.upgraded, "Draw a rollout of this share");
  app.add_option("--seed", options.seed, "For that rollout, and for new weights");
  app.add_option("--seconds", options.seconds, "To watch each state for");
  app.add_option("--failures", options.failures, "Then fail this many of the busiest links in turn");
  app.add_flag("--hubs", options.fails_hubs, "Fail their routers instead");
  app.add_flag("--most", options.finds_most, "Find the most load that is carried");
  app.add_flag("--verbose", options.is_verbose, "Print every tick");
  app.add_option("--max-paths", options.model.paths.max_paths);
  app.add_option("--max-detour", options.model.paths.max_detour);
  app.add_option("--follows-load", options.model.follows_load);
  app.add_option("--any-ends", options.model.has_any_ends);
  app.add_option("--report-ticks", options.model.report_ticks, "Of 100 ms, that a price takes to arrive");
  app.add_option("--bytes-per-second", options.model.bytes_per_second, "Of all traffic");
  app.add_option("--threads", options.model.threads);
  CLI11_PARSE(app, argc, argv);
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
