#include "lab/daemon/emulated_underlay.hpp"

#include "core/wire/datagram.hpp"
#include "runtime/loopback.hpp"
#include "runtime/udp_underlay.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(EmulatedUnderlay, HoldsCopiesOfDelayedBurstsUntilTheyAreDueAndSendsThemInOrder) {
  const ScratchFolder folder;
  ConditionsFile::create(folder.path() / "links").set(PortNumber{1}, {.delay = 1h});
  DataPlaneSettings settings{.listen = free_loopback_port()};
  settings.listen.port -= raw(Channel::kData);
  IoCounters counters;
  EmulatedUnderlay links(std::make_unique<UdpUnderlay>(settings, 0, counters, nullptr),
                         folder.path() / "links", 1);
  UdpSocket neighbor(any_loopback_port());

  std::vector<Bytes> sent;
  for (std::uint8_t mark = 1; mark <= 5; ++mark) {
    Bytes reused = sent.emplace_back(100 * mark, mark);
    links.send({PortNumber{1}, neighbor.local_endpoint(), reused, 1000});
    std::fill(reused.begin(), reused.end(), 0);
  }
  EXPECT_LT(links.end_round({.pause = 1h}), kNever);
  EXPECT_EQ(links.end_round({.pause = 3h}), kNever);
  EXPECT_EQ(receive_datagrams(neighbor, sent.size()), sent);
}

}  // namespace
}  // namespace plantain
