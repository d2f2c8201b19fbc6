#include "lab/runner/host_load.hpp"

#include <gmock/gmock.h>

#include <thread>

namespace plantain {
namespace {

// One reading every 250 ms, of 100 ticks of which so many were idle.
HostLoad after(std::initializer_list<double> idle_ticks) {
  HostLoad load;
  CpuTimes times;
  Instant time{};
  load.note(times, time);
  for (const double idle : idle_ticks) {
    times.total += 100;
    times.idle += idle;
    load.note(times, time += 250ms);
  }
  return load;
}

TEST(HostLoad, IsSaturatedByAnyFullSecondButNotByABurst) {
  EXPECT_TRUE(after({90, 1, 0, 2, 1, 90, 90, 90, 90}).was_saturated());
  EXPECT_FALSE(after({90, 0, 0, 0, 90, 0, 0, 0, 90}).was_saturated());
}

TEST(HostLoad, StaysFullUntilThereIsPlentyOfRoom) {
  EXPECT_FALSE(after({20, 20, 20, 20}).is_full());
  EXPECT_TRUE(after({5, 5, 5, 5, 20, 20, 20, 20}).is_full());
  EXPECT_FALSE(after({5, 5, 5, 5, 40, 40, 40, 40}).is_full());
}

TEST(HostLoad, IsStarvedWhileHalfOfItsTimeIsStolen) {
  HostLoad load;
  CpuTimes times;
  for (Duration time{}; time < 9s; time += 250ms) {
    load.note(times, Instant(time));
    times.total += 100;
    times.stolen += time >= 3s && time < 5s ? 80 : 10;
  }
  EXPECT_THAT(load.starved(Instant(1s)), testing::ElementsAre(Spell{1750ms, 4250ms}));
}

TEST(HostLoad, ReportsTheBusiestSecond) {
  HostStats stats;
  after({100, 50, 50, 50, 50, 100}).add_stats(stats);
  EXPECT_THAT(stats.more, testing::Contains(testing::Pair("host_busy_share_max", 0.5)));
}

TEST(HostLoad, ReadsTimesThatAdvance) {
  const CpuTimes before = read_cpu_times();
  std::this_thread::sleep_for(100ms);
  const CpuTimes later = read_cpu_times();
  EXPECT_GT(later.total, before.total);
  EXPECT_GT(later.total, later.idle + later.stolen);
}

}  // namespace
}  // namespace plantain
