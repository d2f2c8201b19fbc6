// A scratch buffer takes memory as far as the largest burst so far has reached. Left alone, it only grows.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "base/bytes.hpp"

namespace plantain {

// Gives the buffer's whole pages back to the kernel. Its contents are lost, and it stays usable.
inline void release_pages(MutableByteView scratch) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  void* start = scratch.data();
  std::size_t size = scratch.size();
  if (std::align(page, page, start, size) != nullptr) ::madvise(start, size - size % page, MADV_DONTNEED);
}

}  // namespace plantain
