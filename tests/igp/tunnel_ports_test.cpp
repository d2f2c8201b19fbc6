#include "core/igp/tunnel_ports.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

TunnelKey key(std::uint32_t number) {
  return {{ipv4_address(number), 32}, {ipv4_address(1), 32}, RouterId{2}};
}

TEST(PortNumbers, ReturnToTheirTunnelsEvenAfterARestart) {
  PortNumbers numbers;
  for (const int tunnel : {1, 2, 3}) EXPECT_EQ(raw(numbers.take(key(tunnel), {})), tunnel);
  numbers.release(PortNumber{2}, {});
  PortNumbers restarted("rubbish\n300 10.0.0.0/32 10.0.0.1/32 2\n" + numbers.to_text(), {});
  EXPECT_EQ(restarted.take(key(9), Instant(1h)), PortNumber{4});
  EXPECT_EQ(restarted.take(key(2), Instant(1h)), PortNumber{2});
}

TEST(PortNumbers, GoToAnotherTunnelOnlyAfterTheirRestAndTheOldestFirst) {
  PortNumbers numbers;
  for (int tunnel = 1; tunnel <= 255; ++tunnel) numbers.take(key(tunnel), {});
  numbers.release(PortNumber{90}, Instant(0s));
  numbers.release(PortNumber{7}, Instant(1s));
  EXPECT_EQ(numbers.take(key(300), Instant(PortNumbers::kRest - 1ms)), PortNumber::kNone);
  EXPECT_EQ(numbers.take(key(300), Instant(1h)), PortNumber{90});
  EXPECT_EQ(numbers.take(key(301), Instant(1h)), PortNumber{7});
  EXPECT_EQ(numbers.take(key(90), Instant(1h)), PortNumber::kNone);
}

TEST(Introductions, CountOnlyIfOneOfTheKeysHasSignedEveryByte) {
  const std::array<SharedKey, 2> keys{{{KeyId{1}, {1}}, {KeyId{2}, {2}}}};
  const Introduction introduction{
      true, PortNumber{3}, RouterId{4}, RouterId{5}, ipv4_address(6), ipv4_address(7), 8};
  Bytes datagram = encode_introduction(introduction, keys[1]);
  EXPECT_EQ(decode_introduction(datagram, keys), introduction);
  EXPECT_FALSE(decode_introduction(datagram, std::span(keys).first(1)));
  for (std::uint8_t& byte : datagram) {
    byte ^= 1;
    EXPECT_FALSE(decode_introduction(datagram, keys));
    byte ^= 1;
  }
}

// Two routers with two interfaces each, which know each other only by their subnets, as in IS-IS.
struct TwoEnds {
  explicit TwoEnds(unsigned seed) : random(seed), ends{start(0), start(1)} {}

  // With no memory, so the numbers are new.
  TunnelPorts start(int side) {
    const auto end_at = [](int router, int interface) {
      return TunnelEnd{static_cast<RouterId>(router + 1),
                       {ipv4_address(0x0a000000 + 8 * router + 4 * interface), 30}};
    };
    std::vector<LocalTunnel> tunnels;
    for (int both = 0; both < 4; ++both) {
      const TunnelEnd near = end_at(side, both / 2);
      tunnels.push_back({{{near, end_at(1 - side, both % 2)}}, hosts_in(near.address)[both / 2], "core"});
    }
    std::ranges::shuffle(tunnels, random);
    TunnelPorts ports(static_cast<RouterId>(side + 1), {}, std::ref(random));
    ports.want(tunnels, now);
    return ports;
  }

  void run(Duration time, unsigned loss_percent) {
    for (const Instant end = now + time; now < end; now += 50ms) {
      for (const int side : {0, 1}) {
        for (const auto& [introduction, interface] : ends[side].advance(now)) {
          recorded.push_back(introduction);
          if (random() % 100 >= loss_percent) ends[1 - side].hear(introduction, now);
        }
      }
    }
  }

  bool agree() const {
    int matches = 0;
    for (const TunnelPort& a : ends[0].ports()) {
      for (const TunnelPort& b : ends[1].ports())
        matches += a.far_end == TunnelPort::FarEnd{b.address, b.number} &&
                   b.far_end == TunnelPort::FarEnd{a.address, a.number};
    }
    return matches == 4;
  }

  std::mt19937_64 random;
  Instant now;
  std::array<TunnelPorts, 2> ends;
  std::vector<Introduction> recorded;
};

TEST(TunnelPorts, ComeToAgreeDespiteLossAndRestartsAndThenFallSilent) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    TwoEnds two(seed);
    for (int restart = 0; restart < 4; ++restart) {
      const int side = static_cast<int>(two.random() % 2);
      two.ends[side] = two.start(side);
      two.run(1ms * static_cast<int>(two.random() % 2000), 50);
    }
    two.run(1s, 0);
    ASSERT_TRUE(two.agree()) << seed;
    two.recorded.clear();
    two.run(2s, 0);
    ASSERT_TRUE(two.recorded.empty()) << seed;
  }
}

TEST(TunnelPorts, AreNotMovedByRecordingsOfAnEarlierLife) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    TwoEnds two(seed);
    two.run(1s, 0);
    two.ends[1] = two.start(1);
    two.run(1s, 0);
    for (const Introduction& old : two.recorded) {
      for (TunnelPorts& end : two.ends) end.hear(old, two.now);
      ASSERT_TRUE(two.agree()) << seed;
    }
  }
}

TEST(TunnelPorts, AreDrainedBeforeTheyGo) {
  TwoEnds two(1);
  two.run(1s, 0);
  const TunnelPort kept = two.ends[0].ports()[2];
  two.ends[0].want({kept}, two.now);
  two.run(TunnelPorts::kLeavingTime, 0);
  ASSERT_TRUE(two.agree());
  for (const TunnelPort& port : two.ends[0].ports())
    EXPECT_EQ(port.settings({}).value_or(PortSettings{}).drained, port != kept);
  two.run(50ms, 0);
  EXPECT_EQ(two.ends[0].ports(), std::vector{kept});
}

}  // namespace
}  // namespace plantain
