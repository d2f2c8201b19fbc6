#include "core/wire/noise.hpp"

#include <sodium.h>

#include <string_view>

namespace plantain::noise {
namespace {

constexpr std::string_view kProtocolName = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
static_assert(kProtocolName.size() > kKeySize, "a shorter name is padded, not hashed");
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;
constexpr std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> kFirstNonce{};

Secret hmac(const Secret& key, ByteView data, ByteView more = {}) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  for (const ByteView part : {data, more}) crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  Secret result;
  crypto_auth_hmacsha256_final(&state, result.data());
  return result;
}

// Section 4.3. The chaining key may be among the outputs.
void hkdf(const Secret& chaining_key, ByteView input_key_material, std::initializer_list<Secret*> outputs) {
  const Secret temp_key = hmac(chaining_key, input_key_material);
  ByteView last;
  std::uint8_t number = 0;
  for (Secret* output : outputs) {
    *output = hmac(temp_key, last, bytes_of(++number));
    last = *output;
  }
}

Bytes public_key_of(const Secret& private_key) {
  Bytes public_key(kKeySize);
  crypto_scalarmult_curve25519_base(public_key.data(), private_key.data());
  return public_key;
}

}  // namespace

Secret::~Secret() { sodium_memzero(data(), size()); }

SymmetricState::SymmetricState(ByteView prologue, const Secret& psk) {
  crypto_hash_sha256(h_.data(), reinterpret_cast<const std::uint8_t*>(kProtocolName.data()),
                     kProtocolName.size());
  ck_ = h_;
  mix_hash(prologue);
  Secret temp_h;
  hkdf(ck_, psk, {&ck_, &temp_h, &k_});
  mix_hash(temp_h);
}

void SymmetricState::mix_hash(ByteView data) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  for (const ByteView part : {ByteView(h_), data})
    crypto_hash_sha256_update(&state, part.data(), part.size());
  crypto_hash_sha256_final(&state, h_.data());
}

void SymmetricState::mix_key(ByteView input_key_material) { hkdf(ck_, input_key_material, {&ck_, &k_}); }

// Section 9.2: with a pre-shared key, the token `e` goes into the key too.
void SymmetricState::mix_ephemeral(ByteView public_key) {
  mix_hash(public_key);
  mix_key(public_key);
}

bool SymmetricState::mix_dh(const Secret& private_key, ByteView public_key) {
  Secret shared;
  if (crypto_scalarmult_curve25519(shared.data(), private_key.data(), public_key.data()) != 0) return false;
  mix_key(shared);
  return true;
}

void SymmetricState::encrypt_and_hash(ByteView plaintext, Bytes& message) {
  Bytes ciphertext(plaintext.size() + kTagBytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(ciphertext.data(), nullptr, plaintext.data(), plaintext.size(),
                                            h_.data(), h_.size(), nullptr, kFirstNonce.data(), k_.data());
  mix_hash(ciphertext);
  append_bytes(message, ciphertext);
}

std::optional<Bytes> SymmetricState::decrypt_and_hash(ByteView ciphertext) {
  Bytes plaintext(ciphertext.size());
  if (crypto_aead_chacha20poly1305_ietf_decrypt(plaintext.data(), nullptr, nullptr, ciphertext.data(),
                                                ciphertext.size(), h_.data(), h_.size(), kFirstNonce.data(),
                                                k_.data()) != 0)
    return std::nullopt;
  mix_hash(ciphertext);
  plaintext.resize(ciphertext.size() - kTagBytes);
  return plaintext;
}

Outcome SymmetricState::split(Bytes payload) const {
  Outcome outcome{.handshake_hash = h_, .payload = std::move(payload)};
  hkdf(ck_, {}, {&outcome.from_initiator, &outcome.from_responder});
  return outcome;
}

Initiator::Initiator(ByteView prologue, const Secret& psk, const Secret& ephemeral, ByteView payload)
    : state_(prologue, psk), ephemeral_(ephemeral), message_(public_key_of(ephemeral)) {
  state_.mix_ephemeral(message_);
  state_.encrypt_and_hash(payload, message_);
}

std::optional<Outcome> Initiator::finish(ByteView reply) {
  if (reply.size() < kMessageOverhead) return std::nullopt;
  const ByteView remote_ephemeral = reply.first(kKeySize);
  state_.mix_ephemeral(remote_ephemeral);
  if (!state_.mix_dh(ephemeral_, remote_ephemeral)) return std::nullopt;
  std::optional<Bytes> payload = state_.decrypt_and_hash(reply.subspan(kKeySize));
  if (!payload) return std::nullopt;
  return state_.split(std::move(*payload));
}

std::optional<Response> respond(ByteView prologue, const Secret& psk, const Secret& ephemeral,
                                ByteView message, ByteView payload) {
  if (message.size() < kMessageOverhead) return std::nullopt;
  SymmetricState state(prologue, psk);
  const ByteView remote_ephemeral = message.first(kKeySize);
  state.mix_ephemeral(remote_ephemeral);
  std::optional<Bytes> received = state.decrypt_and_hash(message.subspan(kKeySize));
  if (!received) return std::nullopt;

  Bytes reply = public_key_of(ephemeral);
  state.mix_ephemeral(reply);
  if (!state.mix_dh(ephemeral, remote_ephemeral)) return std::nullopt;
  state.encrypt_and_hash(payload, reply);
  return Response{std::move(reply), state.split(std::move(*received))};
}

}  // namespace plantain::noise
