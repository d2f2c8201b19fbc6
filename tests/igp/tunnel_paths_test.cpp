#include <gtest/gtest.h>

#include <set>

#include "core/paths/path_keeper.hpp"
#include "core/paths/path_planner.hpp"
#include "igp/drawn_rollout.hpp"

namespace plantain {
namespace {

bool repeats_any_router(const GraphShape& shape, EdgeSpan path) {
  std::set<NodeIndex> upgraded{shape.edges()[path.front()].from};
  std::set<LabelIndex> stock;
  return !std::ranges::all_of(path, [&](EdgeIndex edge) {
    return upgraded.insert(shape.edges()[edge].to).second &&
           std::ranges::all_of(shape.stock_routers().of(edge),
                               [&](LabelIndex router) { return stock.insert(router).second; });
  });
}

// By egress: the physical links of each path from the first node, a bit for each.
std::vector<std::set<std::uint64_t>> every_path(const GraphShape& shape) {
  std::vector<std::set<std::uint64_t>> found(shape.node_count());
  EdgePath path;
  const std::function<void(NodeIndex, std::uint64_t)> extend = [&](NodeIndex node, std::uint64_t links) {
    found[node].insert(links);
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      path.push_back(edge);
      std::uint64_t more = links;
      for (const LabelIndex group : shape.risk_groups().of(edge)) more |= std::uint64_t{1} << group;
      if (!repeats_any_router(shape, path)) extend(shape.edges()[edge].to, more);
      path.pop_back();
    }
  };
  extend(0, 0);
  return found;
}

TEST(TunnelPaths, ShareNoPhysicalLinkWheneverBruteForceFindsSuchAPair) {
  std::array<int, 2> outcomes{};
  for (unsigned seed = 0; seed < 400; ++seed) {
    const Graph graph = DrawnRollout(seed, 16).graph();
    if (graph.shape->stock_routers().empty()) continue;
    const auto paths = every_path(*graph.shape);
    PathPlanner planner(graph, 0, {});
    for (std::size_t egress = 1; egress < paths.size(); ++egress) {
      bool exists = false;
      for (const std::uint64_t a : paths[egress]) {
        for (const std::uint64_t b : paths[egress]) exists |= (a & b) == 0;
      }
      const PathPlan plan = planner.plan(egress, kFirstEffort, Separation::kThorough);
      ASSERT_EQ(plan.status == PairStatus::kFound &&
                    shared_risks(*graph.shape, plan.paths[0], plan.paths[1]).empty(),
                exists)
          << seed;
      ++outcomes.at(exists);
    }
  }
  EXPECT_GT(std::min(outcomes[0], outcomes[1]), 100);
}

// The keeper holds paths from one graph to the next, and the same ports then cross other routers.
TEST(TunnelPaths, InUseCrossNoStockRouterTwiceWhileTunnelsMoveAndFail) {
  std::size_t seen = 0;
  for (unsigned seed = 0; seed < 60; ++seed) {
    DrawnRollout drawn(seed, 30);
    const IgpMap map = drawn.map();
    std::vector<Tunnel> tunnels = choose_tunnels(map);
    PathKeeper keeper(map.upgraded().begin()->first, {.max_stretch = 3});
    std::mt19937 random(seed);
    for (Instant now; now < Instant(60s); now += 10s) {
      const auto graph = std::make_shared<Graph>(graph_of(map, tunnels));
      for (int failure = 0; failure < 8; ++failure)
        graph->costs.set(random() % graph->costs.size(), kUnusable);
      const auto check = [&] {
        for (const auto& [egress, node] : map.upgraded()) {
          for (const PathInfo& path : keeper.table()->paths(egress)) {
            EdgePath edges;
            for (const PathHop& hop : path.hops)
              edges.push_back(graph->shape->edge_at({hop.router, hop.port}));
            EXPECT_FALSE(repeats_any_router(*graph->shape, edges)) << seed;
            ++seen;
          }
        }
      };
      keeper.retarget(graph, graph, now);
      check();
      while (std::unique_ptr<PlanJob> job = keeper.take_job(now + 5s)) {
        job->run();
        keeper.finish_job(std::move(job));
        check();
      }
      for (int move = 0; move < 8; ++move)
        tunnels[random() % tunnels.size()].stock_routers.emplace_back("detour");
    }
  }
  EXPECT_GT(seen, 10'000U);
}

}  // namespace
}  // namespace plantain
