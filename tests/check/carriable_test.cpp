// The checker's searches against brute force, on small graphs with ties, parallel links and uneven costs.
#include "lab/check/carriable.hpp"

#include <gtest/gtest.h>

#include "paths/drawn_risks.hpp"
#include "scripted_run.hpp"

namespace plantain {
namespace {

Scenario random_network(Random& random) {
  Scenario scenario;
  const std::size_t routers = 4 + random.below(5);
  for (std::size_t router = 0; router < routers; ++router) {
    scenario.topology.add_router({std::to_string(router)});
    scenario.modes.push_back(router < 2 || random.below(5) == 0 ? Mode::kMultipath : Mode::kLegacy);
  }
  const std::uint64_t spread = 1 + random.below(2) * 8 + random.below(2);
  const auto cost = [&] { return static_cast<std::uint32_t>(1 + random.below(spread)); };
  for (std::size_t links = routers + random.below(5); links > 0; --links) {
    const RouterIndex a = random.below(routers);
    scenario.topology.add_link({a, (a + 1 + random.below(routers - 1)) % routers, cost(), cost()});
  }
  return scenario;
}

class BruteForce {
 public:
  explicit BruteForce(const Scenario& scenario) : scenario_(scenario), topology_(scenario.topology) {}

  // In dictionary order of their ports.
  std::vector<LinkPath> simple_paths(RouterIndex from, RouterIndex to, unsigned visited = 0) const {
    if (from == to) return {{}};
    std::vector<LinkPath> paths;
    for (const LinkIndex link : topology_.links_of(from)) {
      const RouterIndex next = topology_.links()[link].other(from);
      if (visited >> next & 1) continue;
      for (LinkPath& rest : simple_paths(next, to, visited | 1U << from)) {
        rest.insert(rest.begin(), link);
        paths.push_back(rest);
      }
    }
    return paths;
  }

  LinkPath default_route(RouterIndex from, RouterIndex to) const {
    const std::vector<LinkPath> paths = simple_paths(from, to);
    const auto cheaper = [&](const LinkPath& a, const LinkPath& b) {
      return cost_of(from, a) < cost_of(from, b);
    };
    return paths.empty() ? LinkPath{} : *std::min_element(paths.begin(), paths.end(), cheaper);
  }

  bool is_carriable(RouterIndex at, const LinkPath& path) const {
    RouterIndex first = at;
    LinkPath stretch;
    for (const LinkIndex link : path) {
      const RouterIndex next = topology_.links()[link].other(at);
      if (scenario_.modes[at] == Mode::kLegacy && scenario_.modes[next] == Mode::kLegacy) {
        stretch.push_back(link);
      } else {
        if (!stretch.empty() && stretch != default_route(first, at)) return false;
        first = next;
        stretch.clear();
      }
      at = next;
    }
    return true;
  }

 private:
  std::uint64_t cost_of(RouterIndex at, const LinkPath& path) const {
    std::uint64_t cost = 0;
    for (const LinkIndex link : path) {
      cost += topology_.links()[link].cost_from(std::exchange(at, topology_.links()[link].other(at)));
    }
    return cost;
  }

  const Scenario& scenario_;
  const Topology& topology_;
};

bool has_disjoint_pair(const std::vector<LinkPath>& paths) {
  return std::any_of(paths.begin(), paths.end(), [&](const LinkPath& one) {
    return std::any_of(paths.begin(), paths.end(),
                       [&](const LinkPath& other) { return share_no_link(one, other); });
  });
}

TEST(CarriableSearch, AgreesWithBruteForce) {
  Random random(7, 0);
  int only_in_the_graph = 0;
  for (int round = 0; round < 20'000; ++round) {
    const Scenario scenario = random_network(random);
    const Snapshot network = Timeline(scenario, {}).snapshot_at(0s);
    const BruteForce brute(scenario);
    ASSERT_EQ(DefaultRoutes(network, 0).route_to(1), brute.default_route(0, 1)) << round;

    std::vector<LinkPath> paths = brute.simple_paths(0, 1);
    const bool in_the_graph = has_disjoint_pair(paths);
    ASSERT_EQ(twice_connected_groups(network).joins({0, 1}), in_the_graph) << round;

    std::erase_if(paths, [&](const LinkPath& path) { return !brute.is_carriable(0, path); });
    const Carriable expected = has_disjoint_pair(paths) ? Carriable::kFound : Carriable::kImpossible;
    ASSERT_EQ(CarriableSearch(network).disjoint_pair({0, 1}), expected) << round;
    only_in_the_graph += in_the_graph && expected == Carriable::kImpossible;
  }
  EXPECT_GT(only_in_the_graph, 50);
}

TEST(CarriableSearch, AgreesWithBruteForceAboutRiskGroups) {
  Random random(8, 0);
  std::map<Carriable, int> seen;
  for (int round = 0; round < 10'000; ++round) {
    Scenario scenario = random_network(random);
    scenario.topology = with_scattered_risks(scenario.topology, 16, 2, random);
    const BruteForce brute(scenario);
    std::vector<LinkPath> paths = brute.simple_paths(0, 1);
    std::erase_if(paths, [&](const LinkPath& path) { return !brute.is_carriable(0, path); });
    if (!has_disjoint_pair(paths)) continue;
    // Each group counts as one more link of the paths that cross it.
    for (LinkPath& path : paths) {
      for (const LinkIndex link : LinkPath(path)) {
        for (const std::string& group : scenario.topology.links()[link].risk_groups)
          path.push_back(100 + std::stoi(group));
      }
    }
    const Carriable expected = has_disjoint_pair(paths) ? Carriable::kFound : Carriable::kImpossible;
    const CarriableSearch search(Timeline(scenario, {}).snapshot_at(0s), Apart::kLinksAndRiskGroups);
    ASSERT_EQ(search.disjoint_pair({0, 1}), expected) << round;
    ++seen[expected];
  }
  EXPECT_GT(std::min(seen[Carriable::kFound], seen[Carriable::kImpossible]), 500);
}

// The shortest path from a to b takes a link from each of the only two disjoint ones.
TEST(CarriableSearch, SaysUndecidedAndNotImpossibleWhenItRunsOutOfSteps) {
  const Scenario scenario{.topology = topology_of("ac cd db ae ef fd cg gh hb"),
                          .modes = std::vector(8, Mode::kMultipath)};
  const CarriableSearch search(Timeline(scenario, {}).snapshot_at(0s));
  EXPECT_EQ(search.disjoint_pair({0, 1}, 1), Carriable::kUndecided);
  EXPECT_EQ(search.disjoint_pair({0, 1}), Carriable::kFound);
}

}  // namespace
}  // namespace plantain
