#include "common/base/pages.hpp"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

namespace plantain {
namespace {

// A small buffer is not worth two system calls, and AddressSanitizer guards only what is in the heap.
constexpr bool is_mapped([[maybe_unused]] std::size_t size) {
#ifdef PLANTAIN_SANITIZED
  return false;
#else
  return size >= 16 << 10;
#endif
}

void* map_pages(std::size_t size) {
  return ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

std::uint8_t* allocate(std::size_t size) {
  if (!is_mapped(size)) {
    if (void* const start = std::calloc(size, 1)) return static_cast<std::uint8_t*>(start);
    throw std::bad_alloc();
  }
  void* const start = map_pages(size);
  if (start == MAP_FAILED) throw std::bad_alloc();
  // Adjacent buffers may span a huge page, all of which one byte would make resident.
  ::madvise(start, size, MADV_NOHUGEPAGE);
  return static_cast<std::uint8_t*>(start);
}

}  // namespace

ScratchBuffer::ScratchBuffer(std::size_t size) : bytes_(allocate(size), Free{size}) {}

bool ScratchBuffer::give_back() const {
  return is_mapped(size()) && ::madvise(data(), size(), MADV_DONTNEED) == 0;
}

void ScratchBuffer::prefer_huge_pages() const {
  if (is_mapped(size()) && size() >= 2 << 20) ::madvise(data(), size(), MADV_HUGEPAGE);
}

void ScratchBuffer::Free::operator()(std::uint8_t* bytes) const {
  if (is_mapped(size)) {
    ::munmap(bytes, size);
  } else {
    std::free(bytes);
  }
}

bool has_memory_to_spare(std::size_t size) {
  constexpr std::size_t kForEverythingElse = 8 << 20;
  size += kForEverythingElse;
  void* const start = map_pages(size);
  return start != MAP_FAILED && ::munmap(start, size) == 0;
}

}  // namespace plantain
