#pragma once

#include <malloc.h>

#include <cstddef>

#include "daemon/status/snapshots.hpp"

namespace plantain {

// Bytes that all threads have allocated and not freed, with the allocator's headers. Up to 235 KiB of freed
// blocks in each thread's cache count too. It locks each heap in turn, so it is not for the control thread.
inline std::size_t live_heap_bytes(const HealthSnapshot& health) {
  const struct mallinfo2 heaps = ::mallinfo2();
  return heaps.uordblks + heaps.hblkhd + health.link_buffer_bytes();  // Those are mappings.
}

}  // namespace plantain
