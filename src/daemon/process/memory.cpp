#include "daemon/process/memory.hpp"

#include <fcntl.h>
#include <malloc.h>

#include <cstddef>

#include "common/base/file_descriptor.hpp"

namespace plantain {
namespace {

constexpr int kLeastMappedBytes = 1 << 20;
// Freeing a block of 64 KiB or more makes glibc shorten the arena that it came from.
constexpr std::size_t kTrimmingBytes = 100 << 10;

}  // namespace

void limit_kept_memory() {
  ::mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kLeastMappedBytes);
}

void reserve_descriptors() {
  // The usual limit, and over three times what the strands' sockets take.
  constexpr int kDescriptors = 1024;
  const FileDescriptor last(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kDescriptors - 1));
}

// malloc_trim() leaves the free end of every arena but the main one.
void return_free_memory() {
  void* volatile block = ::operator new(kTrimmingBytes);
  ::operator delete(block);
  ::malloc_trim(0);
}

}  // namespace plantain
