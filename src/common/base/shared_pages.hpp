#pragma once

#include <cstdint>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// A file in memory, all zeros, of which only the pages that are used take any. None if the host refuses.
FileDescriptor make_memory_file(const char* name, std::size_t size);
std::size_t size_of_file(const FileDescriptor& file);

// Part of such a file, which outlives this process while another has the file open.
class SharedPages {
 public:
  SharedPages(const FileDescriptor& file, std::size_t offset, std::size_t size);
  SharedPages(const SharedPages&) = delete;
  SharedPages& operator=(const SharedPages&) = delete;
  ~SharedPages();

  std::uint8_t* data() const { return data_; }
  // As those of ScratchBuffer. Huge pages must be asked for again after give_back().
  bool give_back() const;
  void prefer_huge_pages() const;

 private:
  std::uint8_t* data_;
  std::size_t size_;
};

}  // namespace plantain
