// Links with no address of their own (rule I12).
#include <gmock/gmock.h>

#include <set>

#include "core/igp/link_addresses.hpp"
#include "core/igp/unnumbered_links.hpp"
#include "core/routing/route_tree.hpp"
#include "igp/drawn_rollout.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

// Takes the addresses of every `step`th link.
void unnumber(IgpArea& area, std::uint32_t step = 1) {
  const auto is_taken = [&](const IpPrefix& prefix) { return ipv4_number(prefix.address) / 2 % step == 0; };
  for (IgpRouter& router : area.routers) {
    for (IgpLink& link : router.links) {
      if (link.address && is_taken(*link.address)) link.address.reset();
    }
    std::erase_if(router.prefixes,
                  [&](const IgpPrefix& each) { return each.prefix.length == 31 && is_taken(each.prefix); });
  }
}

bool has_alias(const Tunnel& tunnel) {
  return is_alias(tunnel.ends[0].address.address) || is_alias(tunnel.ends[1].address.address);
}

TEST(UnnumberedLinks, KeepEveryRouteAsShortAsTheIgps) {
  for (unsigned seed = 0; seed < 200; seed += 2) {
    DrawnRollout drawn(seed, 30);
    unnumber(drawn.area, 1 + seed % 3);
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

TEST(UnnumberedLinks, EndTunnelsThatCrossTheShortestRoutesToEachMarker) {
  std::size_t tried = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    DrawnRollout drawn(seed, 18);
    unnumber(drawn.area);
    const Graph physical = to_graph(drawn.topology);
    std::vector<RouteTree> trees;
    trees.reserve(drawn.modes.size());
    for (RouterIndex router = 0; router < drawn.modes.size(); ++router) trees.emplace_back(physical, router);
    const IgpMap map = drawn.map();
    for (const Tunnel& tunnel : choose_tunnels(map)) {
      std::set<std::string> crossed;
      for (const int end : {0, 1}) {
        const auto first = std::ranges::find(map.arcs(), tunnel.ends[end].address, &IgpMap::Arc::end)->to;
        const RouterIndex last = router_index(tunnel.ends[1 - end].router);
        for (RouterIndex each = 0; each < drawn.modes.size(); ++each) {
          if (each != last &&
              trees[first][each].distance + trees[each][last].distance == trees[first][last].distance)
            crossed.insert(drawn.topology.routers()[each].name);
        }
      }
      ASSERT_THAT(tunnel.stock_routers, UnorderedElementsAreArray(crossed)) << seed;
      ++tried;
    }
  }
  EXPECT_GT(tried, 500U);
}

// a has three links to s, and z one. Those two are upgraded.
struct Triplets : testing::Test {
  Triplets() {
    for (const char* name : {"a", "s", "z"}) topology.add_router({name});
    for (const RouterIndex end : {0, 0, 0, 2}) topology.add_link({end, 1});
    area = area_of(topology, {{Mode::kMultipath, Mode::kLegacy, Mode::kMultipath}}, LinkSubnets::kSuppressed);
  }

  // The interfaces of a's links to s, by rank.
  std::vector<std::string> deal(const std::vector<IgpAdjacency>& adjacencies) {
    links = deal_adjacencies({area, kPlannedMarkers}, router_id(0), adjacencies, links);
    std::vector<std::string> names;
    names.reserve(links.size());
    for (std::uint32_t rank = 0; rank < links.size(); ++rank)
      names.push_back(links.at(alias_of(area.routers[0].id, area.routers[1].id, rank)).interface);
    return names;
  }
  IgpAdjacency on(const char* interface, std::vector<std::uint32_t> costs = {},
                  std::uint32_t address = 9) const {
    return {area.routers[1].id, interface, ipv4_address(address), std::move(costs)};
  }

  Topology topology;
  IgpArea area;
  AliasedLinks links;
};

TEST_F(Triplets, EachHasATunnelThatBothEndsWant) {
  unnumber(area);
  std::set<IpPrefix> ends;
  for (const Tunnel& tunnel : choose_tunnels({area, kPlannedMarkers}, router_id(0)))
    ends.insert(tunnel.ends[0].address);
  EXPECT_EQ(ends.size(), 3U);
  for (const Tunnel& tunnel : choose_tunnels({area, kPlannedMarkers}, router_id(2)))
    ends.erase(tunnel.ends[1].address);
  EXPECT_TRUE(ends.empty());
}

TEST_F(Triplets, KeepTheirInterfacesWhenAnotherFails) {
  unnumber(area);
  EXPECT_THAT(deal({on("e0"), on("e1"), on("e2")}), ElementsAre("e0", "e1", "e2"));
  area.routers[0].links.pop_back();
  EXPECT_THAT(deal({on("e1"), on("e2")}), ElementsAre("e2", "e1"));
}

TEST_F(Triplets, TakeTheInterfacesOfTheirCostsAndNoNumberedOne) {
  unnumber(area, 2);
  area.routers[0].links[0].cost = 5;
  const std::uint32_t numbered = ipv4_number(area.routers[1].links[1].address.value_or(IpPrefix{}).address);
  EXPECT_THAT(deal({on("numbered", {1}, numbered), on("dear", {5}), on("cheap", {1})}),
              ElementsAre("cheap", "dear"));
}

// 0.10.0 ends no tunnel at them, as if they were LANs.
TEST(UnnumberedLinks, LeaveTheOtherTunnelsAsTheLastReleaseChoosesThem) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    DrawnRollout drawn(seed, 120);
    unnumber(drawn.area, 3);
    std::vector<Tunnel> tunnels = choose_tunnels(drawn.map());
    std::erase_if(tunnels, has_alias);
    for (IgpRouter& router : drawn.area.routers) {
      for (IgpLink& link : router.links) {
        if (!link.address)
          link = {.to = std::min(router.id, link.to) + std::max(router.id, link.to),
                  .cost = link.cost,
                  .is_lan = true};
      }
    }
    const std::vector<Tunnel> old = choose_tunnels(drawn.map());
    ASSERT_TRUE(std::ranges::equal(tunnels, old, {}, &Tunnel::ends, &Tunnel::ends)) << seed;
  }
}

}  // namespace
}  // namespace plantain
