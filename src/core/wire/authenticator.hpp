#pragma once

#include <array>
#include <memory>

#include "common/base/bytes.hpp"

namespace plantain {

// Derived for one direction of one session, so it never outlives the counters that make its nonces.
using SessionKey = std::array<std::uint8_t, 16>;

using GcmNonce = std::array<std::uint8_t, 12>;

// Both halves are always compared, so timing tells a forger nothing.
inline bool are_same_tags(const std::uint8_t* a, const std::uint8_t* b) {
  return ((load<std::uint64_t>(a) ^ load<std::uint64_t>(b)) |
          (load<std::uint64_t>(a + 8) ^ load<std::uint64_t>(b + 8))) == 0;
}

// A repair has the counter and the body of its first transmission.
enum class Transmission : std::uint8_t { kFirst, kRepair };

// AES-128-GMAC over a datagram's header and body, or AES-128-GCM, which also hides the body. A key serves
// only one of them. The nonce is the header's kind, the transmission, two zero bytes and the header's
// counter. An instance belongs to one thread.
class Authenticator {
 public:
  explicit Authenticator(const SessionKey& key);
  Authenticator(Authenticator&&) noexcept;
  Authenticator& operator=(Authenticator&&) noexcept;
  ~Authenticator();

  // Both take a whole datagram, whose last kTagSize bytes are the tag.
  void sign(MutableByteView datagram, Transmission transmission = Transmission::kFirst);
  bool verify(ByteView datagram, Transmission transmission = Transmission::kFirst);

  // Writes the body and the tag to their places in `out`, which has the header already, and may be the
  // datagram itself. The transmission is in the header's counter.
  void encrypt(ByteView datagram, std::uint8_t* out);
  // Writes the body to its place in `out`. Unless it returns true, that is nobody's word.
  bool decrypt(ByteView datagram, std::uint8_t* out);

  // Lets threads that each give another number compute tags without slowing each other. It holds for the
  // instances that the calling thread makes from now on.
  static void use_library_copy(unsigned number);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace plantain
