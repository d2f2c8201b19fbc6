// Once a network is quiet, each router forwards like its twin in a network that started in the final
// conditions.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "control/numbered_prefixes.hpp"
#include "core/forward/class_table.hpp"

namespace plantain {
namespace {

constexpr int kSeeds = 40;  // --gtest_random_seed=N draws others.
constexpr std::size_t kRouters = 6;
constexpr std::uint32_t kAddresses = 300;
constexpr std::uint8_t kVoice = 46;
// Links that have flapped are held down for some seconds.
constexpr Duration kTimeToRest = 12s;

// Router 5 hangs by one link, and 0 and 1 have two.
const std::vector<std::pair<std::size_t, std::size_t>> kWiring{{0, 1}, {0, 1}, {1, 2}, {2, 3},
                                                               {3, 4}, {4, 0}, {1, 3}, {2, 5}};

// Zero if a link of it is unusable.
Cost cost_now(const std::vector<PathHop>& hops, const Graph& graph) {
  Cost sum = 0;
  for (const PathHop& hop : hops) {
    const EdgeIndex edge = graph.shape->edge_at({hop.router, hop.port});
    if (edge == kNoEdge || graph.costs[edge] == kUnusable) return 0;
    sum += graph.costs[edge];
  }
  return sum;
}

bool has_usable_satellite(const Graph& graph, const RouteTable& routes) {
  const auto tag = graph.shape->tags().find("satellite");
  return tag && std::ranges::any_of(graph.shape->tags().edges_with(*tag), [&](EdgeIndex edge) {
           return graph.costs[edge] != kUnusable && reaches(routes, graph.shape->far_end(edge).router);
         });
}

// Of equally good paths a router keeps those that it has, so paths go by their costs.
std::string paths_to(RouterId egress, const ForwardingTable& table, const Graph& graph) {
  const PathTable& paths = *table.paths;
  Cost cheapest = kUnusable;
  Cost pair = 0;
  for (const PathInfo& path : paths.paths(egress)) {
    cheapest = std::min(cheapest, cost_now(path.hops, graph));
    if (path.in_pair) pair += cost_now(path.hops, graph);
  }
  std::string view = fmt::format("paths to {}: cheapest {}, pair {} at {}\n", raw(egress), cheapest,
                                 name_of(paths.status(egress)), pair);
  const RoutedClass* routed = routed_class(paths, kVoice);
  // Only routers that saw a failed link know its tags. A class that spreads has nothing else to plan for.
  if (routed == nullptr ||
      (routed->settings.paths == PathChoice::kSpread && !has_usable_satellite(graph, *table.routes)))
    return view;
  if (const ClassRoute* route = routed->route_to(egress)) {
    view += fmt::format("class {}, costs {}\n", kClassStatusWords.at(raw(route->status)),
                        route->paths.empty() ? 0 : cost_now(route->paths[0].hops, graph));
  }
  return view;
}

// All that decides where the router sends a packet, by names that do not depend on the order of its news.
std::string view_of(const FakeNetwork::Router& router, bool must_rest) {
  const auto table = router.plane->table();
  const Graph& graph = router.plane->installed_graph();
  std::string view = fmt::format("idle {}\n", !must_rest || router.plane->is_idle());
  for (EdgeIndex edge = 0; edge < graph.shape->edges().size(); ++edge) {
    const auto [from, port] = graph.shape->near_end(edge);
    if (graph.costs[edge] != kUnusable && (from == table->self || reaches(*table->routes, from)))
      view += fmt::format("link {}:{} costs {}\n", raw(from), raw(port), graph.costs[edge]);
  }
  for (std::size_t other = 0; other < kRouters; ++other) {
    view += fmt::format("router {} by port {}\n", other + 1, router.route_to(other));
    if (table->paths && router.route_to(other) != 0) view += paths_to(RouterId(other + 1), *table, graph);
  }
  for (std::uint32_t address = 0; address <= kAddresses; ++address)
    view += fmt::format("{}", raw(owner_seen_by(router, address)));
  return view;
}

// What is true outside the routers, and outlives their processes.
struct Surroundings {
  std::array<std::set<IpPrefix>, kRouters> kernel_routes;
  std::set<std::pair<std::size_t, PortNumber>> cut;
  std::set<std::size_t> half_up;  // Their links come up only at the other ends.
};

class Site {
 public:
  explicit Site(const Surroundings& around) : around_(around) {
    net.lose = [this](const Flight& flight) { return around_.cut.contains({flight.from, flight.port}); };
  }

  void start(std::size_t router) {
    net[router].hears_verdicts = !around_.half_up.contains(router);
    net.start(router, {.reserved = net[router].reserved});
    const std::set<IpPrefix>& routes = around_.kernel_routes.at(router);
    net[router].plane->learn_prefixes({.added = {routes.begin(), routes.end()}});
  }

  FakeNetwork net{kRouters, kWiring};

 private:
  const Surroundings& around_;
};

class SameAsFresh : public testing::TestWithParam<int> {
 protected:
  std::uint32_t below(std::size_t end) { return random_() % end; }

  // These histories also have upgraded routers, tags, classes and half-up links.
  static bool has_policy() { return GetParam() >= kSeeds; }

  void draw_port_numbers() {
    std::array<std::uint8_t, 255> numbers{};
    std::iota(numbers.begin(), numbers.end(), 1);
    std::ranges::shuffle(numbers, random_);
    for (std::size_t router = 0; router < kRouters; ++router) {
      for (PortSettings& port : lived.net[router].settings.ports) {
        port.number = PortNumber{numbers.at(raw(port.number))};
        port.neighbor_port = PortNumber{numbers.at(raw(port.neighbor_port))};
      }
    }
  }

  void change_routes(std::size_t router, const PrefixDelta& delta) {
    around.kernel_routes.at(router).insert(delta.added.begin(), delta.added.end());
    for (const IpPrefix& prefix : delta.removed) around.kernel_routes.at(router).erase(prefix);
    lived.net[router].plane->learn_prefixes(delta);
  }

  void add_routes(std::size_t router, bool briefly) {
    const std::uint32_t first = below(kAddresses);
    const std::vector<IpPrefix> routes =
        numbered_prefixes(first, first + 1 + below(kAddresses - first)).sorted();
    change_routes(router, {.added = routes});
    if (!briefly) return;
    lived.net.run(1ms * below(60));
    change_routes(router, {.removed = routes});
  }

  void edit_settings(RouterSettings& settings, PortSettings& port) {
    switch (below(has_policy() ? 8 : 6)) {
      case 0:
        settings.drained = !settings.drained;
        break;
      case 1:
        port.drained = !port.drained;
        break;
      case 2:
        port.standby = !port.standby;
        break;
      case 3:
        port.cost = 1 + below(30);
        break;
      case 4:
        settings.prefixes_drained = !settings.prefixes_drained;
        break;
      case 5:
        port.tags.assign(1 - port.tags.size(), "satellite");
        break;
      case 6:
        settings.classes = {{{kVoice}, below(2) == 0 ? PathChoice::kSpread : PathChoice::kShortest}};
        settings.classes[0].avoid.assign(std::min(below(4), 1U), "satellite");
        break;
      default:
        settings.prefixes = std::array{PrefixSet{}, only("0.0.0.0/0"), only("10.0.0.0/24"),
                                       numbered_prefixes(0, kAddresses / 2)}
                                .at(below(4));
    }
  }

  void play_event(std::size_t router) {
    RouterSettings& settings = lived.net[router].settings;
    PortSettings& port = settings.ports[below(settings.ports.size())];
    if (const std::uint32_t kind = below(12); kind < 6) {
      edit_settings(settings, port);
      lived.net.apply_settings(router);
    } else if (kind < 10) {
      add_routes(router, kind > 6);
    } else if (kind == 10) {
      if (below(2) == 0) lived.net[router].plane->leave(lived.net.now());
      if (has_policy() && below(4) == 0)
        settings.mode = settings.mode == Mode::kLegacy ? Mode::kMultipath : Mode::kLegacy;
      if (has_policy() && around.half_up.erase(router) == 0 && below(4) == 0) around.half_up.insert(router);
      lived.start(router);
    } else if (around.cut.erase({router, port.number}) == 0) {
      around.cut.emplace(router, port.number);
    }
  }

  void expect_views_of(Site& twin, bool must_rest = true) {
    for (std::size_t router = 0; router < kRouters; ++router)
      EXPECT_EQ(view_of(lived.net[router], must_rest), view_of(twin.net[router], must_rest))
          << "in router " << router + 1;
  }

  Surroundings around;
  Site lived{around};

 private:
  std::mt19937 random_{static_cast<std::uint32_t>(GetParam() + kSeeds * GTEST_FLAG_GET(random_seed))};
};

TEST_P(SameAsFresh, AfterADrawnHistoryAndAfterARestart) {
  draw_port_numbers();
  for (std::size_t router = 0; router < kRouters && has_policy(); ++router)
    lived.net[router].settings.mode = below(4) == 0 ? Mode::kLegacy : Mode::kMultipath;
  lived.net.start_all();
  for (int burst = 0; burst < 12; ++burst) {
    const std::size_t router = below(kRouters);
    for (std::uint32_t events = 1 + below(4); events > 0; --events) {
      play_event(router);
      lived.net.run(1ms * below(20));
    }
    lived.net.run(1ms * below(below(2) == 0 ? 60 : 1500));
  }
  lived.net.run(kTimeToRest);

  Site twin(around);
  for (std::size_t router = 0; router < kRouters; ++router) {
    twin.net[router].settings = lived.net[router].settings;
    twin.start(router);
  }
  twin.net.run(has_policy() ? 4s : 2s);  // Paths are reviewed after a second of quiet.
  expect_views_of(twin);

  SCOPED_TRACE("after the restart");
  lived.start(below(kRouters));
  lived.net.run(2s);
  expect_views_of(twin, !has_policy());
  lived.net.run(2s);
  expect_views_of(twin);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SameAsFresh, testing::Range(0, 2 * kSeeds));

}  // namespace
}  // namespace plantain
