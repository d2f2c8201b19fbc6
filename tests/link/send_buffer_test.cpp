#include "core/link/arq/send_buffer.hpp"

#include <gtest/gtest.h>

#include "support/resident_bytes.hpp"

namespace plantain {
namespace {

TEST(SendBuffer, ALongQueuesPagesGoBackToTheKernel) {
#ifdef PLANTAIN_SANITIZED
  GTEST_SKIP() << "a sanitizer keeps what is freed";
#endif
  constexpr std::size_t kDatagrams = 100'000;
  constexpr std::size_t kSize = 400;
  SendBuffer buffer(65'507);
  std::vector<Bytes> allocated_meanwhile;
  const std::size_t before = resident_bytes();
  for (std::size_t count = 0; count < kDatagrams; ++count) {
    KeptDatagram& datagram = buffer.add(kSize, {});
    datagram.size = kSize;
    std::ranges::fill(datagram.view(), 1);
    if (count % 10'000 == 9'999) allocated_meanwhile.emplace_back(4096);
  }
  EXPECT_GT(resident_bytes(), before + kDatagrams * kSize);
  buffer.drop_before(buffer.end());
  buffer.trim();
  buffer.trim();
  EXPECT_LT(buffer.bytes(), 1024);
  EXPECT_LT(resident_bytes(), before + (1 << 20));
}

}  // namespace
}  // namespace plantain
