#include <gmock/gmock.h>

#include <set>

#include "core/igp/link_addresses.hpp"
#include "core/routing/route_tree.hpp"
#include "igp/drawn_rollout.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

// Forwards hop by hop, as each stock router would by its own tree.
struct Walk {
  Walk(const DrawnRollout& network, const Tunnel& tunnel) : drawn(network) {
    const Graph graph = to_graph(drawn.topology);
    for (RouterIndex router = 0; router < drawn.modes.size(); ++router) trees.emplace_back(graph, router);
    for (const int end : {0, 1})
      cross(router_index(tunnel.ends[end].router), link_at(tunnel.ends[end]), tunnel.ends[1 - end]);
  }

  const TopologyLink& link_at(const TunnelEnd& end) const {
    return drawn.topology.links().at(ipv4_number(end.address.address) % 65536 / 2);
  }

  Cost distance(RouterIndex from, const TopologyLink& subnet) const {
    Cost least = kUnusable;
    for (const RouterIndex end : {subnet.a, subnet.b}) {
      if (drawn.modes[end] == Mode::kLegacy || drawn.subnets == LinkSubnets::kAdvertised)
        least = std::min(least, trees[from][end].distance + subnet.cost_from(end));
    }
    return least;
  }

  void cross(RouterIndex from, const TopologyLink& link, const TunnelEnd& to) {
    links.insert("r" + std::to_string(std::min(link.a, link.b)) + " - r" +
                 std::to_string(std::max(link.a, link.b)));
    const RouterIndex here = link.other(from);
    if (router_id(here) == to.router) return;
    ASSERT_EQ(drawn.modes[here], Mode::kLegacy);
    stock_routers.insert(drawn.topology.routers()[here].name);
    const TopologyLink& last = link_at(to);
    if (here == last.a || here == last.b) return cross(here, last, to);
    for (const LinkIndex index : drawn.topology.links_of(here)) {
      const TopologyLink& next = drawn.topology.links()[index];
      if (next.cost_from(here) + distance(next.other(here), last) == distance(here, last))
        cross(here, next, to);
    }
  }

  const DrawnRollout& drawn;
  std::vector<RouteTree> trees;
  std::set<std::string> links;
  std::set<std::string> stock_routers;
};

TEST(Tunnels, NameExactlyWhatStockRoutersWouldSendThemOver) {
  std::size_t tried = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    const DrawnRollout drawn(seed, 18);
    for (const Tunnel& tunnel : choose_tunnels(drawn.map())) {
      const Walk walk(drawn, tunnel);
      ASSERT_THAT(tunnel.links, UnorderedElementsAreArray(walk.links)) << seed;
      ASSERT_THAT(tunnel.stock_routers, UnorderedElementsAreArray(walk.stock_routers)) << seed;
      ++tried;
    }
  }
  EXPECT_GT(tried, 1000U);
}

TEST(Tunnels, AreWantedByBothEndsInWhateverOrderEachReadsTheDatabase) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    DrawnRollout drawn(seed, 24);
    const std::size_t in_all = choose_tunnels(drawn.map()).size();
    std::mt19937 random(seed);
    std::vector<Tunnel> wanted;
    for (RouterIndex router = 0; router < drawn.modes.size(); ++router) {
      if (drawn.modes[router] == Mode::kLegacy) continue;
      std::ranges::shuffle(drawn.area.routers, random);
      for (IgpRouter& each : drawn.area.routers) std::ranges::shuffle(each.links, random);
      std::ranges::copy(choose_tunnels(drawn.map(), router_id(router)), std::back_inserter(wanted));
    }
    ASSERT_EQ(wanted.size(), 2 * in_all) << seed;
    for (const Tunnel& tunnel : wanted)
      ASSERT_EQ(std::ranges::count(wanted, std::array{tunnel.ends[1], tunnel.ends[0]}, &Tunnel::ends), 1)
          << seed;
  }
}

TEST(Tunnels, KeepEveryRouteAsShortAsTheIgpsWhereCostsAreTheSameBothWays) {
  for (unsigned seed = 0; seed < 200; seed += 2) {
    const DrawnRollout drawn(seed, 40);
    const Graph physical = to_graph(drawn.topology);
    const Graph graph = drawn.graph();
    for (std::size_t from = 0; from < graph.modes.size(); ++from) {
      const RouteTree ours(graph, from);
      const RouteTree igps(physical, router_index(graph.shape->id_of(from)));
      for (std::size_t to = 0; to < graph.modes.size(); ++to)
        ASSERT_EQ(ours[to].distance, igps[router_index(graph.shape->id_of(to))].distance) << seed;
    }
  }
}

// a - s - t - z, whose ends are upgraded.
struct Chain : testing::Test {
  Chain() {
    for (const char* name : {"a", "s", "t", "z"}) topology.add_router({name});
    for (RouterIndex router = 0; router < 3; ++router) add_link(router, router + 1);
  }
  void add_link(RouterIndex a, RouterIndex b) {
    topology.add_link({a, b});
    area = area_of(topology, {{Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kMultipath}},
                   LinkSubnets::kSuppressed);
  }
  IgpMap map() const { return {area, kPlannedMarkers}; }

  Topology topology;
  IgpArea area;
};

TEST_F(Chain, ALanBetweenStockRoutersIsCrossedAsOneRisk) {
  area.routers[1].links[1] = area.routers[2].links[0] = {.to = "10.9.9.9", .is_lan = true};
  EXPECT_THAT(choose_tunnels(map()).at(0).links, ElementsAre("a - s", "LAN 10.9.9.9", "t - z"));
  EXPECT_THAT(map().unusable(), IsEmpty());
}

TEST_F(Chain, ParallelLinksAreToldApartOnlyWhereATunnelCanChoose) {
  add_link(0, 1);
  add_link(1, 2);
  const std::vector<Tunnel> tunnels = choose_tunnels(map());
  ASSERT_EQ(tunnels.size(), 2U);
  EXPECT_THAT(tunnels[0].links, ElementsAre("a at 10.0.0.0", "s - t", "t - z"));
  EXPECT_THAT(tunnels[1].links, ElementsAre("a at 10.0.0.6", "s - t", "t - z"));
}

TEST_F(Chain, OneEndsAddressTellsTheOthers) {
  const std::vector<Tunnel> tunnels = choose_tunnels(map());
  area.routers[0].links[0].address = area.routers[2].links[1].address = std::nullopt;
  EXPECT_EQ(choose_tunnels(map()), tunnels);
}

TEST_F(Chain, SaysWhatItCannotUse) {
  const IgpArea whole = area;
  const auto expect = [&](const char* complaint) {
    EXPECT_THAT(map().unusable(), ElementsAre(HasSubstr(complaint)));
    EXPECT_THAT(choose_tunnels(map()), IsEmpty()) << complaint;
    area = whole;
  };
  area.routers[0].links[0] = area.routers[1].links[0] = {.to = "10.9.9.9", .is_lan = true};
  expect("not point-to-point");
  area.routers[1].prefixes.erase(area.routers[1].prefixes.begin());
  expect("nobody advertises");
  area.routers[1].links[0].is_costed_out = true;
  expect("largest cost");
  area.routers[1].prefixes.push_back(area.routers[0].prefixes[0]);
  expect("both advertise");
  area.routers[0].is_overloaded = true;
  expect("overload");
}

TEST_F(Chain, NoTunnelCrossesWhatIsBeingWorkedOnOrIsListedByOneEnd) {
  const IgpArea whole = area;
  area.routers[1].is_overloaded = true;
  EXPECT_THAT(choose_tunnels(map()), IsEmpty());
  (area = whole).routers[1].links[1].is_costed_out = true;
  EXPECT_THAT(choose_tunnels(map()), IsEmpty());
  (area = whole).routers[1].links.pop_back();
  EXPECT_THAT(choose_tunnels(map()), IsEmpty());
}

TEST_F(Chain, TheAreaIsOneThatHasTheRoutersMarkerAndTheMostOthers) {
  const std::vector<IgpArea> areas{{"lone", {area.routers[0]}}, area};
  EXPECT_EQ(choose_area(areas, router_id(0), kPlannedMarkers), &areas[1]);
  EXPECT_EQ(choose_area(areas, router_id(1), kPlannedMarkers), nullptr);
}

}  // namespace
}  // namespace plantain
