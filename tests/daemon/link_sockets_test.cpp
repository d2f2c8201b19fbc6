#include "daemon/shell/link_sockets.hpp"

#include <set>

#include "daemon/linked_sockets.hpp"

namespace plantain {
namespace {

class LinkSocketsTest : public LinkedSockets {
 protected:
  LinkSockets near{near_underlay(), near_ports};
};

TEST_F(LinkSocketsTest, ADeadNeighborCostsALiveOneNoBeatAndGivesAHint) {
  std::vector<Bytes> sent;
  for (std::uint8_t i = 0; i < 50; ++i) {
    near.send(kDeadPort, Channel::kBeat, Bytes(kHeaderSize + kTagSize, 7));
    near.send(kPort, Channel::kBeat, sent.emplace_back(1, i));
  }
  near.flush();
  EXPECT_EQ(arrivals(Channel::kBeat, sent.size()), sent);
  EXPECT_GT(near.underlay().counts().sends_retried, 0U);

  ASSERT_TRUE(becomes_ready(near, Channel::kBeat, POLLERR));
  near.underlay().read_errors(in(0s));
  const std::vector<PortNumber> hints = near.take_hints(in(0s));
  EXPECT_EQ(std::set(hints.begin(), hints.end()), std::set{kDeadPort});
}

TEST_F(LinkSocketsTest, AnOverflowOfTheBeatSocketIsToldOnce) {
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

}  // namespace
}  // namespace plantain
