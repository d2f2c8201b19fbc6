#include "paths/edge_users.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace plantain {
namespace {

EdgeUsers::Filter filter_of(EdgeSpan edges) {
  EdgeUsers::Filter filter;
  filter.add(edges);
  return filter;
}

TEST(EdgeUsers, NamesEveryUserAndFewOthersAsEgressesComeChangeAndGo) {
  constexpr EdgeIndex kEdges = 5000;
  struct Egress {
    EdgeUsers::Column column;
    std::vector<EdgeIndex> edges;
  };
  std::mt19937 random(1);
  EdgeUsers users;
  std::map<RouterId, Egress> egresses;
  for (int step = 0; step < 5000; ++step) {
    const auto id = static_cast<RouterId>(1 + random() % 600 * 100);
    if (!egresses.contains(id)) egresses[id].column = users.enrol(id);
    Egress& egress = egresses[id];
    std::vector<EdgeIndex> edges(random() % 4 == 0 ? 0 : 40);
    for (EdgeIndex& edge : edges) edge = random() % kEdges;
    users.change(egress.column, filter_of(egress.edges), filter_of(edges));
    egress.edges = edges;
    if (!edges.empty()) continue;
    users.leave(egress.column);
    egresses.erase(id);
  }

  std::set<std::pair<EdgeIndex, RouterId>> named;
  for (EdgeIndex edge = 0; edge < kEdges; ++edge) {
    users.for_each_candidate(edge, [&](RouterId id) {
      EXPECT_TRUE(egresses.contains(id));
      named.emplace(edge, id);
    });
  }
  for (const auto& [id, egress] : egresses) {
    for (const EdgeIndex edge : std::set(egress.edges.begin(), egress.edges.end())) {
      EXPECT_EQ(named.erase({edge, id}), 1);
    }
  }
  EXPECT_LT(named.size(), kEdges * egresses.size() / 100);
}

}  // namespace
}  // namespace plantain
