// How long keys last, and what a stranger can still do without one.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "core/linkstate/key_agreement.hpp"

namespace plantain {
namespace {

TEST(Keys, AreRenewedByVolumeAtEitherEnd) {
  FakeNetwork net(2, {{0, 1}});
  const SessionEnd low{RouterId{1}, PortNumber{1}, 11, kCapabilities, true};
  const SessionEnd high{RouterId{2}, PortNumber{1}, 22, kCapabilities, true};
  std::array ends{KeyAgreement(low, high, net[0].settings.keys, net[0]),
                  KeyAgreement(high, low, net[1].settings.keys, net[1])};
  Instant now{1h};
  const auto generation_after_a_while = [&] {
    for (std::size_t turn = 0; turn < 100; ++turn) {
      now += 100ms;
      if (const auto note = ends.at(turn % 2).advance(1h, now)) ends.at(1 - turn % 2).hear(*note, now);
    }
    return raw(ends[0].ciphers(now).sealing.value().id);
  };
  int generation = generation_after_a_while();
  for (KeyAgreement& end : ends) {
    end.note_bytes_sent(1000);
    end.note_bytes_sent(KeyAgreement::kMostBytes);
    EXPECT_EQ(generation_after_a_while(), generation);
    end.note_bytes_sent(KeyAgreement::kMostBytes + 1000);
    EXPECT_EQ(generation_after_a_while(), ++generation);
  }
}

TEST(Keys, AHandshakeThatIsTooOldToFinishIsGivenUp) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.timers.dead = 10s;
  net.lose = [&](const Flight& flight) {
    const std::optional<Hello> hello = decode_hello(flight.bytes);
    return flight.from == 0 && !(hello && hello->stage == HelloStage::kOffer);
  };
  net.start(0);
  net.start(1);
  net.run(5s);
  net.lose = [](const Flight&) { return false; };
  net.run(1s);
  EXPECT_EQ(net[1].status(1), LinkStatus::kUp);
}

TEST(Keys, AreWipedWhenTheyGo) {
  alignas(NumberedKey) std::array<std::uint8_t, sizeof(NumberedKey)> room{};
  auto* key = new (room.data()) NumberedKey{.key = {7}};
  const volatile std::uint8_t* const place = key->key.data();
  ASSERT_EQ(+*place, 7);
  // Hidden from the compiler, which takes a dead object's bytes for unset.
  void (*volatile destroy)(NumberedKey*) = [](NumberedKey* dying) { std::destroy_at(dying); };
  destroy(key);
  EXPECT_EQ(+*place, 0);
}

// Each port has the address of a router that is absent, and whoever holds both passes their datagrams on.
TEST(Keys, LetNoStrangerJoinPortsThatNameNoNeighbor) {
  for (const Channel channel : {Channel::kControl, Channel::kBeat, Channel::kData}) {
    for (const RouterId named : {RouterId::kNone, RouterId{3}, RouterId{2}}) {
      SCOPED_TRACE(testing::Message() << "channel " << int{raw(channel)} << ", naming " << raw(named));
      FakeNetwork net(4, {{0, 2}, {1, 3}});
      net[0].settings.ports[0].neighbor_id = named;
      const bool is_meant = named == net[1].settings.id;
      net.lose = [&](const Flight& flight) {
        Flight relayed = flight;
        relayed.to = 1 - flight.from;
        relayed.from = relayed.to + 2;
        if (!is_meant && read_header(flight.bytes).value().kind == DatagramKind::kHello)
          relayed.channel = channel;
        net[relayed.to].inbox.push_back(relayed);
        return true;
      };
      net.start(0);
      net.start(1);
      net.run(2s);
      for (const std::size_t end : {0, 1})
        EXPECT_EQ(net[end].status(1), is_meant ? LinkStatus::kUp : LinkStatus::kDown);
    }
  }
}

}  // namespace
}  // namespace plantain
