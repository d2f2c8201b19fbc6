// On long rings a failure takes most of a router's pairs, and is usually mended before a search has paid.
#include <gtest/gtest.h>

#include "core/forward/path_table.hpp"
#include "core/paths/path_keeper.hpp"

namespace plantain {
namespace {

// Three rows of routers, joined in every column. The keeper's router is at one end.
class OnALongLadder : public testing::Test {
 protected:
  static constexpr int kRouters = 90;

  OnALongLadder() {
    std::vector<RouterId> routers;
    std::vector<Link> links;
    for (int id = 1; id <= kRouters; ++id) {
      routers.push_back(RouterId(id));
      if (id % 3 != 0) links.push_back({{RouterId(id), PortNumber{1}}, {RouterId(id + 1), PortNumber{2}}});
      if (id + 3 <= kRouters)
        links.push_back({{RouterId(id), PortNumber{3}}, {RouterId(id + 3), PortNumber{4}}});
    }
    healthy_ = {std::make_shared<GraphShape>(routers, links),
                EdgeCosts(std::vector<Cost>(2 * links.size(), 10)), std::vector(kRouters, Mode::kMultipath)};
    fail_links_of({});
    run(2s);
  }

  // Mends all others.
  void fail_links_of(const std::vector<int>& ids) {
    const auto graph = std::make_shared<Graph>(healthy_);
    for (const int id : ids) {
      const EdgeIndex edge = graph->shape->edge_at({RouterId(id), PortNumber{3}});
      for (const EdgeIndex way : {edge, graph->shape->edges()[edge].reverse})
        graph->costs.set(way, kUnusable);
    }
    keeper_.retarget(graph, graph, now_);
  }

  // Returns how many searches there were.
  int run(Duration span) {
    int jobs = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += 10ms) {
      for (; std::unique_ptr<PlanJob> job = keeper_.take_job(now_); ++jobs) {
        job->run();
        keeper_.finish_job(std::move(job));
      }
    }
    return jobs;
  }

  // For 20 s, each change leaves one link across some column, so that no pair is left beyond it.
  int churn() {
    int jobs = 0;
    for (int change = 0; change < 100; ++change) {
      const int column = 3 * (1 + change % 10);
      fail_links_of({column + 1, column + 2});
      jobs += run(200ms);
    }
    return jobs;
  }

  PairStatus far_status() const { return keeper_.table()->status(RouterId{kRouters}); }
  Cost cost_to(int id) const {
    return std::ranges::min(keeper_.table()->paths(RouterId(id)), {}, &PathInfo::cost).cost;
  }
  // From the next change on.
  void set_cost_from(int id, Cost cost) {
    healthy_.costs.set(healthy_.shape->edge_at({RouterId(id), PortNumber{3}}), cost);
  }

 private:
  Graph healthy_;
  PathKeeper keeper_{RouterId{1}, {}};
  Instant now_{1h};
};

TEST_F(OnALongLadder, SearchesAreSpacedOutButGoOnWhileChangesKeepComing) {
  const int jobs = churn();
  EXPECT_LT(jobs, 50);
  EXPECT_GE(jobs, 6);
}

TEST_F(OnALongLadder, PairsAreBackASecondAfterTheLastChangeAndPromptlyAfterTheNext) {
  churn();
  fail_links_of({40});
  run(1100ms);
  EXPECT_EQ(far_status(), PairStatus::kFound);
  fail_links_of({20, 33, 46});
  run(150ms);
  EXPECT_EQ(far_status(), PairStatus::kFound);
}

TEST_F(OnALongLadder, AChangeThatLastsIsReviewedAlthoughOthersKeepComing) {
  // The best way to router 7 is then by the third row, which was too long to be planned.
  for (const int id : {1, 2}) set_cost_from(id, 1000);
  for (int change = 0; change < 100; ++change) {
    fail_links_of({85 + change % 2});
    run(200ms);
  }
  EXPECT_EQ(cost_to(7), 60U);
}

TEST_F(OnALongLadder, PairsProvenMissingAreNotSoughtAgainUntilAWayOpens) {
  fail_links_of({40, 41});
  run(2s);
  int jobs = 0;
  for (int change = 0; change < 20; ++change) {
    fail_links_of({40, 41, 61 + change % 2});
    jobs += run(200ms);
  }
  EXPECT_EQ(jobs, 0);
  EXPECT_EQ(far_status(), PairStatus::kNoDisjointPaths);
  fail_links_of({40});
  run(150ms);
  EXPECT_EQ(far_status(), PairStatus::kFound);
}

}  // namespace
}  // namespace plantain
