// Draws risk groups over a map, and measures what some sources' pairs share, and the CPU that they take, at
// each degree of separation.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "core/paths/path_planner.hpp"
#include "paths/drawn_risks.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

struct Options {
  std::string map;
  std::string kind = "trenches";
  double upgraded = 0.5;
  unsigned groups = 1000;
  unsigned each = 2;
  unsigned sources = 10;
  std::uint64_t seed = 1;
};

Graph draw(const Options& options, Random& random) {
  const Topology map = load_topology(options.map);
  if (options.kind == "tunnels") return to_graph(as_tunnels(map, options.upgraded, random));
  return partly_upgraded(options.kind == "trenches"
                             ? with_trenches(map, random)
                             : with_scattered_risks(map, options.groups, options.each, random),
                         options.upgraded, random);
}

void measure(const Graph& graph, std::span<const NodeIndex> sources, Separation separation,
             const char* name) {
  std::size_t pairs = 0;
  std::size_t sharing = 0;
  std::size_t shared = 0;
  std::uint64_t most_work = 0;
  std::vector<double> seconds;
  for (const NodeIndex source : sources) {
    std::vector<PathPlan> plans;
    const std::clock_t start = std::clock();
    PathPlanner planner(graph, source, {.max_paths = 2});
    for (const NodeIndex egress : upgraded_routers(graph)) {
      if (egress != source) plans.push_back(planner.plan(egress, kMostEffort, separation));
    }
    seconds.push_back(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    most_work = std::max(most_work, planner.work());
    for (const PathPlan& plan : plans) {
      if (plan.status != PairStatus::kFound) continue;
      const std::size_t count = shared_risks(*graph.shape, plan.paths[0], plan.paths[1]).size();
      ++pairs;
      sharing += count > 0 ? 1 : 0;
      shared += count;
    }
  }
  std::ranges::sort(seconds);
  fmt::print("{} {} {} {} {:.3f} {:.3f} {}\n", name, pairs, sharing, shared, seconds[seconds.size() / 2],
             seconds.back(), most_work);
}

void run(const Options& options) {
  Random random(options.seed);
  const Graph graph = draw(options, random);
  const std::vector<NodeIndex> upgraded = upgraded_routers(graph);
  if (upgraded.empty()) throw std::invalid_argument("no router is upgraded");
  std::vector<NodeIndex> sources(options.sources);
  for (NodeIndex& source : sources) source = upgraded[random.below(upgraded.size())];
  fmt::print("separation pairs sharing groups_shared median_s worst_s most_work\n");
  measure(graph, sources, Separation::kNone, "none");
  measure(graph, sources, Separation::kQuick, "quick");
  measure(graph, sources, Separation::kThorough, "thorough");
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("What pairs share among drawn risk groups, and the CPU that a source needs");
  app.add_option("map", options.map)->required();
  app.add_option("--kind", options.kind)->check(CLI::IsMember({"trenches", "tunnels", "scattered"}));
  app.add_option("--upgraded", options.upgraded)->check(CLI::Range(0.0, 1.0));
  app.add_option("--groups", options.groups, "How many are scattered")->check(CLI::Range(16, 1'000'000));
  app.add_option("--each", options.each, "How many of those each link is in")->check(CLI::Range(1, 16));
  app.add_option("--sources", options.sources)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
