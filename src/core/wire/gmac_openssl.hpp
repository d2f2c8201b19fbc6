// AES-128-GMAC from OpenSSL, for every processor.
#pragma once

#include <openssl/evp.h>
#include <openssl/modes.h>

#include <stdexcept>

#include "core/wire/authenticator.hpp"

namespace plantain {

// OpenSSL's GCM, called directly: by way of EVP a tag takes 110 to 160 ns longer.
class OpenSslGmac {
 public:
  explicit OpenSslGmac(const SessionKey& key) {
    require(cipher_ && EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr));
    mode_.reset(CRYPTO_gcm128_new(cipher_.get(), encrypt_block));
    require(mode_ != nullptr);
  }

  // GMAC is GCM with everything as associated data.
  void compute(const std::array<std::uint8_t, 12>& nonce, ByteView message, std::uint8_t* tag) {
    CRYPTO_gcm128_setiv(mode_.get(), nonce.data(), nonce.size());
    require(CRYPTO_gcm128_aad(mode_.get(), message.data(), message.size()) == 0);
    CRYPTO_gcm128_tag(mode_.get(), tag, 16);
  }

  // Its threads share nothing that they write.
  static void use_library_copy(unsigned /*number*/) {}

 private:
  static void require(bool succeeded) {
    if (!succeeded) throw std::runtime_error("OpenSSL could not compute AES-128-GMAC");
  }

  // The caller is C, and cannot be told of a failure.
  static void encrypt_block(const std::uint8_t* in, std::uint8_t* out, const void* cipher) {
    if (EVP_Cipher(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher)), out, in, 16) <= 0) std::abort();
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> mode_{nullptr, CRYPTO_gcm128_release};
};

}  // namespace plantain
