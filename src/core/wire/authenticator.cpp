#include "core/wire/authenticator.hpp"

#include "core/wire/datagram.hpp"
#ifdef PLANTAIN_GMAC_IPSEC_MB
#include "core/wire/gmac_ipsec_mb.hpp"
using Gmac = plantain::IpsecMbGmac;
#else
#include "core/wire/gmac_openssl.hpp"
using Gmac = plantain::OpenSslGmac;
#endif

namespace plantain {

struct Authenticator::State {
  explicit State(const SessionKey& key) : gmac(key) {}

  void compute_tag(ByteView datagram, Transmission transmission, std::uint8_t* tag) {
    std::array<std::uint8_t, 12> nonce{datagram[offsetof(DatagramHeader, kind)], raw(transmission)};
    std::memcpy(&nonce[4], &datagram[offsetof(DatagramHeader, counter)], sizeof(DatagramHeader::counter));
    gmac.compute(nonce, datagram.first(datagram.size() - kTagSize), tag);
  }

  Gmac gmac;
};

Authenticator::Authenticator(const SessionKey& key) : state_(std::make_unique<State>(key)) {}
Authenticator::Authenticator(Authenticator&&) noexcept = default;
Authenticator& Authenticator::operator=(Authenticator&&) noexcept = default;
Authenticator::~Authenticator() = default;

void Authenticator::use_library_copy(unsigned number) { Gmac::use_library_copy(number); }

void Authenticator::sign(MutableByteView datagram, Transmission transmission) {
  state_->compute_tag(datagram, transmission, datagram.last(kTagSize).data());
}

bool Authenticator::verify(ByteView datagram, Transmission transmission) {
  if (datagram.size() < kHeaderSize + kTagSize) return false;
  std::array<std::uint8_t, kTagSize> expected;
  state_->compute_tag(datagram, transmission, expected.data());
  // Both halves are always compared, so timing tells a forger nothing.
  const std::uint8_t* given = datagram.last(kTagSize).data();
  return ((load<std::uint64_t>(given) ^ load<std::uint64_t>(&expected[0])) |
          (load<std::uint64_t>(given + 8) ^ load<std::uint64_t>(&expected[8]))) == 0;
}

}  // namespace plantain
