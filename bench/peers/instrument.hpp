// What the probe and the relay share: both must keep time on a machine that the routing daemons saturate.
#pragma once

#include <sched.h>
#include <sys/socket.h>

#include <chrono>
#include <iostream>
#include <thread>

#include "common/base/file_descriptor.hpp"

namespace plantain::peers {

using std::chrono::nanoseconds;

inline nanoseconds to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

inline nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

// Threads poll rather than block, so that no daemon pays for waking them.
inline void nap() { std::this_thread::sleep_for(std::chrono::microseconds(100)); }

inline void outrank_the_daemons() {
  const sched_param priority{.sched_priority = 1};
  checked(sched_setscheduler(0, SCHED_FIFO, &priority), "real-time priority");
}

inline void set_option(const FileDescriptor& socket, int level, int name, int value) {
  checked(setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

}  // namespace plantain::peers
