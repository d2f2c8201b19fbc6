// Starts one router's path keeper behind each of many drawn obstacles, and measures the CPU until every
// pair is decided.
#include "paths/obstacles.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <map>

#include "core/forward/path_table.hpp"
#include "core/paths/path_keeper.hpp"
#include "lab/scenario/event.hpp"

namespace plantain {
namespace {

struct Options {
  RouterIndex routers = 420;
  RouterIndex near_mesh = 0;
  std::uint64_t seed = 0;
  std::uint64_t draws = 100;
  double give_up = 10;
};

struct Result {
  std::map<PairStatus, std::size_t> pairs;
  double last_found = 0;  // In CPU seconds.
  double decided = 0;
  std::uint64_t pair_costs = 0;
};

double run_job(PathKeeper& keeper, Instant& now) {
  now = std::max(now, keeper.next_job());
  const std::clock_t start = std::clock();
  if (std::unique_ptr<PlanJob> job = keeper.take_job(now)) {
    job->run();
    keeper.finish_job(std::move(job));
  }
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  now += from_seconds(seconds);
  return seconds;
}

Result measure(const GraphPtr& graph, double give_up) {
  const RouterIndex source = graph->modes.size() - 1;
  PathKeeper keeper(router_id(source), {});
  Instant now;
  keeper.retarget(graph, graph, now);
  Result result;
  do {
    result.decided += run_job(keeper, now);
    const std::size_t found_before = result.pairs[PairStatus::kFound];
    result.pairs.clear();
    for (RouterIndex egress = 0; egress < source; ++egress)
      ++result.pairs[keeper.table()->status(router_id(egress))];
    if (result.pairs[PairStatus::kFound] > found_before) result.last_found = result.decided;
  } while (result.pairs[PairStatus::kUndecided] != 0 && keeper.next_job() != kNever &&
           result.decided < give_up);
  for (RouterIndex egress = 0; egress < source; ++egress) {
    for (const PathInfo& path : keeper.table()->paths(router_id(egress)))
      result.pair_costs += path.in_pair ? path.cost : 0;
  }
  return result;
}

void run(const Options& options) {
  fmt::print("seed last_found_s decided_s found impossible undecided pair_costs\n");
  for (std::uint64_t seed = options.seed; seed < options.seed + options.draws; ++seed) {
    const auto graph =
        std::make_shared<const Graph>(testing::ObstacleDraw::graph(seed, options.routers, options.near_mesh));
    Result result = measure(graph, options.give_up);
    fmt::print("{} {:.3f} {:.3f} {} {} {} {}\n", seed, result.last_found, result.decided,
               result.pairs[PairStatus::kFound], result.pairs[PairStatus::kImpossible],
               result.pairs[PairStatus::kUndecided], result.pair_costs);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("CPU that a source behind an obstacle needs for its pairs");
  app.add_option("--routers", options.routers)->check(CLI::Range(40, 60'000));
  app.add_option("--near-mesh", options.near_mesh, "How many of them are in a mesh on the source's side");
  app.add_option("--seed", options.seed, "Of the first draw");
  app.add_option("--draws", options.draws);
  app.add_option("--give-up", options.give_up, "CPU seconds for one draw");
  CLI11_PARSE(app, argc, argv);
  if (options.near_mesh > options.routers / 2)
    throw std::invalid_argument("--near-mesh is over half of --routers");
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
