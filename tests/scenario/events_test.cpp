#include <gmock/gmock.h>

#include "lab/scenario/churn.hpp"
#include "lab/scenario/network_state.hpp"
#include "scenario/square.hpp"

namespace plantain {
namespace {

Endpoint nowhere(RouterIndex /*router*/) { return {}; }

TEST(NetworkState, HealingAndRepairingUndoOnlyTheirOwnFaults) {
  const Scenario scenario = load_on_square("");
  NetworkState state(scenario);
  const LinkEnd from_a{0, 0};
  state.apply({.kind = EventKind::kLinkCut, .link = from_a, .one_way = true});
  state.apply({.kind = EventKind::kPartition, .routers = {0}});
  state.apply({.kind = EventKind::kHeal});
  EXPECT_TRUE(state.conditions(from_a).cut);
  EXPECT_EQ(state.conditions(from_a.far()), LinkConditions{.delay = 2ms});

  state.apply({.kind = EventKind::kPartition, .routers = {0}});
  state.apply({.kind = EventKind::kLinkDown, .link = from_a});
  EXPECT_FALSE(state.conditions(from_a.far()).carrier);
  state.apply({.kind = EventKind::kLinkUp, .link = from_a});
  EXPECT_EQ(state.conditions(from_a), (LinkConditions{.delay = 2ms, .cut = true}));
}

TEST(NetworkState, AOneWayCostChangesOnlyTheFirstNamedRouter) {
  const Scenario scenario = load_on_square("");
  NetworkState state(scenario);
  const Effects effects =
      state.apply({.kind = EventKind::kCost, .link = LinkEnd{0, 1}, .one_way = true, .cost = 50});
  EXPECT_THAT(effects.reconfigured, testing::ElementsAre(1));
  EXPECT_EQ(state.settings(1, nowhere).ports[0].cost, 50);
  EXPECT_EQ(state.settings(0, nowhere).ports[0].cost, 1);
}

TEST(Churn, LeavesTheNetworkAsItFoundItAndHandMadeFaultsAlone) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const Scenario scenario = load_on_square(R"(
        events = [{ at = 1, do = "crash", router = "a" }]
        churn = [{ from = 2, to = 30, per_second = 4, kinds = ["cost", "link_cut", "crash", "pause", "drain"] },
                 { from = 10, to = 20, per_second = 4, kinds = ["cost", "link_down", "stop"] }])",
                                             seed);
    const NetworkState before(scenario);
    NetworkState state(scenario);
    for (const Event& event : scenario.events) state.apply(event);
    EXPECT_LE(scenario.events.back().at, 30s);
    for (RouterIndex router = 0; router < 4; ++router) {
      EXPECT_EQ(state.settings(router, nowhere), before.settings(router, nowhere));
      EXPECT_EQ(state.router(router).run, router == 0 ? RunState::kStopped : RunState::kRunning);
    }
    for (LinkIndex link = 0; link < 5; ++link) EXPECT_FALSE(state.conditions({link}).cut);
  }
}

TEST(Churn, CountsAChangeAndItsRepairAsTwo) {
  Scenario scenario{.topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json")};
  add_churn(scenario, {.to = 1000s, .per_second = 5, .kinds = {EventKind::kLinkCut}});
  EXPECT_NEAR(scenario.events.size(), 5000, 300);
}

TEST(Churn, StallsAreHalfOfRoutersAndCountAsOne) {
  Scenario scenario{.topology = load_topology(PLANTAIN_SOURCE_DIR "/topologies/corvel.json")};
  add_churn(scenario, {.to = 1000s, .per_second = 5, .kinds = {EventKind::kStall}, .stall_loss = 0.3F});
  EXPECT_NEAR(scenario.events.size(), 5000, 300);
  int of_routers = 0;
  Duration total{};
  for (const Event& event : scenario.events) {
    of_routers += event.router ? 1 : 0;
    total += event.stall;
    EXPECT_TRUE(event.stall >= 20ms && event.stall <= 200ms && event.stall_loss == 0.3F);
  }
  EXPECT_NEAR(of_routers, 2500, 200);
  EXPECT_NEAR(total / 1.0ms / static_cast<double>(scenario.events.size()), 110, 4);
}

TEST(NetworkState, AStallMeetsWhatIsSentToItAndChangesNothing) {
  const Scenario scenario = load_on_square("");
  NetworkState state(scenario);
  EXPECT_THAT(state.apply({.kind = EventKind::kStall, .router = 2}).stalled,
              testing::ElementsAre(LinkEnd{1, 0}, LinkEnd{2, 1}));
  EXPECT_THAT(state.apply({.kind = EventKind::kStall, .link = LinkEnd{3}}).stalled,
              testing::ElementsAre(LinkEnd{3, 0}, LinkEnd{3, 1}));
  EXPECT_EQ(state.router(2).run, RunState::kRunning);
}

TEST(Churn, LeavesALastingChangeAloneThoughAnotherKindIsRepaired) {
  const Scenario scenario = load_on_square(R"(
      events = [{ at = 0, do = "cost", link = ["b", "c"], cost = 200 }, { at = 0, do = "drain", router = "c" },
                { at = 1, do = "link_down", link = ["b", "c"] }, { at = 2, do = "link_up", link = ["b", "c"] },
                { at = 2, do = "restart", router = "c" }]
      churn = [{ from = 3, per_second = 5, kinds = ["cost", "crash"] }])");
  ASSERT_GT(scenario.events.size(), 100);
  for (const Event& event : scenario.events)
    EXPECT_TRUE(event.at < 3s || (event.link != LinkEnd{1} && event.router != RouterIndex{2}));
}

TEST(Churn, IsolatedChangesOnProbedLinksNeverOverlap) {
  const Scenario scenario = load_on_square(R"(
      traffic = { probes = { pairs = [["a", "c"]] } }
      churn = [{ per_second = 2, kinds = ["link_down", "link_cut"], isolated = true, probed_only = true }])");
  ASSERT_EQ(scenario.events.size(), 200);
  for (std::size_t i = 1; i < scenario.events.size(); ++i) {
    const Event& event = scenario.events[i];
    EXPECT_GE(event.at - scenario.events[i - 1].at, 450ms);
    EXPECT_EQ(event.kind == EventKind::kLinkUp, i % 2 == 1);
    EXPECT_THAT(event.link, testing::Optional(testing::AnyOf(LinkEnd{0}, LinkEnd{1})));
  }
}

TEST(Churn, IsolatedChangesInBatchesAreHeldLongerAndStillComeEvenly) {
  const Scenario scenario =
      load_on_square(R"(churn = [{ per_second = 2, kinds = ["link_cut"], isolated = true, batch = 2 }])");
  ASSERT_EQ(scenario.events.size(), 200);
  for (std::size_t i = 2; i < scenario.events.size(); ++i) {
    const Event& event = scenario.events[i];
    EXPECT_GE(event.at - scenario.events[i - 1].at, 450ms);
    EXPECT_EQ(event.kind == EventKind::kLinkUp, i % 4 >= 2);
    EXPECT_TRUE(event.kind != EventKind::kLinkUp || event.link == scenario.events[i - 2].link);
  }
}

}  // namespace
}  // namespace plantain
