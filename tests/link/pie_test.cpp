#include "core/link/queue/pie.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "core/link/queue/sparse_flows.hpp"

namespace plantain {
namespace {

// It sends one packet in each millisecond.
class GuardedQueue {
 public:
  // Returns how many packets are dropped. So many in ten are of sparse flows.
  int offer(double load, Duration time, int light_in_ten = 0) {
    int dropped = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      pie_.update(queued_, kPacket * 1000, now_);
      for (due_ += load; due_ >= 1; --due_) {
        const bool is_light = static_cast<int>(random_() % 10) < light_in_ten;
        const bool drops =
            pie_.judge(queued_, false, share_.fits(is_light, kPacket, sent_)) == QueueVerdict::kDrop;
        light_dropped += drops && is_light ? 1 : 0;
        dropped += drops ? 1 : 0;
        queued_ += drops ? 0 : kPacket;
      }
      sent_ += std::min(queued_, kPacket);
      queued_ -= std::min(queued_, kPacket);
    }
    return dropped;
  }

  void gather(std::size_t packets) { queued_ += packets * kPacket; }

  int light_dropped = 0;

 private:
  static constexpr std::size_t kPacket = 1000;

  Pie pie_;
  SparseShare share_;
  std::uint64_t sent_ = 0;
  Instant now_{1h};
  std::size_t queued_ = 0;
  double due_ = 0;
  std::mt19937 random_{1};
};

TEST(Pie, AFloodThatHasGoneCostsTheNextSmallExcessNothing) {
  GuardedQueue queue;
  EXPECT_GT(queue.offer(2, 2s), 1800);
  queue.offer(0.9, 100ms);
  queue.offer(0.99, 1s);
  EXPECT_EQ(queue.offer(1.2, 100ms), 0);
}

// Of an excess of 1,000 packets, the queue may keep five targets and what is owed.
constexpr int kLeastDropped = 1000 - 120 - 8;

TEST(Pie, SparesSparseFlowsAndDropsFromTheOthers) {
  GuardedQueue queue;
  const int dropped = queue.offer(1.2, 5s, 1);
  EXPECT_GE(dropped, kLeastDropped);
  EXPECT_LE(dropped, 1000);
  EXPECT_EQ(queue.light_dropped, 0);
}

// As after an overshoot of TCP.
TEST(Pie, SparesSparseFlowsWhileItDropsAllOthers) {
  GuardedQueue queue;
  queue.offer(0.9, 100ms);
  queue.gather(500);
  EXPECT_GT(queue.offer(1, 300ms, 1), 250);
  EXPECT_EQ(queue.light_dropped, 0);
}

TEST(Pie, DropsAsEverWhereMostPacketsAreOfSparseFlows) {
  for (const int light_in_ten : {7, 9, 10}) {
    GuardedQueue queue;
    const int dropped = queue.offer(1.2, 5s, light_in_ten);
    EXPECT_EQ(dropped, GuardedQueue().offer(1.2, 5s)) << light_in_ten;
    EXPECT_NEAR(queue.light_dropped, dropped * light_in_ten / 10.0, 40) << light_in_ten;
  }
}

}  // namespace
}  // namespace plantain
