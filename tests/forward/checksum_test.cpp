#include "core/forward/checksum.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

TEST(Checksum, VectorsGiveThePlainSumAtEverySizeAndAlignment) {
  std::mt19937 random(1);
  Bytes noise(400);
  for (std::uint8_t& byte : noise) byte = random();
  for (std::size_t size = 0; size < 300; ++size) {
    const ByteView bytes = ByteView(noise).subspan(size % 33, size);
    Bytes copy(size);
    ASSERT_EQ(add_many_words(bytes), add_few_words(bytes));
    ASSERT_EQ(copy_and_add_words(bytes, copy.data()), add_few_words(bytes));
    ASSERT_TRUE(std::ranges::equal(copy, bytes));
  }
  const Bytes carries(65'535, 0xff);
  EXPECT_EQ(add_many_words(carries), add_few_words(carries));
}

}  // namespace
}  // namespace plantain
