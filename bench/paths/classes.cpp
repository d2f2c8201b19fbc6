// What one class costs a router under churn, and how often a partly upgraded network can honour it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/policy/class_keeper.hpp"
#include "timeline.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

struct Options {
  std::string topology;
  double upgraded = 0.5;
  double per_second = 5;
  double seconds = 60;
  std::size_t routers = 20;
  std::size_t tagged_one_in = 50;
  std::uint64_t seed = 1;
};

// A link's delay is its cost times a half to one and a half.
GraphPtr with_tags_and_delays(Graph graph, const Options& options, LinkDelays& delays) {
  const GraphShape& shape = *graph.shape;
  Random random(options.seed);
  std::vector<RouterId> routers;
  std::vector<Link> links;
  StatedLabels labels;
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    DelayReport report;
    for (EdgeIndex out = shape.first_edge(node); out < shape.end_edge(node); ++out) {
      const Link link{shape.near_end(out), shape.far_end(out)};
      if (link.b < link.a) continue;
      links.push_back(link);
      if (random.below(options.tagged_one_in) == 0)
        labels.tags.push_back({"tag", link.a.router, {link.a.port}});
      report.links.push_back(
          {link.a.port, DelayUnits(1 + graph.costs[out] * (50 + random.below(100)) / 100)});
    }
    delays.hear(routers.emplace_back(shape.id_of(node)), report);
  }
  graph.shape = std::make_shared<GraphShape>(routers, links, labels);
  graph.modes = draw_modes(routers.size(), options.upgraded, options.seed);
  return std::make_shared<const Graph>(std::move(graph));
}

struct Source {
  void follow(const Moment& moment) {
    const auto advance = [&] {
      keeper.advance(classes, {moment.latest, moment.settled}, delays, none, moment.at);
    };
    costs.strike.time(advance);
    while (std::unique_ptr<PlanJob> job = keeper.take_job()) {
      costs.search.time([&] { job->run(); });
      costs.adopt.time([&] { keeper.finish_job(std::move(job)), advance(); });
    }
  }

  ClassKeeper keeper;
  std::vector<ClassSettings> classes;
  const LinkDelays& delays;
  Costs& costs;
  std::shared_ptr<const PathTable> none = std::make_shared<PathTable>();
};

void measure(const ClassSettings& settings, const Scenario& scenario, const Options& options) {
  LinkDelays delays;
  const GraphPtr healthy = with_tags_and_delays(to_graph(scenario.topology), options, delays);
  std::vector<NodeIndex> nodes = upgraded_routers(*healthy);
  Random(options.seed).shuffle(nodes);
  nodes.resize(std::min(nodes.size(), options.routers));
  Costs costs;
  double to_start = 0;
  std::array<double, kClassStatusWords.size()> statuses{};
  for (const NodeIndex node : nodes) {
    Source source{ClassKeeper(router_id(node)), {settings}, delays, costs};
    const double before = costs.total();
    source.follow({Instant{}, healthy, healthy});
    source.follow({Instant{2s}, healthy, healthy});
    to_start += costs.total() - before;
    for (const auto& route : *routed_class(*source.keeper.table(), 0)->routes) {
      if (route) ++statuses.at(raw(route->status));
    }
    Moment last{Instant{2s}, healthy, healthy};
    for (Timeline timeline(scenario, healthy, Instant{10s}); !timeline.has_ended();) {
      const Moment& next = timeline.next();
      source.follow({next.at, last.latest, last.settled});
      source.follow(last = next);
    }
  }
  const auto sources = static_cast<double>(nodes.size());
  fmt::print("{}{}: start {:.1f} ms, {:.0f} us a change, p99 to strike out {:.0f} us;",
             kPathChoiceWords.at(raw(settings.paths)), settings.avoid.empty() ? "" : " with avoid",
             to_start / sources / 1e3,
             (costs.total() - to_start) / sources / static_cast<double>(scenario.events.size()),
             costs.strike.percentile(0.99));
  const double pairs = std::accumulate(statuses.begin(), statuses.end(), 0.0);
  for (std::size_t status = 0; status < statuses.size(); ++status) {
    if (statuses[status] > 0)
      fmt::print(" {:.1f}% {}", 100 * statuses[status] / pairs, kClassStatusWords[status]);
  }
  fmt::print("\n");
}

void run(const Options& options) {
  Scenario scenario{.topology = load_topology(options.topology), .seed = options.seed};
  add_churn(scenario, {.to = from_seconds(options.seconds),
                       .per_second = options.per_second,
                       .kinds = {EventKind::kLinkDown, EventKind::kLinkCut, EventKind::kCost}});
  measure({{0}, PathChoice::kShortest}, scenario, options);
  measure({{0}, PathChoice::kShortest, {"tag"}}, scenario, options);
  measure({{0}, PathChoice::kFastest}, scenario, options);
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  plantain::Options options;
  CLI::App app("CPU of one class's paths under churn, and the share of pairs for which it is honoured");
  app.add_option("topology", options.topology)->required();
  app.add_option("--upgraded", options.upgraded, "Share of the routers");
  app.add_option("--per-second", options.per_second, "Changes a second");
  app.add_option("--seconds", options.seconds, "Of churn, in virtual time");
  app.add_option("--routers", options.routers, "How many of the upgraded routers to run");
  app.add_option("--tagged-one-in", options.tagged_one_in, "Of the links")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  plantain::run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
