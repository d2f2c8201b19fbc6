#include "core/paths/path_keeper.hpp"

#include <gtest/gtest.h>

#include "paths/brute_force.hpp"

namespace plantain::testing {
namespace {

constexpr RouterId kSelf{1};
constexpr NodeIndex kSource = 0;

Route route_of(const PathInfo& path, const Graph& graph) {
  Route route;
  for (const PathHop& hop : path.hops) route.push_back(graph.shape->edge_at({hop.router, hop.port}));
  return route;
}

// One keeper under a drawn graph, with its jobs run by hand.
struct Bench {
  explicit Bench(unsigned seed, unsigned max_routers = 13) : graphs(seed), latest(graphs.draw(max_routers)) {
    latest.modes[kSource] = Mode::kMultipath;
    settle();
  }

  void announce() { keeper.retarget(std::make_shared<Graph>(latest), std::make_shared<Graph>(settled), now); }

  void settle() {
    settled = latest;
    const GraphPtr both = std::make_shared<Graph>(latest);
    keeper.retarget(both, both, now);
  }

  void advance_job() {
    if (job) return keeper.finish_job(std::move(job));
    if (keeper.next_job() == kNever) return;
    now = std::max(now, keeper.next_job());
    job = keeper.take_job(now);
    if (job) job->run();
  }

  void finish_all() {
    for (int steps = 0; job || keeper.next_job() != kNever; ++steps) {
      ASSERT_LT(steps, 100) << "the keeper never rests";
      advance_job();
    }
  }

  void take_random_step() {
    now += graphs.below(300) * 1ms;
    const unsigned kind = graphs.below(20);
    if (kind < 7) return advance_job();
    if (kind < 10) return settle();
    if (kind == 10) {
      graphs.rewire(latest);
      return settle();
    }
    if (kind == 11) {
      latest.modes[1 + graphs.below(latest.modes.size() - 1)] = static_cast<Mode>(graphs.below(2));
    } else {
      graphs.change_link(latest);
      if (kind == 12) graphs.change_link(settled);
    }
    announce();
  }

  // The IDs that 64 flows, one in each bucket, are stamped with.
  std::vector<Bytes> stamps(RouterId egress) const {
    std::vector<Bytes> ids;
    for (std::uint64_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
      const ByteView id = keeper.table()->path_id(egress, bucket << 58U);
      ids.emplace_back(id.begin(), id.end());
    }
    return ids;
  }

  SmallGraphs graphs;
  Graph latest;
  Graph settled;
  Instant now;
  PathKeeper keeper{kSelf, {}};
  std::unique_ptr<PlanJob> job;
};

void expect_true_to(const Graph& graph, const PathTable& table) {
  const BruteForce model(graph);
  for (std::size_t node = 1; node < graph.modes.size(); ++node) {
    const RouterId egress = graph.shape->id_of(node);
    const std::vector<PathInfo> paths = table.paths(egress);
    double shares = 0;
    for (const PathInfo& path : paths) {
      ASSERT_EQ(graph.modes[node], Mode::kMultipath);
      ASSERT_TRUE(model.is_carriable(route_of(path, graph), kSource, node));
      for (const PathHop& hop : path.hops)
        ASSERT_EQ(hop.mode, graph.modes[*graph.shape->node_of(hop.router)]);
      ASSERT_EQ(path.id, encode_path_id(path.hops, egress));
      shares += path.share;
    }
    ASSERT_EQ(shares, paths.empty() ? 0 : 1);
    if (table.status(egress) != PairStatus::kFound) continue;
    ASSERT_TRUE(model.are_disjoint(route_of(paths.at(0), graph), route_of(paths.at(1), graph)));
    ASSERT_GE(std::min(paths[0].share, paths[1].share), 0.2);
  }
}

// Every pair that exists is in use, and so is a shortest path.
void expect_at_rest(const Graph& graph, const PathTable& table) {
  const BruteForce model(graph);
  for (std::size_t node = 1; node < graph.modes.size(); ++node) {
    const RouterId egress = graph.shape->id_of(node);
    ASSERT_EQ(name_of(table.status(egress)), name_of(model.status(kSource, node))) << "egress " << node;
    if (graph.modes[node] == Mode::kLegacy || !is_clean(model.shortest(kSource, node))) continue;
    Cost cheapest = kUnusable;
    for (const PathInfo& path : table.paths(egress)) cheapest = std::min(cheapest, path.cost);
    ASSERT_EQ(cheapest, model.shortest(kSource, node)) << "egress " << node;
  }
}

TEST(PathKeeper, UsesOnlyCarriablePathsUnderChurnAndFindsEveryPairAfterIt) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    Bench bench(seed);
    for (int step = 1; step <= 60; ++step) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " step " << step);
      bench.take_random_step();
      if (step % 20 == 0) {
        bench.settle();
        ASSERT_NO_FATAL_FAILURE(bench.finish_all());
        ASSERT_NO_FATAL_FAILURE(expect_at_rest(bench.latest, *bench.keeper.table()));
      }
      ASSERT_NO_FATAL_FAILURE(expect_true_to(bench.latest, *bench.keeper.table()));
      ASSERT_NO_FATAL_FAILURE(expect_true_to(bench.settled, *bench.keeper.table()));
    }
  }
}

void expect_fewest_shared_risks(const Graph& graph, const PathTable& table) {
  const BruteForce model(graph);
  for (std::size_t node = 1; node < graph.modes.size(); ++node) {
    const RouterId egress = graph.shape->id_of(node);
    if (table.status(egress) != PairStatus::kFound) continue;
    const std::vector<PathInfo> paths = table.paths(egress);
    ASSERT_EQ(model.shared_risks(route_of(paths[0], graph), route_of(paths[1], graph)),
              model.fewest_shared_risks(kSource, node))
        << "egress " << node;
  }
}

TEST(PathKeeper, SharesTheFewestRiskGroupsAfterLinksAndGroupsHaveChanged) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    Bench bench(seed);
    for (int step = 0; step < 60; ++step) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " step " << step);
      if (step % 25 == 0 || bench.latest.shape->risk_groups().empty()) {
        bench.graphs.draw_risk_groups(bench.latest);
        bench.settle();
      }
      bench.take_random_step();
      if (step % 6 == 5) {
        bench.settle();
        ASSERT_NO_FATAL_FAILURE(bench.finish_all());
        ASSERT_NO_FATAL_FAILURE(expect_at_rest(bench.latest, *bench.keeper.table()));
        ASSERT_NO_FATAL_FAILURE(expect_fewest_shared_risks(bench.latest, *bench.keeper.table()));
      }
      ASSERT_NO_FATAL_FAILURE(expect_true_to(bench.latest, *bench.keeper.table()));
    }
  }
}

TEST(PathKeeper, StillFindsEveryPairAfterIdleSparesHaveBeenDropped) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    Bench bench(seed);
    for (int step = 1; step <= 2000; ++step) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " step " << step);
      if (step % 50 == 0) bench.graphs.change_link(bench.latest);
      bench.settle();
      ASSERT_NO_FATAL_FAILURE(bench.finish_all());
      if (step % 50 == 49) {
        ASSERT_NO_FATAL_FAILURE(expect_at_rest(bench.latest, *bench.keeper.table()));
      }
    }
  }
}

TEST(PathKeeper, FollowsChangesAndTheirRepairsAmongManyStretches) {
  for (unsigned seed = 0; seed < 400; ++seed) {
    Bench bench(seed, 32);
    const Graph healthy = bench.latest;
    for (int step = 0; step < 60; ++step) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " step " << step);
      const unsigned kind = bench.graphs.below(6);
      if (kind == 0) bench.finish_all();
      if (kind == 1) bench.settle();
      if (kind >= 4) bench.graphs.change_link(bench.latest);
      for (EdgeIndex edge = 0; (kind == 2 || kind == 3) && edge < healthy.costs.size(); ++edge) {
        if (bench.graphs.below(2) == 0) bench.latest.costs.set(edge, healthy.costs[edge]);
      }
      bench.announce();
      ASSERT_NO_FATAL_FAILURE(expect_true_to(bench.latest, *bench.keeper.table()));
      ASSERT_NO_FATAL_FAILURE(expect_true_to(bench.settled, *bench.keeper.table()));
    }
  }
}

TEST(PathKeeper, RevivesPathsWithoutASearchWhenAChangeIsUndone) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    Bench bench(seed);
    bench.finish_all();
    const auto before = bench.keeper.table();
    const Graph original = bench.latest;
    bench.graphs.change_link(bench.latest);
    bench.settle();
    bench.latest = original;
    bench.settle();
    for (std::size_t node = 1; node < original.modes.size(); ++node) {
      const RouterId egress = original.shape->id_of(node);
      if (before->status(egress) != PairStatus::kFound) continue;
      ASSERT_EQ(bench.keeper.table()->status(egress), PairStatus::kFound) << "seed " << seed;
    }
  }
}

TEST(PathKeeper, MovesNoFlowOffASurvivingPathWhenThePairSurvives) {
  int moved = 0;
  for (unsigned seed = 0; seed < 10'000; ++seed) {
    Bench bench(seed);
    bench.finish_all();
    const RouterId egress = bench.latest.shape->id_of(bench.latest.modes.size() - 1);
    const std::vector<PathInfo> paths = bench.keeper.table()->paths(egress);
    const std::vector<Bytes> before = bench.stamps(egress);
    const EdgeIndex failed = bench.graphs.below(bench.latest.costs.size());
    const auto survives = [&](const PathInfo& path) {
      const Route route = route_of(path, bench.latest);
      return std::count(route.begin(), route.end(), failed) == 0;
    };
    if (paths.size() < 2 || !paths[0].in_pair || !survives(paths[0]) || !survives(paths[1])) continue;
    bench.latest.costs.set(failed, kUnusable);
    bench.settle();
    const std::vector<Bytes> after = bench.stamps(egress);
    for (const PathInfo& path : paths) {
      for (std::size_t flow = 0; flow < before.size(); ++flow) {
        if (before[flow] != path.id) continue;
        ASSERT_EQ(after[flow] == path.id, survives(path)) << "seed " << seed;
        moved += survives(path) ? 0 : 1;
      }
    }
  }
  EXPECT_GT(moved, 100);
}

TEST(PathKeeper, KeepsItsTableWhenOnlyTheShapePointerChanges) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    Bench bench(seed);
    bench.finish_all();
    const auto before = bench.keeper.table();
    bench.latest.shape = std::make_shared<GraphShape>(*bench.latest.shape);
    bench.settle();
    ASSERT_EQ(bench.keeper.table(), before) << "seed " << seed;
  }
}

}  // namespace
}  // namespace plantain::testing
