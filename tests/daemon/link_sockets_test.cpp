#include "daemon/ports/link_sockets.hpp"

#include "daemon/linked_sockets.hpp"

namespace plantain {
namespace {

class LinkSocketsTest : public LinkedSockets {
 protected:
  LinkSockets near{near_underlay(), near_ports};
};

TEST_F(LinkSocketsTest, ADeadNeighborCostsALiveOneNoBeat) {
  std::vector<Bytes> sent;
  for (std::uint8_t i = 0; i < 50; ++i) {
    near.send(kDeadPort, Channel::kBeat, Bytes(kHeaderSize + kTagSize, 7));
    near.send(kPort, Channel::kBeat, sent.emplace_back(1, i));
  }
  near.flush();
  EXPECT_EQ(arrivals(Channel::kBeat, sent.size()), sent);
}

TEST_F(LinkSocketsTest, AStrangerWhoOverflowsItsQueueCostsANeighborNothing) {
  UdpSocket stranger({{IpFamily::kV4, {127, 0, 0, 1}}, 0});
  const Bytes junk(60'000);
  for (int i = 0; i < 300; ++i) stranger.send({own_loopback(6910)}, junk);
  const Bytes news(60'000, 1);
  near.send(kPort, Channel::kControl, news);
  near.flush();
  EXPECT_TRUE(arrivals(Channel::kControl, 1) == std::vector<Bytes>{news});
  EXPECT_GT(far.drops(), 0U);
}

}  // namespace
}  // namespace plantain
