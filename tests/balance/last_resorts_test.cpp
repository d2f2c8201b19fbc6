#include "core/balance/last_resorts.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

constexpr NodeIndex kRouters = 7;

GraphPtr draw_graph(std::mt19937& random) {
  std::vector<RouterId> routers;
  std::vector<Link> links;
  for (int a = 1; a <= kRouters; ++a) {
    routers.push_back(RouterId(a));
    for (int b = 1; b < a; ++b) {
      if (b + 1 == a || random() % 4 == 0)
        links.push_back({{RouterId(a), PortNumber(b)}, {RouterId(b), PortNumber(a)}});
    }
  }
  constexpr std::array<Cost, 6> kPenalties{0, 0, 0, kDrainedPenalty, kLossyPenalty, 2 * kLossyPenalty};
  std::vector<Cost> costs(2 * links.size());
  for (Cost& cost : costs) {
    cost = 1 + random() % 4;
    cost += kPenalties[random() % kPenalties.size()];
  }
  return std::make_shared<Graph>(Graph{std::make_shared<GraphShape>(routers, links), EdgeCosts(costs)});
}

TEST(LastResorts, ADefaultRouteOfTheViewThatMissesTheSourceIsARealOne) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    const GraphPtr graph = draw_graph(random);
    const GraphPtr view = with_last_resorts(graph, 0);
    const GraphShape& shape = *graph->shape;
    for (NodeIndex from = 0; from < kRouters; ++from) {
      const RouteTree seen(*view, from);
      const RouteTree real(*graph, from);
      for (NodeIndex to = 1; to < kRouters; ++to) {
        ASSERT_TRUE(from != 0 || is_clean(seen[to].distance));
        const std::vector<EdgeIndex> route = seen.route_to(shape, to);
        const auto enters_source = [&](EdgeIndex edge) { return shape.edges()[edge].to == 0; };
        if (!is_clean(seen[to].distance) || std::ranges::any_of(route, enters_source)) continue;
        ASSERT_EQ(route, real.route_to(shape, to)) << round;
      }
    }
  }
}

}  // namespace
}  // namespace plantain
