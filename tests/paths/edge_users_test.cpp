#include "core/paths/edge_users.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace plantain {
namespace {

EdgeUsers::Rows rows_of(const EdgeUsers& users, EdgeSpan edges) {
  EdgeUsers::Rows rows{};
  users.add_rows(edges, rows);
  return rows;
}

// Egresses come, change and go. Checks that every user is named, and returns the share of the others that
// are.
double share_named_wrongly(EdgeIndex edge_count) {
  struct Egress {
    EdgeUsers::Column column;
    std::vector<EdgeIndex> edges;
  };
  std::mt19937 random(1);
  EdgeUsers users;
  users.reset(edge_count);
  std::map<RouterId, Egress> egresses;
  for (int step = 0; step < 5000; ++step) {
    const auto id = static_cast<RouterId>(1 + random() % 600 * 100);
    if (!egresses.contains(id)) egresses[id].column = users.enrol(id);
    Egress& egress = egresses[id];
    std::vector<EdgeIndex> edges(random() % 4 == 0 ? 0 : 150);
    for (EdgeIndex& edge : edges) edge = random() % edge_count;
    users.change(egress.column, rows_of(users, egress.edges), rows_of(users, edges));
    egress.edges = edges;
    if (!edges.empty()) continue;
    users.leave(egress.column);
    egresses.erase(id);
  }

  std::set<std::pair<EdgeIndex, RouterId>> named;
  for (EdgeIndex edge = 0; edge < edge_count; ++edge) {
    users.for_each_candidate({&edge, 1}, [&](RouterId id) {
      EXPECT_TRUE(egresses.contains(id));
      named.emplace(edge, id);
    });
  }
  for (const auto& [id, egress] : egresses) {
    for (const EdgeIndex edge : std::set(egress.edges.begin(), egress.edges.end())) {
      EXPECT_EQ(named.erase({edge, id}), 1);
    }
  }
  return static_cast<double>(named.size()) / static_cast<double>(edge_count * egresses.size());
}

TEST(EdgeUsers, IsExactInASmallNetwork) { EXPECT_EQ(share_named_wrongly(4095), 0); }

TEST(EdgeUsers, NamesEveryUserAndFewOthersInALargeOne) {
  EXPECT_LT(share_named_wrongly(4096), 0.001);
  EXPECT_LT(share_named_wrongly(20'000), 0.001);
}

}  // namespace
}  // namespace plantain
