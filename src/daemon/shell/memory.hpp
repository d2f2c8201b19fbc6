// glibc keeps every page that its heaps have ever used, so a router's size would follow its worst moment.
// Reading a long list of prefixes, or showing it, takes ten times the memory that keeping it does.
#pragma once

#include <malloc.h>
#include <pthread.h>

#include <cstdlib>

#include "common/base/pages.hpp"

namespace plantain {

// By default glibc raises both limits, up to 64 MiB, once it has seen a large block freed.
inline void limit_memory_hoarding() {
  constexpr int kOwnMappingFromBytes = 2 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFromBytes);
  ::mallopt(M_TRIM_THRESHOLD, kLongestFreeHeapEnd);
  ::mallopt(M_TOP_PAD, 0);
}

// Each thread slowly fills a cache of up to 230 KiB of freed blocks, which pin their pages. glibc lets
// only the environment turn that off, so whatever starts a router does: the service, and the lab with this.
inline void turn_off_thread_caches_in_children() {
  ::setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0", 0);
}

// It locks each thread's heap in turn, and so may wait for a thread of low priority. Not for the control
// thread.
inline void return_free_memory() { ::malloc_trim(0); }

// The calling thread's stack stays resident as deep as its deepest call so far. Not for the main thread.
[[gnu::noinline]] inline void return_unused_stack() {
  constexpr std::ptrdiff_t kRoomForCalls = 2048;
  pthread_attr_t attributes;
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) return;
  void* lowest = nullptr;
  std::size_t size = 0;
  ::pthread_attr_getstack(&attributes, &lowest, &size);
  ::pthread_attr_destroy(&attributes);
  release_pages({static_cast<std::uint8_t*>(lowest),
                 static_cast<std::uint8_t*>(__builtin_frame_address(0)) - kRoomForCalls});
}

// What a thread's finished work has left resident. Not for the main thread.
inline void return_thread_memory() {
  return_unused_stack();
  release_heap_end();
}

}  // namespace plantain
