#include "common/base/shared_pages.hpp"

#include <sys/mman.h>
#include <sys/stat.h>

#include <new>

namespace plantain {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1, which Debian 12's headers lack.

// A huge page must begin at a multiple of its size, in the file and in memory.
std::uint8_t* map_aligned(const FileDescriptor& file, std::size_t offset, std::size_t size) {
  const std::size_t slack = size >= kHugePage ? kHugePage : 0;
  void* const room = ::mmap(nullptr, size + slack, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before = slack != 0 ? -reinterpret_cast<std::uintptr_t>(room) % slack : 0;
  std::uint8_t* const start = static_cast<std::uint8_t*>(room) + before;
  ::munmap(room, before);
  ::munmap(start + size, slack - before);
  if (::mmap(start, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), off_t(offset)) ==
      MAP_FAILED) {
    ::munmap(start, size);
    throw std::bad_alloc();
  }
  return start;
}

}  // namespace

FileDescriptor make_memory_file(const char* name, std::size_t size) {
  FileDescriptor file(::memfd_create(name, MFD_CLOEXEC));
  return file && ::ftruncate(file.get(), off_t(size)) == 0 ? std::move(file) : FileDescriptor();
}

std::size_t size_of_file(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

SharedPages::SharedPages(const FileDescriptor& file, std::size_t offset, std::size_t size)
    : data_(map_aligned(file, offset, size)), size_(size) {}

SharedPages::~SharedPages() { ::munmap(data_, size_); }

bool SharedPages::give_back() const { return ::madvise(data_, size_, MADV_REMOVE) == 0; }

// By default Linux gives a shared file none, whatever it is advised. But it collapses a range on request, if
// that holds a page. One huge page is not worth the wait.
void SharedPages::prefer_huge_pages() const {
  if (size_ <= kHugePage) return;
  for (std::size_t at = 0; at < size_; at += kHugePage) ::madvise(data_ + at, 1, MADV_POPULATE_WRITE);
  ::madvise(data_, size_, kCollapse);
}

}  // namespace plantain
