// What false advertisements, from a router that has the key, do to another router's sequence (rule R8).
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "core/wire/control_message.hpp"

namespace plantain {
namespace {

constexpr std::size_t kRouters = 12;
constexpr std::uint64_t kThirdOfATurn = (std::uint64_t{1} << 62) / 3;

class FalseSequences : public testing::Test {
 protected:
  // A ring with one chord, where news can meet its own echo.
  static std::vector<std::pair<std::size_t, std::size_t>> links() {
    std::vector<std::pair<std::size_t, std::size_t>> links{{2, 7}};
    for (std::size_t i = 0; i < kRouters; ++i) links.emplace_back(i, (i + 1) % kRouters);
    return links;
  }

  FalseSequences() {
    net_[0].settings.prefixes = {*IpPrefix::parse("10.0.0.0/8")};
    net_.start_all();
  }

  // Router `from` tells its first neighbour that this part of router 0 is empty.
  void forge(std::size_t from, std::uint64_t sequence, std::uint16_t part = 0) {
    const LinkSession& link = *net_[from].plane->table()->ports->at(1).session;
    Bytes datagram;
    append(datagram, DatagramHeader{.kind = DatagramKind::kBeat,
                                    .key = link.send_key.id,
                                    .to_port = link.neighbor_port,
                                    .to_session = link.remote_session,
                                    .counter = ++forged_counter_});
    append_status(datagram, {});
    append_advert(datagram, Advert({RouterId{1}, part}, Sequence{sequence}, {}));
    datagram.resize(datagram.size() + kTagSize);
    Authenticator(link.send_key.key).sign(datagram);
    net_[from].send(PortNumber{1}, Channel::kControl, datagram);
  }

  void expect_truth_within(Duration time) {
    net_.run(time);
    ASSERT_TRUE(net_.databases_agree());
    EXPECT_NE(net_[6].route_to(0), 0);
    ++net_[0].settings.ports[0].cost;
    const AdvertVersion before = net_[6].version_of(0);
    net_.apply_settings(0);
    net_.run(200ms);
    EXPECT_GT(net_[6].version_of(0), before);
  }

  FakeNetwork net_{kRouters, links()};
  std::uint64_t forged_counter_ = 1900;  // Beyond the real beats, which stay within the replay window.
};

TEST_F(FalseSequences, NoneSilencesTheRouterEvenAfterARestartWithNoDiskAndNoClock) {
  for (const std::uint64_t sequence :
       {kCircleStart - 1, kCircleStart + kThirdOfATurn, kCircleStart + 2 * kThirdOfATurn, UINT64_MAX}) {
    forge(5, sequence);
    expect_truth_within(100ms);
    const AdvertVersion held = net_[1].version_of(0);
    EXPECT_GT(held, AdvertVersion{Sequence{sequence}});
    net_.start(0);
    expect_truth_within(4s);
    for (const AdvertSent& sent : net_[0].seen<AdvertSent>()) {
      EXPECT_TRUE(sent.key != AdvertKey{RouterId{1}} || sent.version > held);
    }
  }
}

TEST_F(FalseSequences, PartsMayLieAnywhereOnTheCircle) {
  for (const std::uint16_t part : {0, 1, 3})
    forge(5, kCircleStart + part % 3 * kThirdOfATurn + part * kThirdOfATurn / 2, part);
  expect_truth_within(100ms);
  net_.start(0);
  expect_truth_within(1s);
}

class ThreeInACycle : public FalseSequences, public testing::WithParamInterface<int> {
 protected:
  void forge_them() {
    std::mt19937 random(GetParam());
    net_.delay = 1ms * (1 + random() % 10);
    for (std::uint64_t third = 0; third < 3; ++third) {
      forge(2 + random() % (kRouters - 2), kCircleStart + third * kThirdOfATurn);
      net_.run(1ms * (random() % 30));
    }
  }
};

TEST_P(ThreeInACycle, TheRouterPrevails) {
  forge_them();
  expect_truth_within(5s);
}

TEST_P(ThreeInACycle, TheyComeToRestThoughTheRouterIsGone) {
  net_[0].paused = true;
  net_.run(1s);
  forge_them();
  net_.run(5s);
  net_[6].events.clear();
  net_.run(2s);
  EXPECT_TRUE(net_[6].seen<AdvertStored>().empty());
  for (std::size_t i = 1; i < kRouters; ++i) EXPECT_EQ(net_[i].version_of(0), net_[6].version_of(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeInACycle, testing::Range(25, 35));

}  // namespace
}  // namespace plantain
