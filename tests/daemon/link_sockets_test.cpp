#include "daemon/shell/link_sockets.hpp"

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

}  // namespace
}  // namespace plantain
