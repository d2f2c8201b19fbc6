#include <gtest/gtest.h>

#include <set>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

// A ring is the hard case: any router that moves out of turn points back at its neighbour.
class Ring : public testing::Test {
 protected:
  static constexpr std::size_t kSize = 15;

  static std::vector<std::pair<std::size_t, std::size_t>> links() {
    std::vector<std::pair<std::size_t, std::size_t>> links;
    links.reserve(kSize);
    for (std::size_t i = 0; i < kSize; ++i) links.emplace_back(i, (i + 1) % kSize);
    return links;
  }

  Ring() { net.start_all(); }

  bool delivers(std::size_t at, std::size_t destination) {
    for (std::set<std::size_t> visited; at != destination;) {
      const int port = net[at].route_to(destination);
      if (port == 0 || !visited.insert(at).second) return false;
      at = net[at].settings.ports[port - 1].neighbor_address.port;
    }
    return true;
  }

  bool every_pair_delivers_throughout(Duration span) {
    const auto broken = [&] {
      for (std::size_t pair = 0; pair < kSize * kSize; ++pair) {
        if (!delivers(pair / kSize, pair % kSize)) return true;
      }
      return false;
    };
    return net.run_until(broken, span) == span;
  }

  FakeNetwork net{kSize, links()};
};

TEST_F(Ring, CostChangesNeverMakeALoop) {
  for (const auto& [cost, port] : {std::pair{1000, 2}, {10, 1}}) {
    for (const std::size_t end : {0, 1}) {
      net[end].settings.ports[0].cost = cost;
      net.apply_settings(end);
    }
    EXPECT_TRUE(every_pair_delivers_throughout(1s));
    EXPECT_EQ(net[0].route_to(1), port);
  }
}

TEST_F(Ring, DrainAndUndrainNeverMakeALoop) {
  for (const auto& [drained, port] : {std::pair{true, 2}, {false, 1}}) {
    net[1].settings.drained = drained;
    net.apply_settings(1);
    EXPECT_TRUE(every_pair_delivers_throughout(1s));
    EXPECT_EQ(net[0].route_to(2), port);
  }
}

TEST_F(Ring, RepairNeverMakesALoop) {
  net[0].plane->set_carrier(PortNumber{1}, false, net.now());
  net.run(2s);
  net[0].plane->set_carrier(PortNumber{1}, true, net.now());
  EXPECT_TRUE(every_pair_delivers_throughout(1s));
  EXPECT_EQ(net[0].route_to(1), 1);
}

TEST_F(Ring, FalseAlarmsElsewhereMakeEveryRouterHesitateForAWhile) {
  net.carries_data = true;
  const auto time_to_suspect = [&](std::size_t router) {
    net[router].paused = true;
    const Duration time =
        net.run_until([&] { return net[router + 1].status(1) == LinkStatus::kSuspect; }, 1s);
    net.run(10ms);
    net[router].paused = false;
    net.run(60ms);
    return time;
  };
  const Duration usual = time_to_suspect(1);
  for (const std::size_t router : {3, 5, 7, 1, 3, 5, 7}) time_to_suspect(router);
  EXPECT_GE(time_to_suspect(10), usual + 5ms);
  net.run(6s);
  EXPECT_LE(time_to_suspect(10), usual + 1ms);
}

TEST_F(Ring, BriefCutsHardlyDelayLaterOnes) {
  net.carries_data = true;
  for (std::size_t router = 0; router < kSize - 1; router += 2) {
    net.lose = [router](const Flight& flight) { return flight.from + flight.to == 2 * router + 1; };
    EXPECT_LE(net.run_until([&] { return net[router + 1].status(1) == LinkStatus::kSuspect; }, 1s), 35ms);
    net.run(router * 15ms + 20ms);
    net.lose = [](const Flight&) { return false; };
    net.run(300ms);
  }
}

TEST_F(Ring, WithoutOrderingTheSameChangeLoops) {
  for (std::size_t i = 0; i < kSize; ++i) {
    net[i].settings.timers.ordering = {};
    net.apply_settings(i);
  }
  net[0].settings.ports[0].cost = 1000;
  net.apply_settings(0);
  EXPECT_FALSE(every_pair_delivers_throughout(1s));
}

}  // namespace
}  // namespace plantain
