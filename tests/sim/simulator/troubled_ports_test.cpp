#include "lab/sim/troubled_ports.hpp"

#include <gtest/gtest.h>

namespace plantain::sim {
namespace {

TEST(TroubledPorts, KeepsAPortUntilTwoSecondsAfterItIsMended) {
  const Address port{RouterId{1}, PortNumber{1}};
  TroubledPorts troubled;
  const auto holds_at = [&](Duration time) {
    troubled.forget_old(Instant(time));
    return troubled.ports().contains(port);
  };
  troubled.note(port, {.from = LinkStatus::kSyncing, .to = LinkStatus::kUp}, Instant(0s));
  EXPECT_FALSE(holds_at(0s));
  troubled.note(port, {.from = LinkStatus::kUp, .to = LinkStatus::kSuspect}, Instant(1s));
  EXPECT_TRUE(holds_at(9s));
  troubled.note(port, {.from = LinkStatus::kSuspect, .to = LinkStatus::kUp}, Instant(10s));
  EXPECT_TRUE(holds_at(11900ms));
  EXPECT_FALSE(holds_at(12s));
}

TEST(TroubledPorts, ListsAPortThatStartsAgainThoughItsLossWasNeverReported) {
  const Address port{RouterId{1}, PortNumber{1}};
  TroubledPorts troubled;
  troubled.note(port, {.from = LinkStatus::kSyncing, .to = LinkStatus::kUp}, Instant(0s));
  troubled.note(port, {.from = LinkStatus::kDown, .to = LinkStatus::kSyncing}, Instant(5s));
  EXPECT_TRUE(troubled.ports().contains(port));
}

}  // namespace
}  // namespace plantain::sim
