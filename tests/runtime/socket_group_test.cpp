#include "runtime/udp/socket_group.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "core/wire/datagram.hpp"
#include "runtime/loopback.hpp"

namespace plantain {
namespace {

Bytes numbered(std::uint32_t number, std::size_t size = 1400) {
  Bytes datagram(size);
  store(datagram.data(), number);
  return datagram;
}

// Passes each message that waits now to `take`.
template <typename Take>
void drain(SocketGroup& group, Take take) {
  ReceiveBatch batch(4, kLongestMessage);
  for (Received received{.has_more = true}; received.has_more;) {
    received = group.receive(batch);
    for (const ReceivedMessage& message : received.messages) take(message);
  }
}

TEST(SocketCount, MakesUpForASmallLimitOnly) {
  EXPECT_EQ(socket_count_for(kStockLimit), 10);
  EXPECT_EQ(socket_count_for(2 << 20), 1);
  EXPECT_EQ(socket_count_for(4096), kMostSockets);
}

TEST(SocketGroup, KeepsASendersOrderWhileItIsRead) {
  constexpr std::uint32_t kCount = 50'000;
  SocketGroup group(any_loopback_port(), {.buffer_bytes = kStockLimit});
  await_arrival_stamps();
  std::atomic<std::uint32_t> next = 0;
  const std::jthread sender([&, to = group.local_endpoint()](const std::stop_token& stop) {
    UdpSocket socket(any_loopback_port());
    for (std::uint32_t number = 0; number < kCount && !stop.stop_requested();) {
      number < next + 500 ? void(socket.send(to, numbered(number++, 100))) : std::this_thread::yield();
    }
  });
  std::uint32_t out_of_order = 0;
  while (next < kCount && becomes_readable(group.descriptor())) {
    drain(group, [&](const ReceivedMessage& got) {
      out_of_order += load<std::uint32_t>(got.bytes.data()) != next++;
    });
  }
  EXPECT_EQ(next, kCount);
  EXPECT_EQ(out_of_order, 0);
}

TEST(SocketGroup, GivesEachWorkerWhatIsExpeditedApart) {
  constexpr unsigned kWorkers = 3;
  for (const int buffer_bytes : {kStockLimit, 4 << 20}) {
    std::deque<SocketGroup> groups;
    for (unsigned place = 0; place < kWorkers * kInlets; ++place) {
      groups.emplace_back(groups.empty() ? any_loopback_port() : groups.front().local_endpoint(),
                          GroupOptions{.buffer_bytes = buffer_bytes,
                                       .worker = place / kInlets,
                                       .workers = kWorkers,
                                       .steering = Steering::kByLane,
                                       .inlet = Inlet(place % kInlets),
                                       .inlets = kInlets});
    }
    UdpSocket sender(any_loopback_port());
    for (unsigned lane = 0; lane < kLanes; ++lane) {
      for (const TrafficClass each :
           {TrafficClass::kDefault, TrafficClass::kExpedited, TrafficClass::kAssured}) {
        Bytes datagram(100);
        store(datagram.data(), DatagramHeader{.kind = data_kind(lane, each)});
        sender.send({groups.front().local_endpoint(), {}, std::uint8_t(outer_tos(each) | (lane & kEcnBits))},
                    datagram);
        SocketGroup& group = groups[lane % kWorkers * kInlets + (each == TrafficClass::kExpedited ? 1 : 0)];
        ASSERT_TRUE(becomes_readable(group.descriptor()));
        int count = 0;
        drain(group, [&](const ReceivedMessage&) { ++count; });
        EXPECT_EQ(count, 1);
      }
    }
  }
}

TEST(SocketGroup, CountsWhatEvenAllItsSocketsCannotHold) {
  SocketGroup group(any_loopback_port(), {.buffer_bytes = kStockLimit});
  UdpSocket sender(any_loopback_port());
  for (std::uint32_t i = 0; i < 5000; ++i) sender.send(group.local_endpoint(), numbered(i));
  std::uint64_t received = 0;
  drain(group, [&](const ReceivedMessage&) { ++received; });
  EXPECT_GT(group.drops(), 0);
  EXPECT_EQ(received + group.drops(), 5000);
}

TEST(SocketGroup, SaysOfEachGapThatItsOwnDropsMayHaveMadeIt) {
  for (const int buffer_bytes : {kStockLimit, 4 << 20}) {
    Counter stale;
    SocketGroup group(any_loopback_port(),
                      {.buffer_bytes = buffer_bytes, .steering = Steering::kByLane, .stale = &stale});
    await_arrival_stamps();
    UdpSocket sender(any_loopback_port());
    ReceiveBatch batch(4, kLongestMessage);
    std::uint32_t sent = 0;
    std::uint32_t next = 0;
    // Returns whether any message followed drops.
    const auto send_and_read = [&](int count) {
      for (; count > 0; --count) sender.send(group.local_endpoint(), numbered(sent++));
      std::this_thread::sleep_for(5ms);
      bool has_told = false;
      for (Received received{.has_more = true}; received.has_more;) {
        received = group.receive(batch);
        has_told |= received.follows_drops;
        for (const ReceivedMessage& message : received.messages) {
          const auto number = load<std::uint32_t>(message.bytes.data());
          EXPECT_TRUE(std::exchange(next, number + 1) == number || received.follows_drops) << number;
        }
      }
      return has_told;
    };
    EXPECT_FALSE(send_and_read(10));
    send_and_read(10'000);
    EXPECT_TRUE(send_and_read(10));
    EXPECT_FALSE(send_and_read(10));
  }
}

TEST(SocketGroup, HoldsLittleOnlyWhileItIsKeptShort) {
  SocketGroup group(any_loopback_port(), {.buffer_bytes = kStockLimit});
  UdpSocket sender(any_loopback_port());
  const auto held = [&](bool is_short) {
    group.keep_short(is_short);
    for (std::uint32_t i = 0; i < 5000; ++i) sender.send(group.local_endpoint(), numbered(i));
    int count = 0;
    drain(group, [&](const ReceivedMessage&) { ++count; });
    return count;
  };
  const int few = held(true);
  EXPECT_GT(few, 0);
  EXPECT_GT(held(false), 4 * few);
}

TEST(SocketGroup, SendsOnWhenASlowDeviceHasFilledOneSocketsBuffer) {
  std::jthread([] {
    if (!enter_network_with_mtu(1500) ||
        std::system("tc qdisc add dev lo root tbf rate 8 burst 2k limit 10m") != 0)
      GTEST_SKIP() << "needs a network namespace and a token bucket";
    const auto count_accepted = [to = free_loopback_port()](auto socket) {
      int accepted = 0;
      while (accepted < 5000 && socket.send(to, numbered(0)) == 0) ++accepted;
      return accepted;
    };
    EXPECT_LT(count_accepted(UdpSocket(any_loopback_port(), {.buffer_bytes = kStockLimit})), 300);
    EXPECT_GT(count_accepted(SocketGroup(any_loopback_port(), {.buffer_bytes = kStockLimit})), 1000);
  }).join();
}

TEST(SocketGroup, RefusesAPortThatAnotherRouterHas) {
  const SocketGroup first(any_loopback_port(), {.buffer_bytes = kStockLimit});
  EXPECT_THROW(SocketGroup(first.local_endpoint(), {.buffer_bytes = kStockLimit}), std::system_error);
}

TEST(SocketGroup, SendersAreSpreadOverWorkersAndEachStaysWithOne) {
  for (const char* host : {"127.0.0.1", "::1"}) {
    std::deque<SocketGroup> groups;
    Endpoint port{ip(host), 0};
    for (unsigned worker = 0; worker < 2; ++worker) {
      port = groups.emplace_back(port, GroupOptions{kStockLimit, false, worker, 2}).local_endpoint();
    }
    std::deque<UdpSocket> senders;
    while (senders.size() < 40) {
      UdpSocket& sender = senders.emplace_back(Endpoint{ip(host), 0});
      for (std::uint32_t i = 0; i < 10; ++i) sender.send(port, numbered(senders.size(), 50 + i));
    }
    for (SocketGroup& group : groups) {
      std::map<std::uint32_t, int> by_sender;
      drain(group,
            [&](const ReceivedMessage& message) { ++by_sender[load<std::uint32_t>(message.bytes.data())]; });
      EXPECT_THAT(by_sender, testing::Each(testing::Pair(testing::_, 10))) << host;
      EXPECT_FALSE(by_sender.empty()) << host;
    }
  }
}

}  // namespace
}  // namespace plantain
