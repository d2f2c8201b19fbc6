// Rules L13 and L16. The network carries no detours, so the test itself turns an indirect probe back.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "core/linkstate/lsdb.hpp"

namespace plantain {
namespace {

// Router 0 asks, on its first port. Router 1 is the hub of the others.
struct SilentHub : testing::Test {
  SilentHub() {
    net.start_all();
    net[0].events.clear();
    for (const std::size_t spoke : {0, 2, 3}) net[spoke].hears_verdicts = false;
  }

  void find(Finding finding, Liveness liveness = Liveness::kAlive) {
    const std::uint64_t epoch = net[0].plane->table()->ports->at(1).session->epoch;
    net[0].plane->hear_verdict(
        {.port = PortNumber{1}, .epoch = epoch, .liveness = liveness, .finding = finding}, net.now());
  }
  // As a worker does whose neighbour has stopped answering.
  void lose_the_hub() {
    find(Finding::kTurnedBack);
    net.run(12ms);
    find(Finding::kLostByOthers, Liveness::kSilent);
  }
  Duration until_suspect() {
    return net.run_until([&] { return net[0].status(1) == LinkStatus::kSuspect; }, 500ms);
  }
  bool is_hub_accused() { return net[0].plane->database().is_accused(RouterId{2}); }

  FakeNetwork net{4, {{0, 1}, {2, 1}, {3, 1}, {0, 2}, {2, 3}}};
};

TEST_F(SilentHub, IsAccusedOnceItsLinksAreSilent) {
  net[1].paused = true;
  lose_the_hub();
  EXPECT_LE(until_suspect(), 1ms);
  net.run(200ms);
  EXPECT_EQ(net[0].seen<LinkChanged>().size(), 1);
  EXPECT_TRUE(is_hub_accused());
}

TEST_F(SilentHub, ThatHasStalledIsNotAccusedAgain) {
  net.run(2s);
  for (const bool is_first : {true, false}) {
    net[1].paused = true;
    lose_the_hub();
    net.run(50ms);
    EXPECT_EQ(net[0].status(1), LinkStatus::kSuspect);
    EXPECT_EQ(is_hub_accused(), is_first);
    net[1].paused = false;
    find(Finding::kNone);
    net.run(20s);
  }
}

TEST_F(SilentHub, AStallAmidTheColdStartCostsNoTrust) {
  for (int stall = 0; stall < 2; ++stall) {
    net[1].paused = true;
    lose_the_hub();
    net.run(50ms);
    EXPECT_TRUE(is_hub_accused()) << stall;
    net[1].paused = false;
    find(Finding::kNone);
    net.run(20s);
  }
}

TEST_F(SilentHub, IsNotLeftBeforeItsLinkIsSilent) {
  net[1].paused = true;
  find(Finding::kTurnedBack);
  EXPECT_EQ(until_suspect(), 500ms);
}

}  // namespace
}  // namespace plantain
