// Rules P2, P4, T4 and O6, on the real views and tables of routers that hear the same news in different
// orders.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>
#include <set>

#include "core/control/topology/failure_list.hpp"
#include "core/control/topology/route_keeper.hpp"
#include "core/forward/next_hop.hpp"
#include "routing/small_graphs.hpp"

namespace plantain {
namespace {

using ::testing::ElementsAre;

constexpr Instant kStart{10s};

class Listener {
 public:
  Listener(const Graph& graph, NodeIndex node)
      : table{.self = graph.shape->id_of(node)},
        views(table.self, std::make_shared<Graph>(graph)),
        heard_(graph) {
    for (EdgeIndex out = graph.shape->first_edge(node); out < graph.shape->end_edge(node); ++out)
      next_routers_[raw(graph.shape->near_end(out).port)] = graph.shape->far_end(out).router;
    learn(kStart);
  }

  void hear(EdgeIndex link, Cost cost, Instant now) {
    heard_.costs.set(link, cost);
    heard_.costs.set(heard_.shape->edges()[link].reverse, cost);
    learn(now);
  }

  void advance(Instant now) {
    routes_.follow(views, views.advance({}, false, now), now);
    routes_.put_in(table);
    table.failed_links = failures_.table();
  }

  // kNone if it does not send the record on.
  RouterId forward(Record& record, Bytes& trail) {
    const PortNumber port = next_hop_.decide(record).port;
    trail.resize(trail.size() + kTrailHopSize);
    store_trail_hop(&trail[trail.size() - kTrailHopSize], {table.self, port});
    record.trail = {trail.data(), ++record.header.hops};
    return next_routers_[raw(port)];
  }

  ForwardingTable table;
  OrderedFib views;

 private:
  void learn(Instant now) {
    const auto graph = std::make_shared<const Graph>(heard_);
    const std::vector<EdgeIndex> repriced = views.learn(graph, now);
    failures_.follow(*graph, repriced);
    routes_.learn(graph, repriced, {}, now);
    advance(now);
  }

  Graph heard_;
  RouteKeeper routes_;
  FailureList failures_;
  NextRouters next_routers_{};
  ForwardCounters counters_;
  NextHop next_hop_{table, next_routers_, counters_, nullptr};
};

struct Listeners {
  explicit Listeners(Graph first) : graph(std::move(first)) {
    for (std::size_t node = 0; node < graph.shape->node_count(); ++node) all.emplace_back(graph, node);
  }

  Listener& at(int id) { return all[*graph.shape->node_of(RouterId(id))]; }

  // The routers that a packet visits.
  std::vector<int> carry(int from, int egress, Address link = {}, ByteView path_id = {}) {
    Record record{{.egress = RouterId(egress)}, path_id};
    record.address_to(link.port != PortNumber::kNone ? link : Address{record.header.egress});
    Bytes trail;
    std::vector<int> visits;
    for (int id = from; id != 0; id = raw(at(id).forward(record, trail))) {
      visits.push_back(id);
      if (link.port != PortNumber::kNone && record.trail.contains(link.router))
        record.address_to({record.header.egress});
    }
    mark = Downgrade{record.header.mark};
    is_rerouted = record.header.flags == RecordHeader::kRerouted;
    return visits;
  }

  Graph graph;
  std::deque<Listener> all;
  Downgrade mark{};
  bool is_rerouted = false;
};

TEST(Fallback, NoDisagreementAboutAlarmsThatAllHaveHeardOfStrandsAPacket) {
  std::size_t detours = 0;
  for (unsigned seed = 0; seed < 400; ++seed) {
    testing::SmallGraphs draw(seed);
    Listeners net(draw.draw(14));
    const EdgeCosts& costs = net.graph.costs;
    std::set<EdgeIndex> alarms;
    while (alarms.size() < std::min<std::size_t>(4, costs.size())) alarms.insert(draw.below(costs.size()));
    for (Listener& router : net.all) {
      for (const EdgeIndex link : alarms) router.hear(link, costs[link] + kSuspectPenalty, kStart);
      for (const EdgeIndex link : alarms) router.hear(link, costs[link], kStart);
      router.advance(kStart + 400ms);
      for (const EdgeIndex link : alarms) {
        if (draw.below(2) == 0) router.hear(link, costs[link] + kSuspectPenalty, kStart + 400ms);
      }
    }
    for (const Listener& from : net.all) {
      for (const Listener& to : net.all) {
        const std::vector<int> visits = net.carry(raw(from.table.self), raw(to.table.self));
        ASSERT_EQ(visits.back(), raw(to.table.self)) << "seed " << seed;
        ASSERT_EQ(std::set(visits.begin(), visits.end()).size(), visits.size());
        detours += visits.size() != from.views.tree()[*net.graph.shape->node_of(to.table.self)].hops + 1U;
      }
    }
  }
  EXPECT_GT(detours, 1000);
}

// Port m leads to router m.
Graph graph_of(int routers, const std::vector<std::array<int, 3>>& links) {
  std::vector<RouterId> ids;
  for (int id = 1; id <= routers; ++id) ids.push_back(RouterId(id));
  std::vector<Link> wires;
  wires.reserve(links.size());
  for (const auto [a, b, cost] : links)
    wires.push_back({{RouterId(a), PortNumber(b)}, {RouterId(b), PortNumber(a)}});
  Graph graph{std::make_shared<GraphShape>(ids, wires), EdgeCosts(std::vector<Cost>(2 * links.size())),
              std::vector(routers, Mode::kLegacy)};
  for (std::size_t i = 0; i < links.size(); ++i) {
    for (const Address end : {wires[i].a, wires[i].b})
      graph.costs.set(graph.shape->edge_at(end), links[i][2]);
  }
  return graph;
}

// Router 2 has yet to hear of the second alarm, so it explains the packet by the first. Hearing of the second
// has made router 3 forget the first. See journal/bug-two-false-alarms-strand-a-packet.md.
TEST(Fallback, StillStrandsAPacketThatOutrunsAnAlarmJustAsAnEarlierOneIsForgotten) {
  const auto last_router = [](Duration between_alarms) {
    Listeners net(
        graph_of(6, {{1, 2, 14}, {2, 3, 1}, {3, 4, 16}, {1, 4, 1}, {4, 5, 17}, {2, 6, 17}, {6, 5, 17}}));
    const EdgeIndex first = net.graph.shape->edge_at({RouterId{1}, PortNumber{2}});
    const EdgeIndex second = net.graph.shape->edge_at({RouterId{4}, PortNumber{5}});
    for (Listener& router : net.all) {
      router.hear(first, 14 + kSuspectPenalty, kStart);
      router.hear(first, 14, kStart);
      router.advance(kStart + between_alarms);
      if (router.table.self != RouterId{2})
        router.hear(second, 17 + kSuspectPenalty, kStart + between_alarms);
    }
    return net.carry(1, 5).back();
  };
  ASSERT_EQ(last_router(1300ms), 5);
  ASSERT_EQ(last_router(1900ms), 2) << "which holds it until the news comes";
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(last_router(1600ms), 3), "last_router");
}

// 1-2-3-4-5, with a way from 2 to 4 by 6 and a dear one from 1 to 5.
struct Stretch : ::testing::Test {
  void tell(std::initializer_list<int> routers, int a, int b, Cost cost, Instant now = kStart) {
    for (const int id : routers)
      net.at(id).hear(net.graph.shape->edge_at({RouterId(a), PortNumber(b)}), cost, now);
  }
  void advance(Instant now) {
    for (Listener& router : net.all) router.advance(now);
  }

  static constexpr Cost kSuspect = kSuspectPenalty + 1;
  static constexpr Address kLastLink{RouterId{4}, PortNumber{5}};
  Listeners net{graph_of(6, {{1, 2, 1}, {2, 3, 1}, {3, 4, 1}, {4, 5, 1}, {2, 6, 2}, {6, 4, 2}, {1, 5, 9}})};
};

TEST_F(Stretch, APacketGoesOnAsBeforeRatherThanTurnBack) {
  tell({3}, 3, 4, kSuspect);
  EXPECT_THAT(net.carry(1, 5), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(net.carry(3, 5), ElementsAre(3, 2));
  tell({2}, 3, 4, kSuspect);
  EXPECT_THAT(net.carry(3, 5), ElementsAre(3, 2, 6, 4, 5));
}

TEST_F(Stretch, OldCostsAreForgottenBeforeRecoveryIsDue) {
  tell({3}, 3, 4, kSuspect);
  advance(kStart + 1800ms);
  EXPECT_THAT(net.carry(1, 5), ElementsAre(1, 2, 3));
}

TEST_F(Stretch, APacketStopsAtTheFirstRouterThatHasNotHeard) {
  tell({2}, 1, 2, kSuspect);
  tell({3}, 1, 2, kSuspect);
  EXPECT_THAT(net.carry(2, 1), ElementsAre(2, 3, 4));
  tell({4, 5}, 1, 2, kSuspect);
  EXPECT_THAT(net.carry(2, 1), ElementsAre(2, 3, 4, 5, 1));
}

TEST_F(Stretch, IsGivenUpVisiblyWhereThereIsAWayRound) {
  EXPECT_THAT(net.carry(2, 5, kLastLink), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(net.mark, Downgrade::kNone);
  tell({1, 2, 3, 4, 6}, 3, 4, kSuspect);
  EXPECT_THAT(net.carry(2, 5, kLastLink), ElementsAre(2, 6, 4, 5));
  EXPECT_EQ(net.mark, Downgrade::kStretchBlocked);
}

TEST_F(Stretch, AnUpgradedRouterLeavesAPathThatHasFailedFurtherOn) {
  std::vector<PathHop> hops;
  for (int id = 1; id < 5; ++id) hops.push_back({RouterId(id), PortNumber(id + 1)});
  const Bytes path = encode_path_id(hops, RouterId{5});
  for (Listener& router : net.all) router.table.mode = Mode::kMultipath;
  EXPECT_THAT(net.carry(1, 5, {}, path), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(net.mark, Downgrade::kNone);
  tell({2, 3, 4, 6}, 3, 4, kSuspect);
  EXPECT_THAT(net.carry(1, 5, {}, path), ElementsAre(1, 2, 6, 4, 5));
  EXPECT_EQ(net.mark, Downgrade::kStretchBlocked);
}

TEST_F(Stretch, IsKeptWhereThereIsNone) {
  tell({3, 4}, 3, 4, kSuspect);
  EXPECT_THAT(net.carry(2, 5, kLastLink), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(net.mark, Downgrade::kNone);
}

TEST_F(Stretch, MovesOnlyOnceAFailureHasLastedAndBeforeSourcesCountOnIt) {
  const Listener& router = net.at(2);
  const EdgeIndex link = net.graph.shape->edge_at({RouterId{3}, PortNumber{4}});
  tell({2}, 3, 4, kSuspect);
  EXPECT_EQ((*router.table.routes)[4].port, PortNumber{6});
  EXPECT_EQ(router.views.next_install(), kStart + 350ms);
  advance(kStart + 349ms);
  EXPECT_EQ((*router.table.steady_routes)[4].port, PortNumber{3});
  advance(kStart + 350ms);
  EXPECT_EQ(router.table.steady_routes, nullptr);
  EXPECT_EQ(router.views.settled()->costs[link], 1);
  advance(kStart + 400ms);
  EXPECT_EQ(router.views.settled()->costs[link], kSuspect);
}

// The default route from 3 round its link to 4 is back by 2, and there is a dearer one by 7.
// 1 and 2 are a site's cores. 1 reaches 6 by way of 2 until that link fails, and then by its own. 3 and 4
// reach 6 by way of 1 as well, so only a path that names the link from 4 to 5 keeps clear of it.
struct Trapped : ::testing::Test {
  Listeners after_failure(std::initializer_list<int> upgraded, Cost failure = kUnusable) {
    Graph graph =
        graph_of(6, {{1, 2, 1}, {2, 6, 5}, {1, 6, 7}, {2, 3, 3}, {3, 4, 1}, {4, 1, 4}, {4, 5, 9}, {5, 6, 9}});
    for (const int id : upgraded) graph.modes[id - 1] = Mode::kMultipath;
    Listeners net(graph);
    for (const int id : upgraded) net.at(id).table.mode = Mode::kMultipath;
    for (const int id : {2, 3, 4, 5})
      net.at(id).hear(graph.shape->edge_at({RouterId{2}, PortNumber{6}}), failure, kStart);
    return net;
  }
};

TEST_F(Trapped, APacketWithNoIdGetsAPathClearOfItsTrail) {
  for (const Cost failure : {kUnusable, kSuspectPenalty + 5}) {
    for (const int second : {4, 3}) {
      Listeners net = after_failure({2, second, 5}, failure);
      EXPECT_THAT(net.carry(1, 6), ElementsAre(1, 2, 3, 4, 5, 6));
      EXPECT_EQ(net.mark, Downgrade::kNone);
    }
  }
}

TEST_F(Trapped, ALegacyRouterGivesNoPathAndNoneIsGivenThatLegacyRoutersWouldNotCarry) {
  EXPECT_THAT(after_failure({3, 4, 5}).carry(1, 6), ElementsAre(1, 2, 6));
  EXPECT_THAT(after_failure({2}).carry(1, 6), ElementsAre(1, 2, 6));
}

TEST_F(Trapped, APacketThatHasAnIdGetsNoOther) {
  const Bytes id = encode_path_id(
      std::array<PathHop, 2>{{{RouterId{1}, PortNumber{2}}, {RouterId{2}, PortNumber{6}}}}, RouterId{6});
  EXPECT_THAT(after_failure({1, 2, 3, 4, 5, 6}).carry(1, 6, {}, id), ElementsAre(1, 2, 6));
}

TEST(FastReroute, TakesTheCheapestWayThatMissesTheTrailAndSaysSo) {
  for (const Address link : {Address{}, Address{RouterId{3}, PortNumber{4}}}) {
    Listeners net(graph_of(
        7,
        {{1, 2, 1}, {2, 3, 1}, {3, 4, 1}, {4, 5, 1}, {2, 6, 2}, {6, 4, 2}, {3, 7, 1}, {7, 2, 2}, {7, 5, 9}}));
    net.at(3).hear(net.graph.shape->edge_at({RouterId{3}, PortNumber{4}}), kSuspectPenalty + 1, kStart);
    EXPECT_THAT(net.carry(1, 5, link), ElementsAre(1, 2, 3, 4, 5));
    EXPECT_FALSE(net.is_rerouted);
    for (Listener& router : net.all) router.table.fast_reroute = true;
    EXPECT_THAT(net.carry(1, 5, link), ElementsAre(1, 2, 3, 7, 5));
    EXPECT_TRUE(net.is_rerouted);
    EXPECT_EQ(net.mark, link.port == PortNumber::kNone ? Downgrade::kNone : Downgrade::kStretchBlocked);
  }
}

}  // namespace
}  // namespace plantain
