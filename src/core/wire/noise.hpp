// The handshake Noise_NNpsk0_25519_ChaChaPoly_SHA256, by revision 34 of the Noise Protocol Framework, whose
// names it keeps:
//
//   -> psk, e
//   <- e, ee
//
// The primitives are libsodium's. It draws no random numbers, and wipes its secrets when it goes.
#pragma once

#include <array>
#include <optional>

#include "common/base/bytes.hpp"

namespace plantain::noise {

inline constexpr std::size_t kKeySize = 32;  // Also DHLEN and HASHLEN.
inline constexpr std::size_t kMessageOverhead = kKeySize + 16;

struct Secret : std::array<std::uint8_t, kKeySize> {
  Secret() : array{} {}
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret();
};

// The result of Split(), and what the last message carried.
struct Outcome {
  Secret from_initiator;
  Secret from_responder;
  Secret handshake_hash;
  Bytes payload;  // The other party's.
};

class SymmetricState {
 public:
  // Up to and including the token `psk`.
  SymmetricState(ByteView prologue, const Secret& psk);

  void mix_ephemeral(ByteView public_key);
  // False for a public key of low order, which would make the result known to all.
  bool mix_dh(const Secret& private_key, ByteView public_key);
  void encrypt_and_hash(ByteView plaintext, Bytes& message);
  std::optional<Bytes> decrypt_and_hash(ByteView ciphertext);
  Outcome split(Bytes payload) const;

 private:
  void mix_hash(ByteView data);
  void mix_key(ByteView input_key_material);

  Secret ck_;
  Secret h_;
  Secret k_;  // This pattern uses each once, so n is always 0.
};

// An ephemeral key is 32 random bytes, and serves one handshake.
class Initiator {
 public:
  Initiator(ByteView prologue, const Secret& psk, const Secret& ephemeral, ByteView payload = {});

  const Bytes& message() const { return message_; }
  // After this, whatever it returns, the initiator must be dropped.
  std::optional<Outcome> finish(ByteView reply);

 private:
  SymmetricState state_;
  Secret ephemeral_;
  Bytes message_;
};

struct Response {
  Bytes message;
  Outcome outcome;
};
std::optional<Response> respond(ByteView prologue, const Secret& psk, const Secret& ephemeral,
                                ByteView message, ByteView payload = {});

}  // namespace plantain::noise
