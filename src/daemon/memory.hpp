// glibc keeps every page that its heaps have ever used, so a router's size would follow its worst moment.
// Reading a long list of prefixes, or showing it, takes ten times the memory that keeping it does.
#pragma once

#include <malloc.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdlib>
#include <thread>

#include "base/thread_priority.hpp"
#include "base/time.hpp"

namespace plantain {

// By default glibc raises both limits, up to 64 MiB, once it has seen a large block freed.
inline void limit_memory_hoarding() {
  constexpr int kOwnMappingFromBytes = 2 << 20;
  // Trimming leaves the free end of any heap but the first alone, so only this limit bounds it.
  constexpr int kLongestFreeEndBytes = 128 << 10;
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFromBytes);
  ::mallopt(M_TRIM_THRESHOLD, kLongestFreeEndBytes);
  ::mallopt(M_TOP_PAD, 0);
}

// Each thread slowly fills a cache of up to 230 KiB of freed blocks. glibc takes a limit for that only from
// the environment, so whatever starts a router sets it: the packaged service, and the lab with this.
inline void limit_thread_caches_of_children() {
  ::setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_max=128", 0);
}

// It locks each thread's heap in turn, so call it only after work that was large and is rare.
inline void return_free_memory() { ::malloc_trim(0); }

// Returns free memory now and then. It has a thread of its own, since it may have to wait for the heap of
// a thread of low priority.
class HeapSweeper {
 private:
  static void sweep(const std::stop_token& stop) {
    set_up_thread("sweeper");
    // Routers that share a machine start together, and should not sweep together.
    const Duration interval = 10s + ::getpid() % 1000 * 1ms;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopping;
    while (!stopping.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); }))
      return_free_memory();
  }

  std::jthread thread_{sweep};
};

}  // namespace plantain
