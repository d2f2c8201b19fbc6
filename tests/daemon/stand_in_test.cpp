#include "daemon/stand_in.hpp"

#include <gtest/gtest.h>

#include "wire/datagram.hpp"

namespace plantain {
namespace {

TEST(StandIn, SpeaksOnASyncingLinkForAsLongAsALongTurnGetsOn) {
  const Endpoint any_port{{IpFamily::kV4, {127, 0, 0, 1}}, 0};
  UdpSocket own(any_port);
  UdpSocket neighbor(any_port);
  auto session = std::make_shared<LinkSession>();
  session->neighbor_address = neighbor.local_endpoint();
  session->neighbor_address.port -= raw(Channel::kBeat);
  session->control_counter = std::make_shared<std::atomic<std::uint64_t>>(0);

  const std::optional<ConditionsFile> no_lab;
  StandIn stand_in(own, no_lab);
  stand_in.speak_for(std::make_shared<PortTable>(PortTable{{session, false}}));
  const Timers timers{.dead = 200ms};
  const Instant start = std::chrono::steady_clock::now();
  stand_in.expect_beat(start, timers);

  // Without progress it would give up after five.
  constexpr std::size_t kSigns = 20;
  ReceiveBatch batch(kSigns, 100);
  std::size_t heard = 0;
  while (heard < kSigns && std::chrono::steady_clock::now() < start + 20s) {
    stand_in.note_progress(timers);
    std::this_thread::sleep_for(5ms);
    heard += neighbor.receive(batch).size();
  }
  EXPECT_GE(heard, kSigns);
}

}  // namespace
}  // namespace plantain
