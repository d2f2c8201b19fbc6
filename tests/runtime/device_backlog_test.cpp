#include "runtime/tun/device_backlog.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "runtime/udp/socket_group.hpp"

namespace plantain {
namespace {

// A queue that knows when each frame came, and a worker that does not.
struct Device {
  void pass(Duration time) {
    for (now += time; next_arrival <= now; next_arrival += between_arrivals) {
      const DeviceBacklog::Limit limit = backlog.limit(capacity);
      if (heeds_limit && now < limit.until && offered >= limit.most_offered) continue;
      if (offered) ++*offered;
      arrivals.size() < capacity ? arrivals.push_back(next_arrival) : void(++overflowed);
    }
  }

  void work_for(Duration time, Duration each_frame) {
    for (const Instant end = now + time; now < end;) {
      const bool discards = backlog.must_discard({capacity, offered}, now);
      if (const std::size_t most = discards ? 0 : backlog.frames_to_search({capacity, offered}, now);
          arrivals.size() < most)
        backlog.note_end(admitted + discarded + arrivals.size(), now);
      if (arrivals.empty()) {
        backlog.note_empty(now);
      } else {
        if (!discards) longest_wait = std::max(longest_wait, now - arrivals.front());
        if (discards) freshest_discarded = std::min(freshest_discarded, now - arrivals.front());
        ++(discards ? discarded : admitted);
        arrivals.pop_front();
        backlog.note_taken(admitted + discarded);
      }
      pass(discards ? 2us : each_frame);
    }
  }

  std::size_t capacity = 0;
  Duration between_arrivals{};
  std::optional<std::uint64_t> offered;  // If the host counts them.
  bool heeds_limit = false;
  Instant now{1h};
  Instant next_arrival = now;
  std::deque<Instant> arrivals;
  DeviceBacklog backlog{now};
  Duration longest_wait{};
  Duration freshest_discarded = Duration::max();
  std::size_t admitted = 0;
  std::size_t discarded = 0;
  std::size_t overflowed = 0;
};

TEST(DeviceBacklog, NothingOldIsAdmittedWhateverTheQueueTheLoadAndTheStalls) {
  std::mt19937 random(1);
  for (int run = 0; run < 80; ++run) {
    Device device{.capacity = 500 + random() % 30'000, .between_arrivals = 20us + 1us * (random() % 200)};
    if (run >= 40) device.offered = 0;
    for (int spell = 0; spell < 4; ++spell) {
      device.work_for(1ms * (random() % 2000), 20us + 1us * (random() % 400));
      device.pass(1ms * (random() % 1500));
    }
    EXPECT_LE(device.longest_wait, kLongestWaitToEnter) << run;
    EXPECT_GT(device.admitted, 0U) << run;
  }
}

TEST(DeviceBacklog, AFullQueueThatTurnsOverQuicklyIsNotDiscarded) {
  Device device{.capacity = 2000, .between_arrivals = 20us};
  device.work_for(5s, 50us);
  EXPECT_EQ(device.discarded, 0U);
}

// As TCP keeps it: 20 ms of long frames, and never empty.
std::size_t discarded_from_a_short_queue(std::size_t capacity, std::optional<std::uint64_t> offered = {}) {
  Device device{.capacity = capacity, .between_arrivals = 80us, .offered = offered};
  device.pass(20ms);
  device.work_for(5s, 80us);
  return device.discarded;
}

TEST(DeviceBacklog, AShortQueueIsKeptIfAFullOneWouldBeReadInTime) {
  EXPECT_EQ(discarded_from_a_short_queue(10'000), 0U);
}

TEST(DeviceBacklog, AShortQueueIsKeptInAVeryLongDevice) {
  EXPECT_EQ(discarded_from_a_short_queue(30'000, 0), 0U);
}

TEST(DeviceBacklog, AnOverloadCostsNoFreshFrameEvenAfterAnOverflow) {
  Device device{.capacity = 30'000, .between_arrivals = 50us, .offered = 0};
  device.pass(5s);
  device.work_for(1s, 10us);
  device.freshest_discarded = Duration::max();
  device.work_for(10s, 80us);
  EXPECT_GT(device.freshest_discarded, 400ms);
  EXPECT_LT(device.freshest_discarded, kLongestWaitToEnter);
}

TEST(DeviceBacklog, AQueueThatIsTooLongForItsReaderIsKeptShortWhileTheOverloadLasts) {
  Device device{.capacity = 2000, .between_arrivals = 100us, .offered = 0, .heeds_limit = true};
  device.work_for(2s, 2ms);
  const std::size_t discarded = device.discarded;
  const std::size_t admitted = device.admitted;
  device.work_for(10s, 2ms);
  EXPECT_EQ(device.discarded, discarded);
  EXPECT_EQ(device.admitted, admitted + 5000);
  device.work_for(100ms, 10us);
  EXPECT_EQ(device.backlog.limit(2000).most_offered,
            device.admitted + device.discarded + 1750 + device.overflowed);
}

TEST(DeviceBacklog, AStallDoesNotShortenTheQueue) {
  Device device{.capacity = 30'000, .between_arrivals = 100us, .offered = 0, .heeds_limit = true};
  device.pass(1500ms);
  device.work_for(100ms, 50us);
  EXPECT_GT(device.discarded, 0U);
  EXPECT_EQ(device.offered, (device.next_arrival - Instant{1h}) / 100us);
}

TEST(DeviceBacklog, AShortQueueIsKeptInAVeryLongDeviceThatIsNotCounted) {
  EXPECT_EQ(discarded_from_a_short_queue(30'000), 0U);
}

TEST(DeviceBacklog, FindingAShortQueuesEndAdmitsNothingOldAfterAStall) {
  for (Duration before_stall = 400ms; before_stall < 1200ms; before_stall += 30ms) {
    for (const Duration stall : {300ms, 600ms, 890ms}) {
      Device device{.capacity = 30'000, .between_arrivals = 80us};
      device.pass(100ms);
      device.work_for(before_stall, 80us);
      device.pass(stall);
      device.work_for(1s, 80us);
      EXPECT_LE(device.longest_wait, kLongestWaitToEnter);
    }
  }
}

TEST(DeviceBacklog, AWorkerThatCatchesUpAfterAShortStallLosesNothing) {
  Device device{.capacity = 30'000, .between_arrivals = 100us};
  device.pass(700ms);
  device.work_for(1s, 10us);
  EXPECT_EQ(device.discarded, 0U);
}

TEST(DeviceBacklog, AFloodThatOutrunsDiscardingStillLeavesMostTimeForForwarding) {
  Device device{.capacity = 30'000, .between_arrivals = 1us};
  device.work_for(3s, 100us);
  EXPECT_GT(device.admitted, 24'000U);
}

}  // namespace
}  // namespace plantain
