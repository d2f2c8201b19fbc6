// Rules C1 to C4, against brute force on seeded small graphs.
#include "core/policy/class_keeper.hpp"

#include <gmock/gmock.h>

#include <map>

#include "paths/brute_force.hpp"

namespace plantain {
namespace {

using testing::BruteForce;
using testing::Route;
using testing::SmallGraphs;

constexpr std::uint8_t kVoice = 46;
constexpr unsigned kSeeds = 1500;
constexpr std::array kChoices{PathChoice::kSpread, PathChoice::kShortest, PathChoice::kFastest};

// Node 0 of a network in which about every fourth link is a satellite's.
class Source {
 public:
  Source(unsigned seed, PathChoice choice, bool all_upgraded = false)
      : graphs(seed), graph(graphs.draw(9)), classes{{{kVoice}, choice, {"satellite"}}} {
    if (all_upgraded) graph.modes.assign(graph.modes.size(), Mode::kMultipath);
    graph.modes[0] = Mode::kMultipath;
    tag_links();
    draw_delays();
  }

  void draw_delays() {
    for (NodeIndex node = 0; node < routers(); ++node) {
      DelayReport report;
      for (EdgeIndex out = shape().first_edge(node); out < shape().end_edge(node); ++out)
        report.links.push_back({shape().edges()[out].port, static_cast<DelayUnits>(100 + graphs.below(500))});
      delays.hear(shape().id_of(node), report);
    }
  }

  void tag_links() {
    std::vector<RouterId> ids(routers());
    for (NodeIndex node = 0; node < routers(); ++node) ids[node] = shape().id_of(node);
    std::vector<Link> links;
    StatedLabels labels;
    for (EdgeIndex edge = 0; edge < shape().edges().size(); ++edge) {
      const Link link{shape().near_end(edge), shape().far_end(edge)};
      if (link.a < link.b) links.push_back(link);
      if (graphs.below(8) == 0) labels.tags.push_back({"satellite", link.a.router, {link.a.port}});
    }
    graph.shape = std::make_shared<GraphShape>(ids, links, labels);
  }

  // With no time to search, and before other routers have installed it.
  void hear() {
    views_[kLatest] = std::make_shared<Graph>(graph);
    advance();
  }

  void settle() {
    views_.fill(std::make_shared<Graph>(graph));
    for (advance(); !keeper_.is_idle() || ordinary_.next_job() != kNever; advance()) {
      now_ += 100ms;
      if (auto job = keeper_.take_job()) job->run(), keeper_.finish_job(std::move(job));
      if (auto job = ordinary_.take_job(now_)) job->run(), ordinary_.finish_job(std::move(job));
    }
  }

  // What the next search finds is out of date when it ends.
  void change_during_search() {
    std::unique_ptr<PlanJob> job = keeper_.take_job();
    graphs.change_link(graph);
    hear();
    if (job) job->run(), keeper_.finish_job(std::move(job));
    advance();
  }

  // Empty for the default route.
  Route route(NodeIndex egress, std::uint64_t flow = 0, std::uint8_t dscp = kVoice) const {
    const RouterId id = shape().id_of(egress);
    const RoutedClass* routed = routed_class(table(), dscp);
    const auto [ordinary, own, gives_way] = routed != nullptr
                                                ? path_for(*routed, flow, {}, self_, id, table())
                                                : ClassChoice{path_for(flow, {}, self_, id, table())};
    std::vector<PathHop> hops;
    if (ordinary) hops = table().paths(id).at(*ordinary).hops;
    if (own != nullptr) hops = own->hops;
    Route edges;
    edges.reserve(hops.size());
    for (const PathHop& hop : hops) edges.push_back(shape().edge_at({hop.router, hop.port}));
    return edges;
  }

  ClassStatus status(NodeIndex egress) const {
    return routed_class(table(), kVoice)->route_to(shape().id_of(egress))->status;
  }

  std::size_t satellites(const Route& edges) const {
    return std::ranges::count_if(edges, [this](EdgeIndex edge) { return !shape().tags().of(edge).empty(); });
  }

  // Its delay, for the fastest path, and else its cost.
  double length(const Route& edges) const {
    const EdgeDelays by_edge = delays.by_edge(shape());
    Cost sum = 0;
    for (const EdgeIndex edge : edges)
      sum += classes[0].paths == PathChoice::kFastest ? by_edge[edge] : graph.costs[edge];
    return static_cast<double>(sum);
  }

  void cut(EdgeIndex edge) {
    for (const EdgeIndex way : {edge, shape().edges()[edge].reverse}) graph.costs.set(way, kUnusable);
  }

  const GraphShape& shape() const { return *graph.shape; }
  NodeIndex routers() const { return shape().node_count(); }
  const PathTable& table() const { return *keeper_.table(); }
  bool has_ordinary_table() const { return keeper_.table() == ordinary_.table(); }

  SmallGraphs graphs;
  Graph graph;
  std::vector<ClassSettings> classes;
  LinkDelays delays;

 private:
  void advance() {
    ordinary_.retarget(views_[kLatest], views_[kSettled], now_);
    keeper_.advance(classes, views_, delays, ordinary_.table(), now_);
  }

  RouterId self_ = graph.shape->id_of(0);
  PathKeeper ordinary_{self_, {}};
  ClassKeeper keeper_{self_};
  Views views_;
  Instant now_{1h};
};

using Merit = std::pair<std::size_t, double>;

// Returns the status.
ClassStatus expect_best_path(const Source& source, NodeIndex egress) {
  const BruteForce model(source.graph);
  Merit ideal{SIZE_MAX, 0};
  Merit carriable = ideal;
  for (const Route& route : model.routes(0, egress)) {
    const Merit merit{source.satellites(route), source.length(route)};
    ideal = std::min(ideal, merit);
    if (model.is_carriable(route, 0, egress)) carriable = std::min(carriable, merit);
  }
  const PathChoice choice = source.classes[0].paths;
  const double slack = choice == PathChoice::kFastest ? 11 + carriable.second / 20 : 0;
  for (std::uint64_t flow = 0; flow < (choice == PathChoice::kSpread ? 16 : 1); ++flow) {
    const Route taken = source.route(egress, flow);
    EXPECT_TRUE(model.is_carriable(taken, 0, egress));
    EXPECT_EQ(source.satellites(taken), carriable.first);
    EXPECT_TRUE(choice == PathChoice::kSpread || source.length(taken) <= carriable.second + slack);
  }
  const ClassStatus status = source.status(egress);
  if (ideal.first < carriable.first || (slack > 0 && ideal.second + slack < carriable.second)) {
    EXPECT_EQ(status, ClassStatus::kLegacyRouters);
  } else if (slack == 0 || ideal == carriable) {
    EXPECT_EQ(status, ideal.first == 0 ? ClassStatus::kHonoured : ClassStatus::kNoOtherWay);
  }
  return status;
}

TEST(ClassKeeper, TakesTheBestCarriablePathAndSaysWhenThatFallsShort) {
  std::map<ClassStatus, int> seen;
  for (unsigned seed = 0; seed < kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Source source(seed, kChoices[seed / 3 % 3]);
    for (int change = 0; change < 5; ++change) {
      source.settle();
      const BruteForce model(source.graph);
      for (NodeIndex egress = 1; egress < source.routers(); ++egress) {
        if (routed_class(source.table(), kVoice) != nullptr && is_clean(model.shortest(0, egress)))
          ++seen[expect_best_path(source, egress)];
      }
      source.graphs.change_link(source.graph);
      source.hear();
      source.change_during_search();
      if (change == 2) source.graphs.rewire(source.graph), source.tag_links(), source.draw_delays();
      if (change == 3) source.graph.modes.back() = Mode::kMultipath;
    }
  }
  for (const auto status : {ClassStatus::kHonoured, ClassStatus::kNoOtherWay, ClassStatus::kLegacyRouters})
    EXPECT_GT(seen[status], 100);
}

TEST(ClassKeeper, StampsOnlyWhatRoutersWouldCarryBothBeforeAndAfterAChange) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Source source(seed, kChoices[seed / 3 % 3]);
    source.settle();
    const Graph before = source.graph;
    source.graphs.change_link(source.graph);
    source.hear();
    source.change_during_search();
    for (NodeIndex egress = 1; egress < source.routers(); ++egress) {
      const Route taken = source.route(egress, seed);
      if (taken.empty()) continue;
      ASSERT_TRUE(BruteForce(before).is_carriable(taken, 0, egress)) << seed;
      ASSERT_TRUE(BruteForce(source.graph).is_carriable_detour(taken, 0, egress)) << seed;
    }
  }
}

TEST(ClassKeeper, WithNoSearchAFailureLeavesItOnAWayWithoutSatellitesIfThereIsOne) {
  int failovers = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Source source(seed, kChoices[seed / 3 % 3], true);
    if (source.shape().tags().empty()) continue;
    source.settle();
    const NodeIndex egress = source.routers() - 1;
    const Graph whole = source.graph;
    const Route first = source.route(egress);
    source.cut(first[source.graphs.below(first.size())]);
    source.hear();
    const BruteForce model(source.graph);
    const std::vector<Route> ways = model.routes(0, egress);
    const auto would_do = [&](const Route& way) {
      return source.satellites(way) == 0 && model.are_disjoint(way, first);
    };
    if (std::ranges::none_of(ways, would_do)) continue;
    ++failovers;
    ASSERT_TRUE(model.is_carriable(source.route(egress), 0, egress)) << seed;
    ASSERT_EQ(source.satellites(source.route(egress)), 0) << seed;
    source.graph = whole;
    source.hear();
    ASSERT_TRUE(source.classes[0].paths != PathChoice::kShortest || source.route(egress) == first) << seed;
  }
  EXPECT_GT(failovers, 100);
}

TEST(ClassKeeper, TheShortestPathIsTheDefaultRouteEvenBeforeAnySearch) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Source source(seed, PathChoice::kShortest);
    source.classes[0].avoid.clear();
    source.settle();
    const NodeIndex egress = source.routers() - 1;
    ASSERT_EQ(source.route(egress), testing::HopByHop(source.graph).route(0, egress)) << seed;
    source.graphs.change_link(source.graph);
    source.hear();
    const Route taken = source.route(egress);
    const Route by_default = testing::HopByHop(source.graph).route(0, egress);
    ASSERT_TRUE(taken.empty() || source.length(taken) == source.length(by_default)) << seed;
  }
}

TEST(ClassKeeper, AClassThatSpreadsMovesOnlyTheFlowsThatWouldCrossASatellite) {
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Source source(seed, PathChoice::kSpread, true);
    source.settle();
    const NodeIndex egress = source.routers() - 1;
    for (std::uint64_t flow = 0; flow < 32; ++flow) {
      const Route ordinary = source.route(egress, flow, 0);
      ASSERT_TRUE(source.satellites(ordinary) != 0 || source.route(egress, flow) == ordinary) << seed;
    }
  }
}

// Routers 1 and 4, with three links that cost 1, 2 and 3.
struct ThreeLinks : ::testing::Test {
  void start(PathChoice choice, const StatedLabels& labels = {}) {
    std::vector<Link> links;
    links.reserve(kPorts.size());
    for (const PortNumber port : kPorts) links.push_back({{RouterId{1}, port}, {RouterId{4}, port}});
    source.graph = {std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{4}}, links, labels),
                    EdgeCosts(std::vector<Cost>{1, 2, 3, 1, 2, 3}),
                    {Mode::kMultipath, Mode::kMultipath}};
    source.classes[0].paths = choice;
    source.delays = {};
    source.settle();
  }

  EdgeIndex link_after(DelayUnits first, DelayUnits second, DelayUnits third) {
    source.delays.hear(RouterId{4}, {false, {{kPorts[0], first}, {kPorts[1], second}, {kPorts[2], third}}});
    const Route before = source.route(1);
    source.hear();
    const Route meanwhile = source.route(1);
    source.settle();
    EXPECT_THAT(meanwhile, ::testing::AnyOf(before, source.route(1))) << "it moved twice";
    return source.route(1).at(0);
  }

  static constexpr std::array kPorts{PortNumber{1}, PortNumber{2}, PortNumber{3}};
  Source source{0, PathChoice::kSpread};
};

TEST_F(ThreeLinks, TheFastestPathChangesOnlyForAClearGain) {
  start(PathChoice::kFastest);
  EXPECT_EQ(source.route(1).at(0), 0);
  EXPECT_EQ(source.status(1), ClassStatus::kUnknownDelay);
  EXPECT_EQ(link_after(5000, 450, 400), 2);
  EXPECT_EQ(source.status(1), ClassStatus::kHonoured);
  EXPECT_EQ(link_after(385, 380, 400), 2);
  EXPECT_EQ(link_after(385, 360, 400), 1);
  EXPECT_EQ(link_after(355, 360, 350), 1);
}

TEST_F(ThreeLinks, TheSpareTakesTheQuarterThatASatelliteWouldHave) {
  start(PathChoice::kSpread, {{{"satellite", RouterId{4}, {kPorts[1]}}}});
  std::array<int, 3> flows{};
  for (std::uint64_t flow = 0; flow < 4000; ++flow) ++flows.at(source.route(1, flow * 1000003).at(0));
  EXPECT_EQ(flows[1], 0);
  EXPECT_NEAR(flows[2], 1000, 100);
}

TEST_F(ThreeLinks, TheSpareOutlastsTheBestPathsTrench) {
  start(PathChoice::kFastest, {.risk_groups = {{"trench", RouterId{4}, {kPorts[0], kPorts[1]}}}});
  source.cut(0);
  source.cut(1);
  source.hear();
  EXPECT_EQ(source.route(1), Route{2});
}

TEST_F(ThreeLinks, WithoutClassesTheOrdinaryTableIsPassedOnAsItIs) {
  start(PathChoice::kShortest);
  EXPECT_FALSE(source.has_ordinary_table());
  source.classes.clear();
  source.settle();
  EXPECT_TRUE(source.has_ordinary_table());
}

}  // namespace
}  // namespace plantain
