#include "daemon/shell/link_sockets.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <set>

#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

constexpr PortNumber kPort{1};

// An address of its own, so that tests can run side by side.
Endpoint loopback(std::uint16_t port) {
  const auto process = static_cast<std::uint32_t>(::getpid());
  return {{IpFamily::kV4,
           {127, static_cast<std::uint8_t>(64 + (process >> 16)), static_cast<std::uint8_t>(process >> 8),
            static_cast<std::uint8_t>(process)}},
          port};
}

// Port 1 leads to the tests' far end, and port 2 to nobody.
RouterConfig config_at(std::uint16_t port, const std::filesystem::path& conditions_file) {
  RouterConfig config;
  config.listen = loopback(port);
  config.router.ports = {{kPort, loopback(6910)}, {PortNumber{2}, loopback(6920)}};
  config.lab.conditions_file = conditions_file;
  return config;
}

bool becomes_ready(int descriptor, short events) {
  pollfd wanted{.fd = descriptor, .events = events};
  return ::poll(&wanted, 1, 10'000) == 1;
}

class LinkSocketsTest : public testing::Test {
 protected:
  // Reads until `count` have come.
  std::vector<Bytes> arrivals(Channel channel, std::size_t count) {
    std::vector<Bytes> datagrams;
    while (datagrams.size() < count && becomes_ready(far.descriptor(channel), POLLIN)) {
      far.read(channel,
               [&](ByteView bytes, const Endpoint&) { datagrams.emplace_back(bytes.begin(), bytes.end()); });
    }
    return datagrams;
  }

  void send_now(Channel channel, std::uint8_t byte) {
    conditions.set(kPort, {});
    near.send(kPort, channel, Bytes{byte});
    near.flush();
  }

  static Instant in(Duration time) { return std::chrono::steady_clock::now() + time; }

  ScratchFolder folder;
  ConditionsFile conditions = ConditionsFile::create(folder.path() / "conditions");
  LinkSockets far{config_at(6910, {})};
  LinkSockets near{config_at(6900, folder.path() / "conditions")};
};

TEST_F(LinkSocketsTest, ADeadNeighborCostsALiveOneNoBeatAndGivesAHint) {
  std::vector<Bytes> sent;
  for (std::uint8_t i = 0; i < 50; ++i) {
    near.send(PortNumber{2}, Channel::kBeat, Bytes(kHeaderSize + kTagSize, 7));
    near.send(kPort, Channel::kBeat, sent.emplace_back(1, i));
  }
  near.flush();
  EXPECT_EQ(arrivals(Channel::kBeat, sent.size()), sent);
  EXPECT_GT(near.sends_retried(), 0U);

  ASSERT_TRUE(becomes_ready(near.descriptor(Channel::kBeat), POLLERR));
  near.read_errors(in(0s));
  std::set<PortNumber> hints;
  near.take_hints(in(0s), [&](PortNumber port) { hints.insert(port); });
  EXPECT_EQ(hints, std::set{PortNumber{2}});
}

TEST_F(LinkSocketsTest, AnOverflowOfTheBeatSocketIsToldOnce) {
  conditions.set(kPort, {});
  const auto overflows = [&](std::size_t beats) {
    for (std::size_t i = 0; i < beats; ++i) {
      near.send(kPort, Channel::kBeat, Bytes(8000));
      near.flush();
    }
    far.read(Channel::kBeat, [](ByteView, const Endpoint&) {});
    return far.dropped_beats();
  };
  EXPECT_FALSE(overflows(20));
  EXPECT_TRUE(overflows(2000));
  EXPECT_FALSE(overflows(20));
}

TEST_F(LinkSocketsTest, ADelayedDatagramLeavesWhenDue) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kControl, Bytes{1});
  EXPECT_LT(near.next_due(), kNever);
  near.release_delayed(in(30min), true);
  send_now(Channel::kControl, 2);
  near.release_delayed(in(2h), false);
  near.flush();
  EXPECT_EQ(arrivals(Channel::kControl, 2), (std::vector<Bytes>{{2}, {1}}));
}

TEST_F(LinkSocketsTest, ADelayedBeatWakesNobodyAndWaitsForABeat) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kBeat, Bytes{1});
  EXPECT_EQ(near.next_due(), kNever);
  near.release_delayed(in(2h), false);
  send_now(Channel::kBeat, 2);
  near.release_delayed(in(2h), true);
  near.flush();
  EXPECT_EQ(arrivals(Channel::kBeat, 2), (std::vector<Bytes>{{2}, {1}}));
}

TEST_F(LinkSocketsTest, ACutDropsWhatIsOnItsWayToo) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kControl, Bytes{1});
  conditions.set(kPort, {.cut = true});
  near.send(kPort, Channel::kControl, Bytes{2});
  near.release_delayed(in(2h), true);
  send_now(Channel::kControl, 3);
  EXPECT_EQ(arrivals(Channel::kControl, 1), std::vector<Bytes>{{3}});
}

}  // namespace
}  // namespace plantain
