#include "runtime/worker/idle_policy.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

// A thread that goes round every 10 us.
struct AwakeThread : testing::Test {
  // How long it is allowed to, up to `limit`, if others take `lost` of each round.
  Duration spin(Duration limit, Duration lost = {}) {
    const Instant start = now;
    for (; now < start + limit && core.may_stay_awake(now, used); now += 10us) used += 10us - lost;
    return now - start;
  }
  Duration rest() {
    const Instant start = now;
    while (core.is_resting(now)) now += 1ms;
    return now - start;
  }

  SpareCore core;
  Instant now{1s};
  Duration used{};
};

TEST_F(AwakeThread, StaysAwakeBetweenTheRoutersOwnBeats) {
  for (int beat = 0; beat < 100; ++beat) {
    ASSERT_EQ(spin(15ms), 15ms);
    now += 300us;
  }
}

TEST_F(AwakeThread, TimeAsleepIsNotTimeLost) {
  spin(1ms);
  core.note_sleep();
  now += 1s;
  EXPECT_EQ(spin(1ms), 1ms);
}

TEST_F(AwakeThread, GivesASharedCoreUpAndTriesEverMoreSeldom) {
  Duration awake{};
  for (const Instant end = now + 10min; now < end; rest()) awake += spin(1s, 5us);
  EXPECT_LT(awake, 30ms);
}

TEST_F(AwakeThread, AnIsolatedStallCostsOnlyAShortRest) {
  for (int stall = 0; stall < 10; ++stall) {
    ASSERT_EQ(spin(100ms), 100ms);
    now += 5ms;
    ASSERT_EQ(spin(1ms), 0ms);
    ASSERT_EQ(rest(), 2ms);
  }
}

struct CpuQuota : testing::Test {
  void write(const std::string& file, std::string_view text) const {
    std::filesystem::create_directories((root.path() / file).parent_path());
    root.write(file, text);
  }
  ScratchFolder root;
};

TEST_F(CpuQuota, IsFoundInAnyGroupAbove) {
  write("proc/self/cgroup", "0::/routers.slice/r1.service\n");
  write("sys/fs/cgroup/routers.slice/r1.service/cpu.max", "max 100000\n");
  EXPECT_FALSE(has_cpu_quota(root.path()));
  write("sys/fs/cgroup/routers.slice/cpu.max", "50000 100000\n");
  EXPECT_TRUE(has_cpu_quota(root.path()));
}

// Such a container sees its own group at the top, under the host's name for it.
TEST_F(CpuQuota, IsFoundInAContainerOfVersionOne) {
  write("proc/self/cgroup", "4:memory:/docker/1f\n3:cpu,cpuacct:/docker/1f\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_FALSE(has_cpu_quota(root.path()));
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_TRUE(has_cpu_quota(root.path()));
}

TEST(IdlePolicy, ByDefaultStaysAwakeOnlyOnACoreOfItsOwnAndWhileDataFlows) {
  if (std::thread::hardware_concurrency() < 2 || has_cpu_quota()) GTEST_SKIP() << "needs a core to spare";
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
    const Instant now{1s};
    IdlePolicy alone(Batching::kAdaptive, 1);
    EXPECT_FALSE(alone.stays_awake(now, false));
    EXPECT_TRUE(alone.stays_awake(now, true));
    EXPECT_FALSE(alone.stays_awake(now + 10ms, false));
    EXPECT_FALSE(IdlePolicy(Batching::kAdaptive, 2).stays_awake(now, true));
    EXPECT_FALSE(IdlePolicy(Batching::kNeverWait, 1).stays_awake(now, true));
  });
}

}  // namespace
}  // namespace plantain
