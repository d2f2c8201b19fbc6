// Rule S12. Router 1 is behind a NAT, which lets in only what is sent to a present mapping.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

constexpr Endpoint kElsewhere{{IpFamily::kV4, {203, 0, 113, 66}}, 666};

// The parameter is whether the link is encrypted.
struct Roaming : testing::TestWithParam<bool> {
  Roaming() {
    net[0].settings.ports[0].roams = true;
    net[0].settings.ports[0].encrypt = GetParam();
    net.carries_data = true;
    net.rewrite = [this](Flight& flight) {
      if (flight.from == 1) flight.source = mapping(flight.channel);
    };
    net.lose = [this](const Flight& flight) {
      const bool is_astray = flight.from == 0 && flight.destination != mapping(flight.channel);
      astray += is_astray && read_header(flight.bytes).value().kind != DatagramKind::kHello;
      if (flight.from == 1) sent.push_back(flight);
      return is_astray || (flight.from == 1 && withholds);
    };
    net.start_all();
  }

  Endpoint mapping(Channel channel) const {
    return {{IpFamily::kV4, {192, 0, 2, lease}},
            static_cast<std::uint16_t>(5000 + lease - 77 * raw(channel))};
  }
  PortReport port(std::size_t end = 0) { return net[end].plane->ports()[0]; }
  bool is_up() { return port(0).status == LinkStatus::kUp && port(1).status == LinkStatus::kUp; }

  FakeNetwork net{2, {{0, 1}}};
  std::uint8_t lease = 1;
  std::size_t astray = 0;
  bool withholds = false;
  std::vector<Flight> sent;
};

INSTANTIATE_TEST_SUITE_P(Encrypted, Roaming, testing::Bool());

TEST_P(Roaming, ComesUpWithoutGuessingAPort) {
  EXPECT_TRUE(is_up());
  EXPECT_EQ(astray, 0U);
  EXPECT_EQ(port().heard_at, mapping(Channel::kControl));
}

TEST_P(Roaming, KeepsItsSessionThroughAMoveBusyOrIdle) {
  for (const bool is_busy : {true, false}) {
    net.carries_data = is_busy;
    net.run(5s);
    ++lease;
    net.run(is_busy ? 120ms : 220ms);
    astray = 0;
    net.run(1s);
    EXPECT_EQ(astray, 0U);
    EXPECT_TRUE(is_up());
  }
  EXPECT_EQ(port().counters.moves, 6U);
  EXPECT_EQ(port(0).counters.times_down + port(1).counters.times_down, 0U);
}

TEST_P(Roaming, ReturnsWhenEitherEndRestarts) {
  for (const std::size_t end : {0, 1}) {
    ++lease;
    net.start(end);
    net.run(1500ms);
    EXPECT_TRUE(is_up()) << end;
  }
}

TEST_P(Roaming, TheLongestLinkIsNotTakenToCarryNoData) {
  net.delay = 300ms;
  for (const std::size_t end : {0, 1}) {
    net.run(5s);
    net.start(end);
    net.run(4s);
    EXPECT_TRUE(is_up());
    EXPECT_EQ(net[0].seen<DataBlocked>().size() + net[1].seen<DataBlocked>().size(), 0U) << end;
  }
}

TEST_P(Roaming, TheLongestLinkIsBackWithinTwoSecondsOfARestart) {
  net.delay = 300ms;
  for (const std::size_t end : {0, 1}) {
    net.run(8s);
    const std::deque<Flight> on_the_way = net[end].inbox;
    net.start(end);
    net[end].inbox = on_the_way;
    net.run(1950ms);
    EXPECT_TRUE(is_up()) << end;
    EXPECT_EQ(net[0].route_to(1) + net[1].route_to(0), 2) << end;
  }
}

TEST_P(Roaming, KeepsItsSessionThroughAMoveToALongerWay) {
  for (int turn = 0; turn < 5; ++turn) {
    for (const Duration delay : {10ms, 295ms}) {
      net.delay = delay;
      ++lease;
      net.run(3013ms);
    }
  }
  EXPECT_EQ(port(0).counters.times_down + port(1).counters.times_down, 0U);
}

TEST_P(Roaming, ACopyThatOvertakesEachLocatorDrawsNothing) {
  net.delay = 50ms;
  net.run(2s);
  const auto lose = net.lose;
  net.lose = [&](const Flight& flight) {
    if (read_header(flight.bytes).value().kind == DatagramKind::kLocator) {
      Flight copy = flight;
      copy.source = kElsewhere;
      copy.due = net.now();
      net[0].inbox.push_front(copy);
    }
    return lose(flight);
  };
  net.run(3s);
  EXPECT_EQ(astray + port().counters.moves + port().counters.times_down, 0U);
}

TEST_P(Roaming, NothingRecordedWithheldOrForgedMovesIt) {
  withholds = true;
  net.run(150ms);
  withholds = false;
  net.run(500ms);
  const std::vector<Flight> recorded = sent;
  net.run(200ms);
  for (const bool is_forged : {false, true}) {
    for (Flight flight : recorded) {
      flight.source = kElsewhere;
      flight.bytes[offsetof(DatagramHeader, counter) + 3] += is_forged;
      net[0].inbox.push_back(flight);
    }
    net.run(500ms);
  }
  EXPECT_EQ(astray + port().counters.moves + port().counters.times_down, 0U);
  EXPECT_TRUE(is_up());
}

TEST_P(Roaming, APortWithAnAddressHearsNobodyElsewhere) {
  net[0].settings.ports[0].roams = false;
  net.lose = [](const Flight&) { return false; };
  net.start_all();
  EXPECT_EQ(port().status, LinkStatus::kDown);
}

}  // namespace
}  // namespace plantain
