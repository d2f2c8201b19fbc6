// A scratch buffer takes memory as far as the largest burst so far has reached. Left alone, it only grows.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"

namespace plantain {

// Gives the buffer's whole pages back to the kernel. Its contents are lost, and it stays usable.
inline void release_pages(MutableByteView scratch) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  void* start = scratch.data();
  std::size_t size = scratch.size();
  if (std::align(page, page, start, size) != nullptr) ::madvise(start, size - size % page, MADV_DONTNEED);
}

// glibc shortens a thread's heap only when its free end is this long, and malloc_trim() does not at all.
inline constexpr int kLongestFreeHeapEnd = 128 << 10;
// Gives back the free end of the calling thread's heap, which otherwise tells of its busiest moment.
void release_heap_end();

// A large buffer that is seldom full. It has a mapping of its own: in a heap it would keep the part-used
// pages at its ends, and small blocks would scatter over the hole that it left.
class ScratchBuffer {
 public:
  explicit ScratchBuffer(std::size_t size);

  std::uint8_t* data() const { return bytes_.get(); }
  std::size_t size() const { return bytes_.get_deleter().size; }
  // Its contents from `kept` on are lost, and it stays usable.
  void release(std::size_t kept = 0);

 private:
  struct Free {
    std::size_t size;
    void operator()(std::uint8_t* bytes) const;
  };

  std::unique_ptr<std::uint8_t, Free> bytes_;
};

// When a thread gives its scratch back, so that memory follows the present load.
class ScratchSchedule {
 public:
  // The longer a thread keeps its scratch, the more its size tells of the host's worst stall.
  explicit ScratchSchedule(Duration interval = 1s) : interval_(interval) {}

  bool is_due(Instant now) {
    if (now < next_) return false;
    next_ = now + interval_;
    return true;
  }
  Instant next() const { return next_; }

 private:
  Duration interval_;
  // Routers that share a machine start together, and should not all fault their pages back in together.
  Instant next_ = Instant::clock::now() + interval_ * (::getpid() % 256) / 256;
};

}  // namespace plantain
