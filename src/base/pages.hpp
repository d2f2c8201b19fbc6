// A scratch buffer takes memory as far as the largest burst so far has reached. Left alone, it only grows.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace plantain {

// Gives the buffer's whole pages back to the kernel. Its contents are lost, and it stays usable.
inline void release_pages(MutableByteView scratch) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  void* start = scratch.data();
  std::size_t size = scratch.size();
  if (std::align(page, page, start, size) != nullptr) ::madvise(start, size - size % page, MADV_DONTNEED);
}

// When a thread gives its scratch back, so that memory follows the present load.
class ScratchSchedule {
 public:
  static constexpr Duration kInterval = 10s;

  bool is_due(Instant now) {
    if (now < next_) return false;
    next_ = now + kInterval;
    return true;
  }

 private:
  // Routers that share a machine start together, and should not all fault their pages back in together.
  Instant next_ = Instant::clock::now() + kInterval * (::getpid() % 256) / 256;
};

}  // namespace plantain
