#pragma once

#include <sched.h>

#include <atomic>
#include <future>
#include <vector>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// Those that this thread may run on, which under taskset or a cpuset are fewer than the machine has.
inline unsigned usable_cores() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "cannot count the cores");
  return CPU_COUNT(&cores);
}

// Calls work(worker, item) for each item below `items`. Worker 0 is the calling thread.
template <typename Work>
void in_parallel(unsigned workers, std::size_t items, Work work) {
  std::atomic<std::size_t> next = 0;
  const auto drain = [&](unsigned worker) {
    for (std::size_t item = next++; item < items; item = next++) work(worker, item);
  };
  std::vector<std::future<void>> others;
  for (unsigned worker = 1; worker < workers && worker < items; ++worker) {
    others.push_back(std::async(std::launch::async, drain, worker));
  }
  drain(0);
  for (auto& other : others) other.get();
}

}  // namespace plantain
