// Seeded small networks under random prices and changes, judged by brute force.
#include "core/balance/balancer.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <random>

#include "core/balance/price_scale.hpp"
#include "core/forward/stamping.hpp"
#include "paths/brute_force.hpp"

namespace plantain {
namespace {

using testing::BruteForce;
using testing::Route;
using testing::SmallGraphs;

class Source {
 public:
  Source(const Graph& graph, PathSettings settings)
      : id_(graph.shape->id_of(0)), keeper_(id_, settings), balancer_(id_, settings) {}

  void retarget(const Graph& latest, const Graph& settled) {
    views_ = {std::make_shared<Graph>(latest), std::make_shared<Graph>(settled)};
    keeper_.retarget(views_[kLatest], views_[kSettled], now_);
    advance();
  }
  void hear(Address link, double price) {
    LoadReport report;
    if (price > 0)
      report.push_back({link.port, 90, static_cast<std::uint16_t>(price * LinkPrice::kStepsPerUnit)});
    balancer_.hear(link.router, report);
    prices[link.router] = {link.port, price};
    now_ += 50ms;
    advance();
  }
  // The job stays out until finish_search(), whatever changes meanwhile.
  void start_search() {
    if (!job_) job_ = balancer_.take_job(now_ += 3s);
  }
  void finish_search() {
    if (!job_) return;
    job_->run();
    balancer_.finish_job(std::move(job_));
    advance();
  }
  void plan() {
    while (keeper_.next_job() != kNever) {
      now_ = std::max(now_, keeper_.next_job());
      std::unique_ptr<PlanJob> job = keeper_.take_job(now_);
      if (!job) continue;
      job->run();
      keeper_.finish_job(std::move(job));
      advance();
    }
  }
  void search() {
    start_search();
    finish_search();
  }

  // A packet of each flow.
  void send(RouterId egress, std::span<const std::uint64_t> flows) {
    for (const std::uint64_t flow : flows) balancer_.sampler()->add({flow, 1000, egress});
    now_ += 100ms;
    advance();
  }

  RouterId id() const { return id_; }
  const PathTable& table() const { return *balancer_.table(); }
  bool is_as_planned() const { return balancer_.table() == keeper_.table(); }

  std::map<RouterId, std::pair<PortNumber, double>> prices;

 private:
  void advance() { balancer_.advance(views_, keeper_.table(), now_); }

  RouterId id_;
  PathKeeper keeper_;
  Balancer balancer_;
  Views views_;
  Instant now_{};
  std::unique_ptr<PlanJob> job_;
};

Route route_of(const PathInfo& path, const Graph& graph) {
  Route route;
  for (const PathHop& hop : path.hops) route.push_back(graph.shape->edge_at({hop.router, hop.port}));
  return route;
}

// The least share of flows whose absence would leave no two disjoint paths in use.
double least_share_that_spreads(const std::vector<PathInfo>& paths, const Graph& graph) {
  const BruteForce judge(graph);
  double least = 1;
  for (unsigned missing = 0; missing < 1U << paths.size(); ++missing) {
    double share = 0;
    bool has_pair = false;
    for (std::size_t a = 0; a < paths.size(); ++a) {
      share += (missing >> a & 1U) != 0 ? paths[a].share : 0;
      for (std::size_t b = 0; b < a && (missing >> a & 1U) == 0; ++b)
        has_pair |= (missing >> b & 1U) == 0 &&
                    judge.are_disjoint(route_of(paths[a], graph), route_of(paths[b], graph));
    }
    if (!has_pair) least = std::min(least, share);
  }
  return least;
}

// Returns how many egresses are steered.
int check(const Source& source, const Graph& latest, const Graph& settled, const PathSettings& settings) {
  const NodeIndex from = *latest.shape->node_of(source.id());
  double dearest = 0;
  for (const auto& [router, link] : source.prices) dearest = std::max(dearest, link.second);
  int steered = 0;
  for (std::size_t to = 0; to < latest.modes.size(); ++to) {
    const RouterId egress = latest.shape->id_of(to);
    const PathGroup* group = source.table().group(egress);
    if (group == nullptr || !group->is_steered()) continue;
    ++steered;
    const std::vector<PathInfo> paths = source.table().paths(egress);
    EXPECT_LE(paths.size(), settings.max_paths);
    double own = 0;
    double transit = 0;
    for (const PathInfo& path : paths) {
      EXPECT_TRUE(BruteForce(latest).is_carriable_detour(route_of(path, latest), from, to));
      EXPECT_TRUE(BruteForce(settled).is_carriable_detour(route_of(path, latest), from, to));
      EXPECT_EQ(path.id, encode_path_id(path.hops, egress, latest.modes[to]));
      own += path.share;
      transit += path.transit_share;
    }
    EXPECT_EQ(own, 1);
    EXPECT_EQ(transit, group->moves_transit() ? 1 : 0);
    if (group->status() == PairStatus::kFound) {
      EXPECT_GE(least_share_that_spreads(paths, latest), dearest > kPriceOfThinFloor ? 1.0 / 256
                                                         : dearest > kPriceWhenFull  ? 0.05
                                                                                     : 0.235);
    }
  }
  return steered;
}

TEST(Balancer, WhateverChangesEveryPathIsCarriableAndPairsKeepTheirFloors) {
  int steered = 0;
  for (unsigned seed = 0; seed < 750 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const double top_price = seed >= 600 ? kPriceOfThinFloor : seed % 2 == 0 ? kHighestPrice : kPriceWhenFull;
    SmallGraphs draws(seed);
    Graph latest = draws.draw(10);
    latest.modes[0] = Mode::kMultipath;
    Graph settled = latest;
    const PathSettings settings{.max_paths = seed % 4 == 0 ? 2 + draws.below(3) : 8, .max_detour = 3};
    Source source(latest, settings);
    source.retarget(latest, settled);
    for (int step = 0; step < 80; ++step) {
      const unsigned kind = draws.below(40);
      const NodeIndex node = draws.below(latest.modes.size());
      if (kind < 14) {
        const double price = std::array{0.0, 0.1, 0.5, 2.0, 4.0, top_price}[draws.below(6)];
        source.hear(latest.shape->near_end(draws.below(latest.costs.size())), price);
      } else if (kind < 20) {
        source.start_search();
      } else if (kind < 28) {
        source.finish_search();
      } else if (kind < 31) {
        source.plan();
      } else {
        if (kind < 35) draws.change_link(latest);
        if (kind == 35 && latest.shape->id_of(node) != source.id()) latest.modes[node] = Mode(draws.below(2));
        if (kind == 36) draws.rewire(latest);
        if (kind >= 36) settled = latest;
        source.retarget(latest, settled);
      }
      steered += check(source, latest, settled, settings);
    }
    for (const auto& [router, link] : std::map(source.prices)) source.hear({router, link.first}, 0);
    EXPECT_TRUE(source.is_as_planned());
  }
  EXPECT_GT(steered, 10'000);
}

// Routers 1 and 2 are joined by two links, of cost 10 and `second_cost`.
Graph two_links(Cost second_cost, Mode far_end) {
  const auto link = [](int port) {
    return Link{{RouterId{1}, PortNumber(port)}, {RouterId{2}, PortNumber(port)}};
  };
  return {std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}}, std::array{link(1), link(2)}),
          EdgeCosts(std::array<Cost, 4>{10, second_cost, 10, second_cost}),
          {Mode::kMultipath, far_end}};
}

std::vector<PathInfo> paths_when_first_link_costs(double price, const Graph& graph,
                                                  PathSettings settings = {}) {
  Source source(graph, settings);
  source.retarget(graph, graph);
  source.plan();
  source.hear({RouterId{1}, PortNumber{1}}, price);
  source.search();
  return source.table().paths(RouterId{2});
}

TEST(Balancer, ALegacyEgressGetsPathsOnlyForAPriceAndKeepsTheShareThatItSays) {
  const Graph graph = two_links(10, Mode::kLegacy);
  EXPECT_THAT(paths_when_first_link_costs(0, graph), ::testing::IsEmpty());
  for (const double price : {0.125, 1.0, 3.0})
    EXPECT_NEAR(paths_when_first_link_costs(price, graph).at(0).share, std::exp(-price), 0.005);
}

TEST(Balancer, APathThatIsPlannedOverAPricedLinkHasItsPriceAtOnce) {
  const Graph drained = two_links(10 + kDrainedPenalty, Mode::kMultipath);
  Graph both = drained;
  both.costs = two_links(10, Mode::kMultipath).costs;
  Source source(drained, {});
  source.retarget(drained, drained);
  source.plan();
  source.hear({RouterId{1}, PortNumber{2}}, 3);
  source.search();
  source.retarget(both, both);
  source.plan();
  const std::vector<PathInfo> paths = source.table().paths(RouterId{2});
  EXPECT_NEAR(paths.at(0).price + paths.at(1).price, 3, 0.01);
}

TEST(Balancer, DetoursOutlastAFailureAndANewShapeWithNoSearch) {
  const Graph graph = two_links(15, Mode::kLegacy);
  Graph cut_off = graph;
  cut_off.costs = EdgeCosts(std::vector<Cost>(4, kUnusable));
  Source source(graph, {});
  source.retarget(graph, graph);
  source.hear({RouterId{1}, PortNumber{1}}, 2);
  source.search();
  const double share = source.table().paths(RouterId{2}).at(1).share;
  source.retarget(cut_off, graph);
  source.search();
  for (const Graph& next : {graph, two_links(15, Mode::kLegacy)}) {
    source.retarget(next, next);
    const std::vector<PathInfo> paths = source.table().paths(RouterId{2});
    ASSERT_EQ(paths.size(), 2) << (next.shape == graph.shape ? "mended" : "reshaped");
    EXPECT_EQ(paths[1].share, share);
  }
}

TEST(Balancer, TransitFromTheBestDetoursFirstRouterHasAWayRoundAFullLinkToo) {
  const auto link = [](int a, int b) {
    return Link{{RouterId(a), PortNumber(b)}, {RouterId(b), PortNumber(a)}};
  };
  const auto shape =
      std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}},
                                   std::array{link(1, 2), link(1, 3), link(1, 4), link(2, 3), link(2, 4)});
  const Graph graph{shape,
                    EdgeCosts(std::array<Cost, 10>{10, 1, 5, 10, 12, 14, 1, 12, 5, 14}),
                    {Mode::kMultipath, Mode::kLegacy, Mode::kMultipath, Mode::kLegacy}};
  Source source(graph, {});
  source.retarget(graph, graph);
  for (const double price : {2, 8}) {
    source.hear({RouterId{1}, PortNumber{2}}, price);
    source.search();
  }
  EXPECT_TRUE(std::ranges::any_of(source.table().paths(RouterId{2}), [](const PathInfo& path) {
    return path.hops[0].port == PortNumber{4} && path.transit_share > 0.1;
  }));
}

TEST(Balancer, NoPriceBuysADetourPastTheBound) {
  EXPECT_EQ(paths_when_first_link_costs(16, two_links(20, Mode::kLegacy)).size(), 2);
  EXPECT_EQ(paths_when_first_link_costs(16, two_links(21, Mode::kLegacy)).size(), 0);
  EXPECT_EQ(paths_when_first_link_costs(16, two_links(21, Mode::kLegacy), {.max_detour = 2}).size(), 2);
}

// A pair whose first link has the highest price.
class PairBesideAFullLink {
 public:
  PairBesideAFullLink() {
    source_.retarget(graph_, graph_);
    source_.plan();
    source_.hear({RouterId{1}, PortNumber{1}}, kHighestPrice);
    source_.search();
  }
  // Returns how many of them take that link in the end.
  std::ptrdiff_t send_new_flows(std::size_t count, Duration time) {
    std::vector<std::uint64_t> flows(count);
    std::ranges::generate(flows, std::ref(random_));
    by_buckets = on_full_link(flows);
    for (; time > 0s; time -= 100ms) source_.send(kEgress, flows);
    return on_full_link(flows);
  }

  std::ptrdiff_t by_buckets = 0;  // Of the latest flows, before any was seen.

 private:
  static constexpr RouterId kEgress{2};

  std::ptrdiff_t on_full_link(std::span<const std::uint64_t> flows) const {
    const std::vector<PathInfo> paths = source_.table().paths(kEgress);
    return std::ranges::count_if(flows, [&](std::uint64_t flow) {
      return paths.at(*path_for(flow, {}, source_.id(), kEgress, source_.table())).hops[0].port ==
             PortNumber{1};
    });
  }

  Graph graph_ = two_links(10, Mode::kMultipath);
  Source source_{graph_, {}};
  std::mt19937_64 random_{1};
};

TEST(Balancer, OneOf300FlowsTakesAPathThatOthersFillIfItsBucketHasNone) {
  PairBesideAFullLink pair;
  int empty_buckets = 0;
  for (int round = 0; round < 50; ++round) {
    const std::ptrdiff_t flows = pair.send_new_flows(300, 2500ms);
    EXPECT_EQ(flows, std::max<std::ptrdiff_t>(pair.by_buckets, 1));
    empty_buckets += pair.by_buckets == 0 ? 1 : 0;
  }
  EXPECT_GT(empty_buckets, 5);
}

// A known issue: each is over before it could be moved.
TEST(Balancer, StillLets300ShortFlowsMissAPathThatOthersFill) {
  PairBesideAFullLink pair;
  int misses = 0;
  for (int round = 0; round < 50; ++round) misses += pair.send_new_flows(300, 100ms) == 0 ? 1 : 0;
  EXPECT_LT(misses, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misses, 0), "misses");
}

TEST(Balancer, NoFlowOfMoreThanABucketsShareIsPutOnAFullPath) {
  for (std::size_t count = 2; count < 256; count += 23) {
    PairBesideAFullLink pair;
    const std::ptrdiff_t flows = pair.send_new_flows(count, 35s);
    EXPECT_EQ(flows, pair.by_buckets) << count;
  }
}

TEST(Balancer, APairKeepsAQuarterUntilItsLinkIsFullAndSomeFlowsAtAnyPrice) {
  const Graph graph = two_links(10, Mode::kMultipath);
  EXPECT_NEAR(paths_when_first_link_costs(kPriceWhenFull, graph).at(0).share, 0.25, 0.005);
  EXPECT_NEAR(paths_when_first_link_costs(kPriceOfThinFloor, graph).at(0).share, 0.055, 0.005);
  const PathInfo full = paths_when_first_link_costs(kHighestPrice, graph).at(0);
  EXPECT_EQ(full.share, 1.0 / 256);
  EXPECT_EQ(full.transit_share, 0);
}

}  // namespace
}  // namespace plantain
