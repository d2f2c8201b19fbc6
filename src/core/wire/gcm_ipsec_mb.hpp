// AES-128-GCM from intel-ipsec-mb, for x86-64. A CPU that it cannot serve gets OpenSSL's, which is slower,
// and so does a host with another release of the library than this was built with.
#pragma once

#include <dlfcn.h>
#include <intel-ipsec-mb.h>

#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "core/wire/gcm_openssl.hpp"

namespace plantain {

class IpsecMbGcm {
 public:
  explicit IpsecMbGcm(const SessionKey& key) {
    routines_.exist() ? routines_.expand_key(key.data(), key_) : void(portable_.emplace(key));
  }
  ~IpsecMbGcm() { ::explicit_bzero(key_, sizeof *key_); }
  IpsecMbGcm(const IpsecMbGcm&) = delete;
  IpsecMbGcm& operator=(const IpsecMbGcm&) = delete;

  // GMAC is GCM with everything as associated data, and that one call is quicker than the three for GMAC.
  void compute(const GcmNonce& nonce, ByteView message, std::uint8_t* tag) {
    if (portable_) [[unlikely]]
      return portable_->compute(nonce, message, tag);
    gcm_context_data context;
    routines_.encrypt(key_, &context, nullptr, nullptr, 0, nonce.data(), message.data(), message.size(), tag,
                      16);
  }

  void encrypt(const GcmNonce& nonce, ByteView header, ByteView text, std::uint8_t* out, std::uint8_t* tag) {
    if (portable_) [[unlikely]]
      return portable_->encrypt(nonce, header, text, out, tag);
    gcm_context_data context;
    routines_.encrypt(key_, &context, out, text.data(), text.size(), nonce.data(), header.data(),
                      header.size(), tag, 16);
  }

  bool decrypt(const GcmNonce& nonce, ByteView header, ByteView text, std::uint8_t* out,
               const std::uint8_t* tag) {
    if (portable_) [[unlikely]]
      return portable_->decrypt(nonce, header, text, out, tag);
    gcm_context_data context;
    std::array<std::uint8_t, 16> expected;
    routines_.decrypt(key_, &context, out, text.data(), text.size(), nonce.data(), header.data(),
                      header.size(), expected.data(), expected.size());
    return are_same_tags(expected.data(), tag);
  }

  static void use_library_copy(unsigned number) {
    static std::mutex mutex;
    static std::map<unsigned, Routines> copies;
    const std::scoped_lock lock(mutex);
    if (!copies.contains(number)) copies[number] = load_copy();
    of_this_thread() = copies[number];
  }

 private:
  struct Routines {
    aes_gcm_pre_t expand_key = nullptr;
    aes_gcm_enc_dec_t encrypt = nullptr;
    aes_gcm_enc_dec_t decrypt = nullptr;

    bool exist() const { return expand_key != nullptr && encrypt != nullptr && decrypt != nullptr; }
  };

  // The library's manager is some 200 KB of job queues. Only its choice of routines for this CPU is kept.
  static Routines choose_routines() {
    // Its releases share one soname, but not the layout of the manager or the size of a key. 1.4's is larger.
    constexpr unsigned kPatchBits = 8;
    if (imb_get_version() >> kPatchBits != IMB_VERSION_NUM >> kPatchBits) return {};
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
        !__builtin_cpu_supports("sse4.2"))
      return {};
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    if (!manager) throw std::bad_alloc();
    init_mb_mgr_auto(manager.get(), nullptr);
    if (imb_get_errno(manager.get()) != 0) return {};
    return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
  }

  static const Routines& shared() {
    static const Routines chosen = choose_routines();
    return chosen;
  }

  static Routines& of_this_thread() {
    thread_local Routines routines = shared();
    return routines;
  }

  // Before 1.4 the library clears one global error code in every call, and cores fight over its cache line.
  // A copy in a namespace of its own has its own. It stays loaded. If there is none, the shared one serves.
  static Routines load_copy() {
#ifndef PLANTAIN_STATIC
    if (!shared().exist()) return {};
    Dl_info expand_key{};
    Dl_info encrypt{};
    Dl_info decrypt{};
    ::dladdr(reinterpret_cast<void*>(shared().expand_key), &expand_key);
    ::dladdr(reinterpret_cast<void*>(shared().encrypt), &encrypt);
    ::dladdr(reinterpret_cast<void*>(shared().decrypt), &decrypt);
    if (imb_get_version() >= IMB_VERSION(1, 4, 0) || !expand_key.dli_sname || !encrypt.dli_sname ||
        !decrypt.dli_sname)
      return shared();
    if (void* library = ::dlmopen(LM_ID_NEWLM, encrypt.dli_fname, RTLD_NOW)) {
      const Routines copy{reinterpret_cast<aes_gcm_pre_t>(::dlsym(library, expand_key.dli_sname)),
                          reinterpret_cast<aes_gcm_enc_dec_t>(::dlsym(library, encrypt.dli_sname)),
                          reinterpret_cast<aes_gcm_enc_dec_t>(::dlsym(library, decrypt.dli_sname))};
      if (copy.exist()) return copy;
    }
#endif
    return shared();
  }

  gcm_key_data* place_key() {
    void* start = room_.data();
    std::size_t size = room_.size();
    return new (std::align(kKeyAlignment, sizeof(gcm_key_data), start, size)) gcm_key_data;
  }

  // Aligned by hand. glibc never fits an aligned block into the hole that one left, so each new session would
  // lie further out in the heap.
  static constexpr std::size_t kKeyAlignment = 64;
  std::array<std::byte, sizeof(gcm_key_data) + kKeyAlignment> room_;
  gcm_key_data* key_ = place_key();
  Routines routines_ = of_this_thread();
  std::optional<OpenSslGcm> portable_;
};

}  // namespace plantain
