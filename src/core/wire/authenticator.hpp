#pragma once

#include <array>
#include <memory>

#include "common/base/bytes.hpp"

namespace plantain {

// Derived for one direction of one session, so it never outlives the counters that make its nonces.
using SessionKey = std::array<std::uint8_t, 16>;

// A repair has the header and body of its first transmission. Only the tag tells them apart.
enum class Transmission : std::uint8_t { kFirst, kRepair };

// AES-128-GMAC over a datagram's header and body. The 12-byte nonce is the header's kind, the transmission,
// two zero bytes and the header's counter. An instance belongs to one thread.
class Authenticator {
 public:
  explicit Authenticator(const SessionKey& key);
  Authenticator(Authenticator&&) noexcept;
  Authenticator& operator=(Authenticator&&) noexcept;
  ~Authenticator();

  // Both take a whole datagram, whose last kTagSize bytes are the tag.
  void sign(MutableByteView datagram, Transmission transmission = Transmission::kFirst);
  bool verify(ByteView datagram, Transmission transmission = Transmission::kFirst);

  // Lets threads that each give another number compute tags without slowing each other. It holds for the
  // instances that the calling thread makes from now on.
  static void use_library_copy(unsigned number);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace plantain
