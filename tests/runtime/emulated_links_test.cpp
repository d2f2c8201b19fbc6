#include "runtime/emulated_links.hpp"

#include "runtime/loopback.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(EmulatedLinks, DeliversMoreDelayedBurstsThanItsStoreHoldsWholeAndInOrder) {
  const ScratchFolder folder;
  ConditionsFile::create(folder.path() / "links").set(PortNumber{1}, {.delay = 1ms});
  SocketGroup socket(any_loopback_port());
  UdpSocket neighbor(any_loopback_port());
  IoCounters counters;
  UnderlaySender sender(socket, counters, [](PortNumber, std::size_t) {});
  EmulatedLinks links(folder.path() / "links", sender, 1);

  // Only the last few go to the neighbour, whose buffer may be small.
  const UdpSocket other(any_loopback_port());
  const Bytes filler(1);
  for (std::size_t burst = 2; burst < BurstStore::kMostBursts; ++burst)
    links.send({PortNumber{1}, other.local_endpoint(), filler, 1000});
  std::vector<Bytes> sent;
  for (std::uint8_t mark = 1; mark <= 5; ++mark) {
    Bytes reused = sent.emplace_back(100 * mark, mark);
    links.send({PortNumber{1}, neighbor.local_endpoint(), reused, 1000});
    std::fill(reused.begin(), reused.end(), 0);
  }
  links.release_scratch();
  links.release_due(1s);
  EXPECT_EQ(receive_datagrams(neighbor, sent.size()), sent);
}

}  // namespace
}  // namespace plantain
