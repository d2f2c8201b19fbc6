// A router's death is one piece of news (rules L16 and F6).
#include <gtest/gtest.h>

#include "core/linkstate/lsdb.hpp"
#include "lab/scenario/churn.hpp"
#include "lab/sim/convergence.hpp"

namespace plantain::sim {
namespace {

class LostRouter : public testing::Test {
 protected:
  static Scenario corvel() {
    Scenario scenario{.topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json")};
    scenario.modes = draw_modes(scenario.topology.routers().size(), 0.2, scenario.seed);
    return scenario;
  }

  LostRouter() {
    for (RouterIndex router = 0; router < routers; ++router) {
      if (scenario.topology.links_of(router).size() > scenario.topology.links_of(hub).size()) hub = router;
    }
    run(4s);
    at_rest = wake_ups_in(1s);
  }

  void run(Duration time) { network.run_until(network.now() + time); }

  double wake_ups_in(Duration time) {
    const std::uint64_t before = network.control_wake_ups();
    run(time);
    return static_cast<double>(network.control_wake_ups() - before) / routers - at_rest * to_seconds(time);
  }

  // The running routers whose route to the hub is at least so long.
  std::size_t routers_at(Cost distance) const {
    std::size_t count = 0;
    for (RouterIndex router = 0; router < routers; ++router) {
      if (router == hub) continue;
      const DefaultRoute& route = (*network.control_of(router)->table()->routes)[raw(router_id(hub))];
      count += route.port == PortNumber::kNone || route.distance >= distance;
    }
    return count;
  }

  const Scenario scenario = corvel();
  const RouterIndex routers = scenario.modes.size();
  Network network{scenario, {}, nullptr};
  RouterIndex hub = 0;
  double at_rest = 0;
};

TEST_F(LostRouter, WakesEachRouterAFewTimesHoweverManyLinksItHad) {
  ASSERT_GE(scenario.topology.links_of(hub).size(), 20);
  network.play({.kind = EventKind::kCrash, .router = hub});
  const double for_alarm = wake_ups_in(600ms);
  EXPECT_EQ(routers_at(kSuspectPenalty), routers - 1);
  const double for_withdrawal = wake_ups_in(900ms);
  EXPECT_EQ(routers_at(kUnusable), routers - 1);
  EXPECT_LT(for_alarm, 8);
  EXPECT_LT(for_withdrawal, 6);
  run(4s);
  EXPECT_EQ(find_unrest(network), std::nullopt);
}

TEST_F(LostRouter, IsBackAsSoonAsItsStallEnds) {
  for (int round = 0; round < 2; ++round) {
    network.play({.kind = EventKind::kStall, .router = hub, .stall = 280ms});
    run(270ms);
    EXPECT_EQ(network.control_of(routers - 1)->database().lost().size(), 1);
    run(100ms);
    EXPECT_EQ(routers_at(kSuspectPenalty), 0);
    run(8s);
    EXPECT_EQ(find_unrest(network), std::nullopt);
  }
}

TEST_F(LostRouter, AnswersByItsLastLinkIfAllOthersAreCutAtOnce) {
  for (const LinkIndex link : std::span(scenario.topology.links_of(hub)).subspan(1))
    network.play({.kind = EventKind::kLinkCut, .link = LinkEnd{link}});
  run(400ms);
  EXPECT_EQ(routers_at(kSuspectPenalty), 0);
  run(5s);
  EXPECT_EQ(find_unrest(network), std::nullopt);
}

}  // namespace
}  // namespace plantain::sim
