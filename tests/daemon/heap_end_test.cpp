#include <gtest/gtest.h>

#include <memory>
#include <thread>

#include "daemon/shell/memory.hpp"

namespace plantain {
namespace {

bool is_resident(std::uintptr_t address) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  unsigned char state = 0;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the block has been freed, so only its address is left.
  return ::mincore(reinterpret_cast<void*>(address - address % page), 1, &state) == 0 && (state & 1) != 0;
}

TEST(HeapEnd, IsGivenBackEvenIfTheHeapHasALargeHole) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "sanitizers have their own heap";
#endif
  limit_memory_hoarding();
  std::thread([] {
    constexpr std::size_t kEndBytes = kLongestFreeHeapEnd - (32 << 10);
    auto hole = std::make_unique<Bytes>(512 << 10);
    const Bytes fence(64 << 10);
    auto end = std::make_unique<Bytes>(kEndBytes, 1);
    const auto in_end = reinterpret_cast<std::uintptr_t>(end->data()) + kEndBytes / 2;
    end.reset();
    hole.reset();
    ASSERT_TRUE(is_resident(in_end));
    release_heap_end();
    EXPECT_FALSE(is_resident(in_end));
  }).join();
}

}  // namespace
}  // namespace plantain
