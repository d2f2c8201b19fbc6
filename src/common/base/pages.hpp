#pragma once

#include <cstdint>
#include <memory>

namespace plantain {

// A large buffer that is seldom full. It starts as zeros, and only the pages that have been written take
// memory.
class ScratchBuffer {
 public:
  explicit ScratchBuffer(std::size_t size);

  std::uint8_t* data() const { return bytes_.get(); }
  std::size_t size() const { return bytes_.get_deleter().size; }
  // Makes it zeros that take no memory, while other threads may still read it. False if it stays as it is, as
  // a small one does.
  bool give_back() const;
  // For one that is used all over, at random.
  void prefer_huge_pages() const;

 private:
  struct Free {
    std::size_t size;
    void operator()(std::uint8_t* bytes) const;
  };

  std::unique_ptr<std::uint8_t, Free> bytes_;
};

// Whether the process's limits would let it take so much more, and still leave some for everything else.
bool has_memory_to_spare(std::size_t size);

}  // namespace plantain
