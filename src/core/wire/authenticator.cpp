#include "core/wire/authenticator.hpp"

#include "core/wire/datagram.hpp"
#ifdef PLANTAIN_GCM_IPSEC_MB
#include "core/wire/gcm_ipsec_mb.hpp"
using Gcm = plantain::IpsecMbGcm;
#else
#include "core/wire/gcm_openssl.hpp"
using Gcm = plantain::OpenSslGcm;
#endif

namespace plantain {
namespace {

GcmNonce nonce_of(const std::uint8_t* header, Transmission transmission = Transmission::kFirst) {
  GcmNonce nonce{header[offsetof(DatagramHeader, kind)], raw(transmission)};
  std::memcpy(&nonce[4], header + offsetof(DatagramHeader, counter), sizeof(DatagramHeader::counter));
  return nonce;
}

}  // namespace

struct Authenticator::State {
  explicit State(const SessionKey& key) : gcm(key) {}

  void compute_tag(ByteView datagram, Transmission transmission, std::uint8_t* tag) {
    gcm.compute(nonce_of(datagram.data(), transmission), datagram.first(datagram.size() - kTagSize), tag);
  }

  Gcm gcm;
};

Authenticator::Authenticator(const SessionKey& key) : state_(std::make_unique<State>(key)) {}
Authenticator::Authenticator(Authenticator&&) noexcept = default;
Authenticator& Authenticator::operator=(Authenticator&&) noexcept = default;
Authenticator::~Authenticator() = default;

void Authenticator::use_library_copy(unsigned number) { Gcm::use_library_copy(number); }

void Authenticator::sign(MutableByteView datagram, Transmission transmission) {
  state_->compute_tag(datagram, transmission, datagram.last(kTagSize).data());
}

bool Authenticator::verify(ByteView datagram, Transmission transmission) {
  if (datagram.size() < kHeaderSize + kTagSize) return false;
  std::array<std::uint8_t, kTagSize> expected;
  state_->compute_tag(datagram, transmission, expected.data());
  return are_same_tags(expected.data(), datagram.last(kTagSize).data());
}

void Authenticator::encrypt(ByteView datagram, std::uint8_t* out) {
  state_->gcm.encrypt(nonce_of(out), {out, kHeaderSize}, body_of(datagram), out + kHeaderSize,
                      out + datagram.size() - kTagSize);
}

bool Authenticator::decrypt(ByteView datagram, std::uint8_t* out) {
  return datagram.size() >= kHeaderSize + kTagSize &&
         state_->gcm.decrypt(nonce_of(datagram.data()), datagram.first(kHeaderSize), body_of(datagram),
                             out + kHeaderSize, datagram.last(kTagSize).data());
}

}  // namespace plantain
