#include "core/wire/authenticator.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "core/wire/datagram.hpp"
#include "core/wire/gcm_openssl.hpp"

namespace plantain {
namespace {

TEST(Authenticator, GivesOpenSslsTagAtEverySize) {
  const SessionKey key{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
  Authenticator authenticator(key);
  OpenSslGcm reference(key);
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

TEST(Authenticator, EncryptsAsOpenSslDoesAndRefusesAnyChange) {
  const SessionKey key{1, 2, 3};
  Authenticator authenticator(key);
  OpenSslGcm reference(key);
  const GcmNonce nonce{64, 0, 0, 0, 1, 2, 0, 0, 0, 0, 0, 0x80};
  for (std::size_t size = 0; size < 2000; ++size) {
    Bytes plain(kHeaderSize + size + kTagSize, size % 251);
    store(plain.data(), DatagramHeader{.kind = DatagramKind::kData, .counter = kEncryptedFlag | 0x0201});
    const ByteView header = ByteView(plain).first(kHeaderSize);
    Bytes sealed = plain;
    Bytes expected = plain;
    authenticator.encrypt(sealed, sealed.data());
    reference.encrypt(nonce, header, body_of(plain), &expected[kHeaderSize], &expected[kHeaderSize + size]);
    ASSERT_TRUE(sealed == expected) << size;
    for (const bool is_genuine : {true, false}) {
      Bytes ours(plain.size());
      Bytes theirs(plain.size());
      ASSERT_EQ(authenticator.decrypt(sealed, ours.data()), is_genuine) << size;
      ASSERT_EQ(reference.decrypt(nonce, ByteView(sealed).first(kHeaderSize), body_of(sealed),
                                  &theirs[kHeaderSize], &sealed[kHeaderSize + size]),
                is_genuine)
          << size;
      ASSERT_TRUE(!is_genuine || (ours == theirs && std::ranges::equal(body_of(ours), body_of(plain))));
      sealed[size * 7 % sealed.size()] ^= 1;
    }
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
      Authenticator(key).encrypt(datagram, datagram.data());
      EXPECT_TRUE(Authenticator(key).decrypt(datagram, datagram.data())) << number;
    }).join();
  }
}

}  // namespace
}  // namespace plantain
