#include "runtime/worker/batch_pacer.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <sstream>
#include <thread>
#include <vector>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

Duration settle(Duration pause, Duration wait_for_core, double idle_share = 0.2) {
  for (int review = 0; review < 30; ++review)
    pause = next_pause(pause, wait_for_core, longest_pause(idle_share));
  return pause;
}

TEST(BatchPacer, NeverWaitsWithACoreToSpare) { EXPECT_EQ(settle({}, 90us), 0ns); }

TEST(BatchPacer, WaitsLongerTheMoreCrowdedTheMachineUpToALimit) {
  EXPECT_GT(settle({}, 150us), 0ns);
  EXPECT_GT(settle({}, 400us), settle({}, 150us));
  EXPECT_LE(settle({}, 1s), 8ms);
}

TEST(BatchPacer, MakesFarFewerRoundsOnlyOnAHostThatStaysStarved) {
  EXPECT_LE(settle({}, 1500us, 0), 8ms);
  EXPECT_GT(settle({}, 5ms, 0), 30ms);
  EXPECT_LE(settle({}, 1s, 0), 50ms);
  EXPECT_LE(settle({}, 1s, 0.1), 8ms);
}

TEST(BatchPacer, NeverWaitsOnIdleCoresHoweverSlowlyTheyWake) { EXPECT_EQ(settle(8ms, 5ms, 0.7), 0ns); }

TEST(IdleMeter, CountsOnlyTheCoresThatMayBeUsed) {
  std::istringstream statistics(
      "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 3 40 5 6 7 8 1 1\n"
      "cpu12 0 0 0 100 0 0 0 0 0 0\nintr 1 9 9 9 9\nctxt 777\n");
  cpu_set_t cores{};
  for (const int core : {1, 9, 12}) CPU_SET(core, &cores);
  const CoreTicks ticks = ticks_of(cores, statistics);
  EXPECT_EQ(ticks.idle, 145);
  EXPECT_EQ(ticks.all, 172);
  EXPECT_EQ(ticks.switches, 777);
}

TEST(IdleMeter, TakesAHostThatIsMostlyStolenForFull) {
  std::istringstream statistics("cpu0 10 0 5 5 0 0 0 80 0 0\n");
  cpu_set_t cores{};
  CPU_SET(0, &cores);
  const CoreTicks ticks = ticks_of(cores, statistics);
  EXPECT_GT(longest_pause(static_cast<double>(ticks.idle) / static_cast<double>(ticks.all)), 8ms);
}

TEST(IdleMeter, TakesOnlyAQueueThatOtherCoresCannotExplainForItsOwn) {
  const auto is_long = [](const char* text, long own_cores) {
    std::istringstream load(text);
    return is_run_queue_long(load, own_cores, 32);
  };
  EXPECT_TRUE(is_long("0.10 0.20 0.30 200/1800 4242\n", 4));
  EXPECT_FALSE(is_long("0.10 0.20 0.30 200/1800 4242\n", 32));
  EXPECT_FALSE(is_long("300.00 300.00 300.00 60/1800 4242\n", 1));
  EXPECT_FALSE(is_long("", 1));
}

TEST(IdleMeter, FindsACoreFullThatItsThreadKeepsBusy) {
  std::thread([] {
    cpu_set_t core{};
    CPU_SET(::sched_getcpu(), &core);
    ASSERT_EQ(::sched_setaffinity(0, sizeof core, &core), 0);
    IdleMeter meter;
    std::optional<double> share;
    while (!share) share = meter.idle_share(Instant::clock::now());
    EXPECT_EQ(share, 0);
  }).join();
}

TEST(BatchPacer, StopsWaitingWhenTheCrowdHasGone) { EXPECT_EQ(settle(8ms, 20us), 0ns); }

// After a second of such rounds, each 1 ms.
Duration pause_after_rounds_of(std::size_t bytes) {
  BatchPacer pacer(Batching::kAlwaysWait, 1000);
  for (Instant now{}; now <= Instant(1s); now += 1ms) pacer.note_round(now, bytes);
  pacer.note_round(Instant(1s), 0);
  return pacer.pause();
}

TEST(BatchPacer, PausesNoLongerThanAFullRoundTakesToArrive) {
  EXPECT_GT(pause_after_rounds_of(10), 950us);
  EXPECT_GT(pause_after_rounds_of(4000), 150us);
  EXPECT_LT(pause_after_rounds_of(4000), 250us);
}

TEST(BatchPacer, AFullRoundEarnsNoPause) {
  BatchPacer pacer(Batching::kAlwaysWait, 1000);
  pacer.note_round(Instant(1s), 100);
  EXPECT_GT(pacer.pause(), 0ns);
  pacer.note_round(Instant(1s), 1000);
  EXPECT_EQ(pacer.pause(), 0ns);
}

// Other load on the machine can only make it shorter of one.
TEST(BatchPacer, KnowsThatItIsShortOfACoreThatFourOthersWant) {
  if (::access("/proc/thread-self/schedstat", R_OK) != 0)
    GTEST_SKIP() << "this kernel does not count queueing";
  std::thread([] {
    cpu_set_t core{};
    CPU_SET(::sched_getcpu(), &core);
    ASSERT_EQ(::sched_setaffinity(0, sizeof core, &core), 0);
    const BatchPacer pacer(Batching::kAdaptive, 1000);
    std::vector<std::jthread> rivals(4);
    for (std::jthread& rival : rivals) {
      rival = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
        }
      });
    }
    while (cpu_time(CLOCK_THREAD_CPUTIME_ID) < 50ms) {
    }
    EXPECT_TRUE(pacer.is_short_of_a_core());
  }).join();
}

}  // namespace
}  // namespace plantain
