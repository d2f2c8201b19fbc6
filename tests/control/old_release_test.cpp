// Rule S1: a neighbour older than 0.10.0 gets no session.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

void make_old(Hello& hello) {
  hello.sender.capabilities = kBaseCapabilities;
  hello.database_digest = 0;
}

struct OldRelease : testing::Test {
  // Those that router 1 sends.
  void alter_hellos(const std::function<void(Hello&)>& alter) {
    net.rewrite = [this, alter](Flight& flight) {
      if (flight.from != 1 || read_header(flight.bytes).value().kind != DatagramKind::kHello) return;
      Hello hello = decode_hello(flight.bytes).value();
      alter(hello);
      flight.bytes = encode_hello(hello, net[1].settings.keys[0]);
    };
  }
  void expect_refusal() {
    net.start_all();
    net.run(2s);
    EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
    EXPECT_TRUE(net[1].seen<LinkChanged>().empty());
    EXPECT_EQ(net[0].plane->ports()[0].cause, LinkCause::kOldRelease);
  }

  FakeNetwork net{2, {{0, 1}}};
};

TEST_F(OldRelease, IsKnownByItsLackOfADigest) {
  alter_hellos([](Hello& hello) { make_old(hello); });
  expect_refusal();
}

TEST_F(OldRelease, IsKnownByItsLackOfACapability) {
  alter_hellos([](Hello& hello) { hello.sender.capabilities &= ~std::uint64_t{1 << 13}; });
  expect_refusal();
}

TEST_F(OldRelease, IsKnownByItsAnswerToARoamingEnd) {
  net[1].settings.ports[0].roams = true;
  alter_hellos([](Hello& hello) { make_old(hello); });
  expect_refusal();
}

TEST_F(OldRelease, IsNotInferredFromTheAnswerOfARouterThatHasJustStarted) {
  alter_hellos([](Hello& hello) {
    if (hello.stage == HelloStage::kAnswer) make_old(hello);
  });
  net.start_all();
  net.run(200ms);
  EXPECT_EQ(net[0].status(1), LinkStatus::kUp);
  for (const DatagramRejected& refused : net[0].seen<DatagramRejected>())
    EXPECT_NE(refused.reason, Rejection::kOldRelease);
}

}  // namespace
}  // namespace plantain
