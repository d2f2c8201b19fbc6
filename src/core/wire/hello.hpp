// The handshake's datagrams, and the session keys that follow from them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/wire/authenticator.hpp"
#include "core/wire/capabilities.hpp"

namespace plantain {

struct SharedKey {
  KeyId id{};
  std::array<std::uint8_t, 32> secret{};

  bool operator==(const SharedKey&) const = default;
};

// Null if there is none.
const SharedKey* find_key(std::span<const SharedKey> keys, KeyId id);

enum class HelloStage : std::uint8_t { kOffer = 1, kAnswer = 2, kConfirm = 3 };

// One end of one session. The nonce is random and serves a single session.
struct SessionEnd {
  RouterId router{};
  PortNumber port{};
  std::uint64_t nonce = 0;
  std::uint64_t capabilities = kCapabilities;
  bool demands_encryption = false;
  bool wants_locators = false;
  std::uint8_t workers = 0;  // 0 if it agrees on no lanes.
};

// What a session may use.
constexpr std::uint64_t shared_capabilities(const SessionEnd& a, const SessionEnd& b) {
  return a.capabilities & b.capabilities;
}

using PublicKey = std::array<std::uint8_t, 32>;

struct Hello {
  HelloStage stage{};
  SessionEnd sender;
  PortNumber to_port{};
  std::uint64_t echoed_nonce = 0;  // Zero in an offer.
  std::uint16_t mtu = 0;
  std::uint32_t stamp = 0;  // The sender's milliseconds. Their echo gives it the round trip.
  std::uint32_t echoed_stamp = 0;
  // The sender's, or 0. By it, routers that lack the link's key know a hello of their own network.
  std::uint64_t database_digest = 0;
  std::optional<PublicKey> public_key;  // For early keys (rule S9).
  std::optional<IpAddress> sent_to;     // By a port that knows its neighbour only by that (rule S1).
  bool was_long_down = false;           // The link, at the sender (rule T9).
};

// 0.9.0 has every capability of 0.10.0, but states no digest.
constexpr bool is_from_old_release(const Hello& hello) {
  const std::uint64_t stated = hello.sender.capabilities;
  return (stated & kBaseCapabilities) != kBaseCapabilities ||
         (stated == kBaseCapabilities && hello.database_digest == 0);
}

inline constexpr std::uint16_t kMinMtu = 1280;

Bytes encode_hello(const Hello& hello, const SharedKey& key);
bool verify_hello(ByteView datagram, const SharedKey& key);
std::optional<Hello> decode_hello(ByteView datagram);

SessionKey derive_session_key(const SharedKey& key, const SessionEnd& sender, const SessionEnd& receiver);

}  // namespace plantain
