#include "core/wire/authenticator.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "core/wire/datagram.hpp"
#include "core/wire/gmac_openssl.hpp"

namespace plantain {
namespace {

TEST(Authenticator, GivesOpenSslsTagAtEverySize) {
  const SessionKey key{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
  Authenticator authenticator(key);
  OpenSslGmac reference(key);
  for (std::size_t body = 0; body < 2000; ++body) {
    Bytes datagram(kHeaderSize + body + kTagSize, body % 251);
    store(datagram.data(), DatagramHeader{.kind = DatagramKind::kData, .counter = 0x0807060504030201});
    authenticator.sign(datagram);
    std::array<std::uint8_t, kTagSize> tag;
    reference.compute({64, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8}, ByteView(datagram).first(kHeaderSize + body),
                      tag.data());
    ASSERT_TRUE(std::equal(tag.begin(), tag.end(), datagram.end() - kTagSize)) << body;
    ASSERT_TRUE(authenticator.verify(datagram));
  }
}

// More threads than glibc has namespaces, so the last ones must do without a copy.
TEST(Authenticator, GivesTheSameTagWithOrWithoutACopyOfTheLibrary) {
  const SessionKey key{7};
  Bytes expected(1472, 3);
  Authenticator(key).sign(expected);
  for (unsigned number = 1; number <= 20; ++number) {
    std::thread([&] {
      Authenticator::use_library_copy(number);
      Bytes datagram(expected.size(), 3);
      Authenticator(key).sign(datagram);
      EXPECT_TRUE(datagram == expected) << number;
    }).join();
  }
}

}  // namespace
}  // namespace plantain
