#include "daemon/shell/stand_in.hpp"

#include <gtest/gtest.h>

#include "common/base/thread_priority.hpp"
#include "core/wire/datagram.hpp"
#include "daemon/linked_sockets.hpp"

namespace plantain {
namespace {

constexpr Endpoint kAnyPort{{IpFamily::kV4, {127, 0, 0, 1}}, 0};

// The test's thread plays a control thread that has missed its beat, on a link that is still syncing.
class LateControlThread : public testing::Test {
 protected:
  LateControlThread() {
    auto session = std::make_shared<LinkSession>();
    session->neighbor_address = neighbor.local_endpoint();
    session->neighbor_address.port -= raw(Channel::kBeat);
    session->control_counter = std::make_shared<std::atomic<std::uint64_t>>(0);
    stand_in.speak_for(std::make_shared<PortTable>(PortTable{{session, false}}));
    stand_in.expect_beat(start, timers);
  }

  static void spin(Duration cpu) {
    const Duration end = cpu_time(CLOCK_THREAD_CPUTIME_ID) + cpu;
    while (cpu_time(CLOCK_THREAD_CPUTIME_ID) < end) {
    }
  }

  const Timers timers{.dead = 200ms};
  const Instant start = std::chrono::steady_clock::now();
  UdpControlUnderlay own{own_loopback(6930)};
  UdpSocket neighbor{kAnyPort};
  StandIn stand_in{own};
};

TEST_F(LateControlThread, IsSpokenForAsLongAsItGetsALittleCpu) {
  // Five would cover one that never runs.
  constexpr std::size_t kSigns = 20;
  ReceiveBatch batch(kSigns, 100);
  std::size_t heard = 0;
  while (heard < kSigns && std::chrono::steady_clock::now() < start + 20s) {
    std::this_thread::sleep_for(10ms);
    heard += neighbor.receive(batch).size();
  }
  EXPECT_GE(heard, kSigns);
}

TEST_F(LateControlThread, IsNotSpokenForOnceItRunsInCircles) {
  while (stand_in.turns() == 0 && std::chrono::steady_clock::now() < start + 20s) spin(1ms);
  spin(timers.longest_patience());
  const std::uint64_t turns = stand_in.turns();
  spin(3 * timers.longest_patience());
  EXPECT_GT(turns, 0U);
  EXPECT_LE(stand_in.turns(), turns + 1);
}

}  // namespace
}  // namespace plantain
