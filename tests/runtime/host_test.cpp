#include "runtime/worker/host.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "common/base/thread_priority.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

TEST(LinuxHost, CountsOnlyTheCoresThatMayBeUsed) {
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

TEST(LinuxHost, TakesOnlyAQueueThatOtherCoresCannotExplainForItsOwn) {
  const auto threads = [](const char* text, long own_cores) {
    std::istringstream load(text);
    return runnable_threads_of(load, own_cores, 32);
  };
  EXPECT_EQ(threads("0.10 0.20 0.30 200/1800 4242\n", 4), 36);
  EXPECT_EQ(threads("0.10 0.20 0.30 200/1800 4242\n", 32), 6.25);
  EXPECT_LE(threads("300.00 300.00 300.00 60/1800 4242\n", 1), 0);
  EXPECT_LE(threads("", 1), 0);
}

// Other load on the machine can only make it shorter of one.
TEST(LinuxHost, FindsACoreFullAndItselfWaitingWhenFourOthersWantIt) {
  if (::access("/proc/thread-self/schedstat", R_OK) != 0)
    GTEST_SKIP() << "this kernel does not count queueing";
  std::thread([] {
    cpu_set_t core{};
    CPU_SET(::sched_getcpu(), &core);
    ASSERT_EQ(::sched_setaffinity(0, sizeof core, &core), 0);
    LinuxHost host(thread_nice());
    EXPECT_EQ(host.has_cores_for(1), ::sysconf(_SC_NPROCESSORS_ONLN) > 1);
    EXPECT_FALSE(host.has_cores_for(2));
    const CoreTicks before = host.ticks();
    std::vector<std::jthread> rivals(4);
    for (std::jthread& rival : rivals) {
      rival = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
        }
      });
    }
    while (host.cpu_used() < 50ms) {
    }
    EXPECT_GT(host.queueing().waited, host.queueing().ran);
    EXPECT_GT(host.ticks().all, before.all);
    EXPECT_EQ(host.ticks().idle, before.idle);
  }).join();
}

TEST(LinuxHost, RaisesAWorkerAsFarAsItMayAndLeavesAPriorityThatAnOperatorSet) {
  const int started_with = thread_nice();
  if (started_with > 12) GTEST_SKIP() << "there is no priority left to give up";
  int highest = 0;
  std::thread([&] {
    set_thread_nice(started_with + 5);
    for (int asked = thread_nice(); asked >= -20; --asked) set_thread_nice(asked);
    highest = thread_nice();
  }).join();
  std::thread([&] {
    set_thread_nice(started_with + 5);
    LinuxHost host(started_with);
    for (const int steps : {0, -4, -8, 0, -8, 5}) {
      host.set_nice(steps);
      EXPECT_EQ(thread_nice(), std::max(started_with + steps, highest)) << steps;
    }
    set_thread_nice(started_with + 7);
    for (const int steps : {0, 5}) host.set_nice(steps);
    EXPECT_EQ(thread_nice(), started_with + 7);
  }).join();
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

}  // namespace
}  // namespace plantain
