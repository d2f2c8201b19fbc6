#include "common/base/pages.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace plantain {
namespace {

// A page that was given back reads as zeros.
TEST(ReleasePages, TakesTheWholePagesOfABufferAndNothingBesideIt) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  for (const std::size_t size : {std::size_t{0}, page - 1, 2 * page - 1, 4 * page + 100}) {
    for (std::size_t start = 0; start <= page; start += page / 8) {
      Bytes memory(6 * page, 1);
      const MutableByteView scratch = MutableByteView(memory).subspan(start, size);
      release_pages(scratch);
      const std::size_t released = std::count(scratch.begin(), scratch.end(), 0);
      EXPECT_EQ(std::count(memory.begin(), memory.end(), 0), released);
      EXPECT_LT(size - released, 2 * page - 1);
    }
  }
}

TEST(ScratchBuffer, IsUsableAfterItsPagesHaveBeenGivenBack) {
  for (const std::size_t size : {100, 65'507}) {
    ScratchBuffer scratch(size);
    ASSERT_EQ(scratch.size(), size);
    for (const std::uint8_t value : {1, 2}) {
      std::fill_n(scratch.data(), size, value);
      EXPECT_EQ(std::count(scratch.data(), scratch.data() + size, value), size);
      scratch.release();
    }
  }
}

}  // namespace
}  // namespace plantain
