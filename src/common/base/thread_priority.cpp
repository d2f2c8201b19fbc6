#include "common/base/thread_priority.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace plantain {
namespace {

// The first version of the kernel's sched_attr, for which glibc has no wrapper.
struct SchedulerAttributes {
  std::uint32_t size = sizeof(SchedulerAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

}  // namespace

void set_up_thread(const char* name, ThreadPriority priority) {
  ::pthread_setname_np(::pthread_self(), name);
  if ((::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER) return;
  SchedulerAttributes attributes;
  attributes.policy = priority.batch ? SCHED_BATCH : SCHED_OTHER;
  attributes.nice = thread_nice() + priority.nice;
  attributes.runtime_ns = priority.slice.count();
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

int thread_nice() { return ::getpriority(PRIO_PROCESS, 0); }
void set_thread_nice(int nice) { ::setpriority(PRIO_PROCESS, 0, nice); }

Duration cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace plantain
