#include "runtime/worker/catch_up.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

// Runs `test` on a thread that has given up five steps of priority, if it may take them back.
void as_worker(const std::function<void(CatchUp&, int)>& test) {
  const int started_with = thread_nice();
  if (started_with > 12) GTEST_SKIP() << "there is no priority left to give up";
  bool is_allowed = false;
  std::thread([&] {
    set_thread_nice(started_with + 5);
    set_thread_nice(started_with);
    is_allowed = thread_nice() == started_with;
    if (!is_allowed) return;
    set_thread_nice(started_with + 5);
    CatchUp catch_up(started_with);
    test(catch_up, started_with);
  }).join();
  if (!is_allowed) GTEST_SKIP() << "needs CAP_SYS_NICE or RLIMIT_NICE";
}

TEST(CatchUp, AStarvedWorkerHasTheRoutersPriorityUntilASecondAfterItWasLastStarved) {
  as_worker([](CatchUp& catch_up, int started_with) {
    const auto nice_after = [&](Duration time, bool is_starved) {
      catch_up.note_round(Instant(time), is_starved, 50e6);
      return thread_nice() - started_with;
    };
    EXPECT_EQ(nice_after(1000ms, false), 5);
    EXPECT_EQ(nice_after(1100ms, true), 0);
    EXPECT_EQ(nice_after(1900ms, true), 0);
    EXPECT_EQ(nice_after(2800ms, false), 0);
    EXPECT_EQ(nice_after(2900ms, false), 5);
    EXPECT_EQ(nice_after(3000ms, true), 0);
  });
}

TEST(CatchUp, OnlyOnASwampedHostDoesTransitGoAheadBeforeItIsBehind) {
  as_worker([](CatchUp& catch_up, int started_with) {
    const auto nice_after = [&](Duration time, bool is_swamped, std::uint64_t passed_on, std::uint64_t all) {
      catch_up.note_packets(Instant(time), is_swamped, passed_on, all);
      catch_up.note_round(Instant(time), false, 1e6);
      return thread_nice() - started_with;
    };
    EXPECT_EQ(nice_after(1000ms, false, 100, 100), 5);
    EXPECT_EQ(nice_after(1100ms, true, 110, 200), 5);
    EXPECT_LE(nice_after(1200ms, true, 200, 300), 0);
    EXPECT_EQ(nice_after(2200ms, false, 300, 400), 5);
  });
}

TEST(CatchUp, AStarvedHubOutranksTheRouterByItsRateAsFarAsItMay) {
  as_worker([](CatchUp& catch_up, int started_with) {
    const int highest = [] {
      int nice = 0;
      std::thread([&] {
        for (int asked = thread_nice(); asked >= -20; --asked) set_thread_nice(asked);
        nice = thread_nice();
      }).join();
      return nice;
    }();
    catch_up.note_round(Instant(1s), false, 400e6);
    EXPECT_EQ(thread_nice(), started_with + 5);
    for (const auto& [rate, steps] : {std::pair{200e6, 4}, {9e9, 8}, {100e6, 0}, {400e6, 8}}) {
      catch_up.note_round(Instant(2s), true, rate);
      EXPECT_EQ(thread_nice(), std::max(started_with - steps, highest)) << rate;
    }
    catch_up.note_round(Instant(3s), false, 400e6);
    EXPECT_EQ(thread_nice(), started_with + 5);
  });
}

TEST(CatchUp, LeavesAPriorityThatAnOperatorSet) {
  as_worker([](CatchUp& catch_up, int started_with) {
    catch_up.note_round(Instant(1s), true, 0);
    set_thread_nice(started_with + 7);
    catch_up.note_round(Instant(3s), false, 0);
    EXPECT_EQ(thread_nice(), started_with + 7);
    catch_up.note_round(Instant(4s), true, 0);
    EXPECT_EQ(thread_nice(), started_with + 7);
  });
}

}  // namespace
}  // namespace plantain
