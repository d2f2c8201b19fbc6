// Holds copies of bursts for a few milliseconds. Each goes in the lowest gap that fits, so the memory used
// follows the bytes held, at any load. A heap would give its end back, and fault it in again, with each
// swing.
#pragma once

#include <vector>

#include "common/base/pages.hpp"

namespace plantain {

class BurstStore {
 public:
  static constexpr std::size_t kMostBytes = 16 << 20;
  // Keeps the search for a gap short.
  static constexpr std::size_t kMostBursts = 1024;

  // Empty if there is no room. `bytes` is not empty.
  ByteView keep(ByteView bytes);
  void drop(ByteView kept);
  // Gives back the pages beyond the last burst.
  void release_scratch();

 private:
  struct Extent {
    std::uint32_t begin;
    std::uint32_t end;
  };

  ScratchBuffer memory_{kMostBytes};
  std::vector<Extent> kept_;  // In order.
};

}  // namespace plantain
