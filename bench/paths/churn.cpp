// Drives many routers' path keepers through one network's churn, in virtual time, and measures their CPU.
// They take turns on one thread, so each finds the cache cold, as it does on a crowded machine.
#include "lab/scenario/churn.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>

#include "core/paths/path_keeper.hpp"
#include "timeline.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

struct Options {
  std::string topology;
  double upgraded = 0.8;
  double per_second = 5;
  double seconds = 60;
  std::size_t routers = 100;
  bool isolated = false;
  std::uint64_t seed = 1;
};

class Network {
 public:
  Network(const Graph& graph, const Options& options) : egresses_(upgraded_routers(graph)) {
    std::vector<NodeIndex> sources = egresses_;
    Random(options.seed).shuffle(sources);
    sources.resize(std::min(sources.size(), options.routers));
    for (const NodeIndex source : sources) keepers_.emplace_back(router_id(source), PathSettings{});
  }

  double size() const { return static_cast<double>(keepers_.size()); }

  void tell(const Moment& moment) {
    for (PathKeeper& keeper : keepers_) {
      costs.strike.time([&] { keeper.retarget(moment.latest, moment.settled, moment.at); });
    }
  }

  void run_jobs_before(Instant end) {
    for (bool busy = true; std::exchange(busy, false);) {
      for (PathKeeper& keeper : keepers_) {
        if (keeper.next_job() >= end) continue;
        busy = true;
        std::unique_ptr<PlanJob> job;
        costs.search.time([&] {
          job = keeper.take_job(keeper.next_job());
          if (job) job->run();
        });
        if (job) costs.adopt.time([&] { keeper.finish_job(std::move(job)); });
      }
    }
  }

  // Adds the share of the first few routers' flows that have changed path since the last call.
  void count_moved_flows() {
    const std::size_t watched = std::min<std::size_t>(keepers_.size(), 16);
    tables_.resize(watched);
    std::size_t moved = 0;
    for (std::size_t router = 0; router < watched; ++router) {
      const auto after = keepers_[router].table();
      const auto before = std::exchange(tables_[router], after);
      if (!before) continue;
      for (const NodeIndex egress : egresses_) moved += moved_buckets(*before, *after, router_id(egress));
    }
    moved_flows +=
        static_cast<double>(moved) / static_cast<double>(watched * egresses_.size() * kFlowBuckets);
  }

  // Of the pairs, the share that spread; and for each, the mean number of paths and cost of a flow's path.
  std::string quality() const {
    double pairs = 0;
    double spreading = 0;
    double paths = 0;
    double cost = 0;
    for (const PathKeeper& keeper : keepers_) {
      for (const NodeIndex egress : egresses_) {
        if (keeper.table()->group(router_id(egress)) == nullptr) continue;
        ++pairs;
        if (keeper.table()->status(router_id(egress)) == PairStatus::kFound) ++spreading;
        for (const PathInfo& path : keeper.table()->paths(router_id(egress))) {
          ++paths;
          cost += path.share * static_cast<double>(path.cost);
        }
      }
    }
    return fmt::format("{:.3f}% spread, {:.2f} paths, cost {:.2f}", 100 * spreading / pairs, paths / pairs,
                       cost / pairs);
  }

  Costs costs;
  double moved_flows = 0;

 private:
  static std::size_t moved_buckets(const PathTable& before, const PathTable& after, RouterId egress) {
    if (before.group(egress) == after.group(egress)) return 0;
    std::size_t moved = 0;
    for (std::uint64_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
      const std::uint64_t hash = bucket * (UINT64_MAX / kFlowBuckets + 1);
      const ByteView was = before.path_id(egress, hash);
      const ByteView is = after.path_id(egress, hash);
      if (!std::equal(was.begin(), was.end(), is.begin(), is.end())) ++moved;
    }
    return moved;
  }

  std::vector<NodeIndex> egresses_;
  std::deque<PathKeeper> keepers_;
  std::vector<std::shared_ptr<const PathTable>> tables_;
};

double heap_mib() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / (1U << 20U); }

void measure_start(Network& network, const GraphPtr& healthy) {
  const double heap_before = heap_mib();
  network.tell({Instant{}, healthy, healthy});
  network.run_jobs_before(Instant{900ms});
  const double to_pairs = network.costs.total();
  network.run_jobs_before(kNever);
  fmt::print(
      "start: {:.2f} ms a router to all pairs, {:.2f} ms to all paths (adopting {:.2f}); {:.2f} MiB; {}\n",
      to_pairs / network.size() / 1e3, network.costs.total() / network.size() / 1e3,
      network.costs.adopt.total() / network.size() / 1e3, (heap_mib() - heap_before) / network.size(),
      network.quality());
  network.costs = {};
}

void measure_churn(Network& network, const Scenario& scenario, const GraphPtr& healthy) {
  network.count_moved_flows();
  Instant last_change;
  for (Timeline timeline(scenario, healthy, Instant{10s}); !timeline.has_ended();) {
    const Moment& moment = timeline.next();
    network.run_jobs_before(moment.at);
    network.count_moved_flows();
    network.tell(moment);
    network.count_moved_flows();
    if (moment.is_change) last_change = moment.at;
  }
  network.run_jobs_before(last_change + 500ms);
  fmt::print("500 ms after churn: {}\n", network.quality());
  network.run_jobs_before(kNever);
  network.count_moved_flows();
  fmt::print("at rest:            {}\n", network.quality());

  Costs& costs = network.costs;
  const auto changes = static_cast<double>(scenario.events.size());
  const double calls = changes * network.size();
  fmt::print(
      "{} changes; {:.2f}% of flows move for each; control thread p50/p99: strike {:.0f}/{:.0f} us, "
      "adopt {:.0f}/{:.0f} us\n",
      changes, 100 * network.moved_flows / changes, costs.strike.percentile(0.5),
      costs.strike.percentile(0.99), costs.adopt.percentile(0.5), costs.adopt.percentile(0.99));
  fmt::print("strike {:.1f} + search {:.1f} + adopt {:.1f} = {:.1f} us per router per change\n",
             costs.strike.total() / calls, costs.search.total() / calls, costs.adopt.total() / calls,
             costs.total() / calls);
}

void run(const Options& options) {
  Scenario scenario{.topology = load_topology(options.topology), .seed = options.seed};
  add_churn(scenario, {.to = from_seconds(options.seconds),
                       .per_second = options.per_second,
                       .kinds = {EventKind::kLinkDown, EventKind::kLinkCut, EventKind::kCost},
                       .isolated = options.isolated});
  Graph graph = to_graph(scenario.topology);
  graph.modes = draw_modes(graph.modes.size(), options.upgraded, options.seed);
  const GraphPtr healthy = std::make_shared<const Graph>(std::move(graph));
  Network network(*healthy, options);
  const double heap_before = heap_mib();
  measure_start(network, healthy);
  measure_churn(network, scenario, healthy);
  network.costs = {};
  fmt::print("{:.2f} MiB a router after churn\n", (heap_mib() - heap_before) / network.size());
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("CPU and memory of path computation, from a cold start and under churn");
  app.add_option("topology", options.topology)->required();
  app.add_option("--upgraded", options.upgraded, "Share of the routers");
  app.add_option("--per-second", options.per_second, "Changes a second");
  app.add_option("--seconds", options.seconds, "Of churn, in virtual time");
  app.add_option("--routers", options.routers, "How many of the upgraded routers to run");
  app.add_flag("--isolated", options.isolated, "Undo each change before the next");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
