#include <gmock/gmock.h>

#include <fstream>

#include "runtime/loopback.hpp"
#include "runtime/udp/underlay_sender.hpp"

namespace plantain {
namespace {

TEST(UnderlaySender, ASegmentedSendThatStartsToFailIsRepeatedSinglyAndLaterTriedAgain) {
  SocketGroup socket(any_loopback_port());
  UdpSocket neighbor(any_loopback_port());
  IoCounters counters;
  UnderlaySender sender(socket, counters,
                        [](PortNumber, std::size_t) { FAIL() << "the MTU is not at fault"; });
  const Bytes datagrams(2500, 7);
  const auto send_and_expect_all = [&] {
    sender.send({PortNumber{1}, neighbor.local_endpoint(), datagrams, 1000});
    ASSERT_THAT(receive_datagrams(neighbor, 3),
                testing::ElementsAre(Bytes(1000, 7), Bytes(1000, 7), Bytes(500, 7)));
  };
  // Without checksums the kernel refuses to segment, as it does for a device that cannot make them.
  const auto refuse_segmentation = [&](int refuse) {
    ASSERT_EQ(::setsockopt(socket.descriptor(), SOL_SOCKET, SO_NO_CHECK, &refuse, sizeof refuse), 0);
  };

  send_and_expect_all();
  EXPECT_EQ(counters(IoEvent::kSegmentationRefused), 0);
  refuse_segmentation(1);
  send_and_expect_all();
  EXPECT_EQ(counters(IoEvent::kSegmentationRefused), 1);
  refuse_segmentation(0);
  for (int burst = 0; burst < 300; ++burst) send_and_expect_all();
  EXPECT_EQ(counters(IoEvent::kSegmentationRefused), 256);
  EXPECT_EQ(counters(IoEvent::kSendFailed), 0);
}

TEST(UdpSocket, CarriesTheTosByteOfEitherFamily) {
  for (const char* address : {"127.0.0.1", "::1"}) {
    UdpSocket sender({ip(address), 0});
    UdpSocket receiver({ip(address), 0}, {.read_tos = true});
    EXPECT_EQ(sender.send({receiver.local_endpoint(), {}, 0xba}, Bytes{1}), 0);
    ASSERT_TRUE(becomes_readable(receiver.descriptor()));
    ReceiveBatch batch(1, 100);
    EXPECT_EQ(receiver.receive(batch).front().tos, 0xba);
  }
}

TEST(SocketBuffer, PassesTheSystemLimitWherePrivilegesAllow) {
  int limit = 0;
  std::ifstream("/proc/sys/net/core/rmem_max") >> limit;
  const FileDescriptor trial(::socket(AF_INET, SOCK_DGRAM, 0));
  if (::setsockopt(trial.get(), SOL_SOCKET, SO_RCVBUFFORCE, &limit, sizeof limit) < 0) {
    GTEST_SKIP() << "needs CAP_NET_ADMIN";
  }
  EXPECT_EQ(UdpSocket(any_loopback_port(), {.buffer_bytes = limit + 4096}).receive_buffer_bytes(),
            limit + 4096);
}

TEST(SocketBuffer, GrowsWithTheRateUpToALimitAndNeverShrinks) {
  if (UdpSocket(any_loopback_port(), {.buffer_bytes = 32 << 20}).receive_buffer_bytes() < 32 << 20) {
    GTEST_SKIP() << "needs CAP_NET_ADMIN";
  }
  SocketGroup socket(any_loopback_port());
  for (const auto& [rate, bytes] :
       {std::pair{1e6, 4 << 20}, {80e6, 8'000'000}, {0, 8'000'000}, {9e9, 32 << 20}}) {
    socket.make_room_for(rate);
    EXPECT_EQ(socket.receive_buffer_bytes(), bytes) << rate;
  }
}

TEST(UdpSocket, ASmallBufferCountsWhatItDropsAndKeepsWorking) {
  UdpSocket small(any_loopback_port(), {.buffer_bytes = 16'384});
  UdpSocket sender(any_loopback_port());
  EXPECT_EQ(small.receive_buffer_bytes(), 16'384);
  for (int i = 0; i < 100; ++i) sender.send(small.local_endpoint(), Bytes(1400));
  const std::uint64_t drops = small.drops();
  EXPECT_GT(drops, 0);
  EXPECT_EQ(receive_datagrams(small, 100 - drops).size(), 100 - drops);
  sender.send(small.local_endpoint(), Bytes{3});
  EXPECT_THAT(receive_datagrams(small, 1), testing::ElementsAre(Bytes{3}));
}

}  // namespace
}  // namespace plantain
