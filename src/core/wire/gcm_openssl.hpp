// AES-128-GCM from OpenSSL, for every processor.
#pragma once

#include <openssl/evp.h>
#include <openssl/modes.h>

#include <stdexcept>

#include "core/wire/authenticator.hpp"

namespace plantain {

// OpenSSL's GCM, called directly: by way of EVP a tag takes 110 to 160 ns longer.
class OpenSslGcm {
 public:
  explicit OpenSslGcm(const SessionKey& key) : key_(key) {
    require(cipher_ && EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr));
    mode_.reset(CRYPTO_gcm128_new(cipher_.get(), encrypt_block));
    require(mode_ != nullptr);
  }
  ~OpenSslGcm() { OPENSSL_cleanse(key_.data(), key_.size()); }
  OpenSslGcm(const OpenSslGcm&) = delete;
  OpenSslGcm& operator=(const OpenSslGcm&) = delete;

  // GMAC is GCM with everything as associated data.
  void compute(const GcmNonce& nonce, ByteView message, std::uint8_t* tag) {
    CRYPTO_gcm128_setiv(mode_.get(), nonce.data(), nonce.size());
    require(CRYPTO_gcm128_aad(mode_.get(), message.data(), message.size()) == 0);
    CRYPTO_gcm128_tag(mode_.get(), tag, 16);
  }

  void encrypt(const GcmNonce& nonce, ByteView header, ByteView text, std::uint8_t* out, std::uint8_t* tag) {
    EVP_CIPHER_CTX* const context = transform(true, nonce, header, text, out);
    int size = 0;
    require(EVP_CipherFinal_ex(context, out, &size) > 0 &&
            EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag) > 0);
  }

  bool decrypt(const GcmNonce& nonce, ByteView header, ByteView text, std::uint8_t* out,
               const std::uint8_t* tag) {
    EVP_CIPHER_CTX* const context = transform(false, nonce, header, text, out);
    require(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, const_cast<std::uint8_t*>(tag)) > 0);
    int size = 0;
    return EVP_CipherFinal_ex(context, out, &size) > 0;
  }

  // Its threads share nothing that they write.
  static void use_library_copy(unsigned /*number*/) {}

 private:
  static void require(bool succeeded) {
    if (!succeeded) throw std::runtime_error("OpenSSL could not compute AES-128-GCM");
  }

  // By way of EVP, since the direct calls would encrypt one block at a time.
  EVP_CIPHER_CTX* transform(bool encrypts, const GcmNonce& nonce, ByteView header, ByteView text,
                            std::uint8_t* out) {
    if (!whole_) {
      whole_.reset(EVP_CIPHER_CTX_new());
      require(whole_ && EVP_EncryptInit_ex(whole_.get(), EVP_aes_128_gcm(), nullptr, key_.data(), nullptr));
    }
    int size = 0;
    require(EVP_CipherInit_ex(whole_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypts ? 1 : 0) &&
            EVP_CipherUpdate(whole_.get(), nullptr, &size, header.data(), static_cast<int>(header.size())) &&
            EVP_CipherUpdate(whole_.get(), out, &size, text.data(), static_cast<int>(text.size())));
    return whole_.get();
  }

  // The caller is C, and cannot be told of a failure.
  static void encrypt_block(const std::uint8_t* in, std::uint8_t* out, const void* cipher) {
    if (EVP_Cipher(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher)), out, in, 16) <= 0) std::abort();
  }

  using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

  SessionKey key_;
  Context cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  Context whole_{nullptr, EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> mode_{nullptr, CRYPTO_gcm128_release};
};

}  // namespace plantain
