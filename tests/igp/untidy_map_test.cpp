#include <gmock/gmock.h>

#include "core/igp/area_borders.hpp"
#include "core/igp/igp_detours.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/own_tunnels.hpp"
#include "core/igp/reachable.hpp"
#include "core/routing/route_tree.hpp"
#include "igp/drawn_rollout.hpp"

namespace plantain {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;

// a = s - z, whose ends are upgraded.
struct Twins : testing::Test {
  Twins() {
    for (const char* name : {"a", "s", "z"}) topology.add_router({name});
    for (const RouterIndex end : {0, 0, 2}) topology.add_link({end, 1});
    area = area_of(topology, {{Mode::kMultipath, Mode::kLegacy, Mode::kMultipath}}, LinkSubnets::kSuppressed);
  }

  // Of `a`, whose two links are on interfaces with these indexes.
  std::vector<LocalTunnel> tunnels(std::array<const char*, 2> interfaces) const {
    const IgpMap map(area, kPlannedMarkers);
    std::vector<LocalTunnel> all;
    for (const Tunnel& tunnel : own_tunnels({&map}, {}, router_id(0))) {
      const IpAddress& address = tunnel.ends[0].address.address;
      all.push_back({tunnel, address, interfaces.at(address.bytes[3] / 2)});
    }
    fit_to_interfaces(all, map, [](const std::string& name) { return std::stoi(name); });
    return all;
  }

  Topology topology;
  IgpArea area;
};

TEST_F(Twins, EachUnnumberedOneKeepsItsOwnCost) {
  std::vector<IgpLink>& links = area.routers[0].links;
  links = {{.to = links[0].to, .cost = 50, .interface = 9}, {.to = links[0].to, .cost = 10, .interface = 4}};
  EXPECT_EQ(tunnels({"9", "4"}).at(0).tunnel.ends[0].cost, 51U);
  EXPECT_EQ(tunnels({"4", "9"}).at(0).tunnel.ends[0].cost, 11U);
  links[0].is_costed_out = true;
  for (const auto interfaces : {std::array{"9", "4"}, std::array{"4", "9"}})
    EXPECT_THAT(tunnels(interfaces), ElementsAre(Field(&LocalTunnel::interface, "4")));
}

TEST_F(Twins, TwoSubnetsOfOneInterfaceShareARisk) {
  EXPECT_THAT(tunnels({"1", "1"}).at(1).tunnel.links, Contains("a at 10.0.0.0"));
  EXPECT_THAT(tunnels({"1", "2"}).at(1).tunnel.links, ElementsAre("a at 10.0.0.2", "s - z"));
}

TEST_F(Twins, AnUnnumberedLinkIsSomewhereInItsNeighboursWideSubnet) {
  const IpPrefix subnet{ipv4_address(0x0a09'0000), 29};
  area.routers[2].links[0].address.reset();
  area.routers[1].links[2].address = {ipv4_address(0x0a09'0005), kHostLength};
  area.routers[1].prefixes.push_back({subnet, 1});
  EXPECT_EQ(tunnels({"1", "2"}).at(0).tunnel.ends[1].address, subnet);
  EXPECT_EQ(hosts_in(subnet).size(), 6U);
}

TEST_F(Twins, ALinkThatIsDearerThanTheLanBesideItIsADetour) {
  for (const std::uint32_t cost : {1, 2}) {
    area.routers[0].links[0] = area.routers[1].links[0] = {.to = "lan", .is_lan = true};
    area.routers[0].links[1].cost = area.routers[1].links[1].cost = cost;
    const IgpMap map(area, kPlannedMarkers);
    EXPECT_EQ(IgpDetours(map, router_id(0))({}, router_id(2)), cost > 1);
    EXPECT_EQ(IgpDetours(map, router_id(2))({}, router_id(0)), cost > 1);
  }
}

TEST_F(Twins, APreferredLevelDecidesWhatTheyCross) {
  IgpArea preferred = area;
  preferred.routers[1].name = "other";
  preferred.kind = AreaKind::kLevelOne;
  const IgpMap level(preferred, kPlannedMarkers);
  const IgpMap backbone(area, kPlannedMarkers);
  const auto crosses_other = Field(&Tunnel::stock_routers, ElementsAre("other"));
  EXPECT_THAT(own_tunnels({&backbone, &level}, {}, router_id(0)), ElementsAre(crosses_other, crosses_other));
}

TEST_F(Twins, LevelOneIsPartedOnlyIfItHasAStockBorderAndABoxInside) {
  area.kind = AreaKind::kLevelOne;
  const auto boxes_seen_by = [&](RouterIndex router) {
    IgpArea marked = area;
    mark_borders(marked, router_id(router), kPlannedMarkers);
    const IgpMap map(marked, kPlannedMarkers);
    EXPECT_TRUE(map.upgraded().contains(router_id(router)));
    return map.upgraded().size();
  };
  area.routers[2].is_border = true;
  EXPECT_EQ(boxes_seen_by(0) + boxes_seen_by(2), 4U);
  area.routers[1].is_border = true;
  EXPECT_EQ(boxes_seen_by(0) + boxes_seen_by(2), 2U);
  area.routers[0].is_border = true;
  EXPECT_EQ(boxes_seen_by(0) + boxes_seen_by(2), 4U);
}

TEST(LinksTowardsBoxes, AreAllButThoseToRoutersBehindTheBox) {
  Topology network;
  for (const char* name : {"other", "between", "self", "beyond", "far"}) network.add_router({name});
  for (RouterIndex router = 0; router < 4; ++router) network.add_link({router, router + 1});
  const auto neighbors = [&] {
    const std::vector modes{Mode::kMultipath, Mode::kLegacy, Mode::kMultipath, Mode::kLegacy, Mode::kLegacy};
    const IgpMap map(area_of(network, modes, LinkSubnets::kAdvertised), kPlannedMarkers);
    std::vector<std::string> names;
    for (const IgpMap::ArcIndex index : links_towards_boxes(map, router_id(2)))
      names.push_back(map.routers()[map.arcs()[index].to].name);
    return names;
  };
  EXPECT_THAT(neighbors(), ElementsAre("between"));
  network.add_link({4, 1});
  EXPECT_THAT(neighbors(), ElementsAre("between", "beyond"));
}

TEST(ReachableRouters, AreListedByANeighbourOrByTheirLan) {
  const IgpLink lan{.to = "lan", .is_lan = true};
  std::vector<IgpRouter> routers{{.id = "self", .links = {lan, {"near"}}},
                                 {.id = "near", .links = {{"self"}, lan}},
                                 {.id = "on the lan", .links = {lan}},
                                 {.id = "dead", .links = {lan, {"self"}}}};
  keep_reachable(routers, {{"lan", {"self", "on the lan"}}}, "self");
  ASSERT_EQ(routers.size(), 3U);
  EXPECT_EQ(routers.back().id, "on the lan");
  EXPECT_THAT(routers[1].links, ElementsAre(IgpLink{"self"}));
}

TEST(TunnelsAcrossAnAbsentRouter, KeepEveryRouteAsShortAsTheIgps) {
  for (unsigned seed = 0; seed < 200; seed += 2) {
    DrawnRollout drawn(seed, 24);
    const RouterIndex newcomer = std::ranges::find(drawn.modes, Mode::kLegacy) - drawn.modes.begin();
    drawn.area.routers[newcomer].prefixes.push_back({marker_of(router_id(newcomer), kPlannedMarkers)});
    const IgpMap map = drawn.map();
    const std::set<RouterId> absent{router_id(newcomer)};
    const IgpMap rest = map.with_stock(absent);
    std::vector<Tunnel> wanted;
    for (const auto& [id, node] : rest.upgraded())
      std::ranges::copy(own_tunnels({&map}, absent, id), std::back_inserter(wanted));
    std::vector<Tunnel> agreed;
    std::ranges::copy_if(wanted, std::back_inserter(agreed), [&](const Tunnel& tunnel) {
      const auto& [near, far] = tunnel.ends;
      return near.router < far.router &&
             std::ranges::count(wanted, std::array{far, near}, &Tunnel::ends) == 1;
    });
    const Graph physical = to_graph(drawn.topology);
    const Graph graph = graph_of(rest, agreed);
    const RouteTree ours(graph, 0);
    const RouteTree igps(physical, router_index(graph.shape->id_of(0)));
    for (std::size_t to = 0; to < graph.modes.size(); ++to)
      ASSERT_EQ(ours[to].distance, igps[router_index(graph.shape->id_of(to))].distance) << seed;
  }
}

}  // namespace
}  // namespace plantain
