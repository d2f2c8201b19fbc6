#include "core/wire/key_note.hpp"

#include "core/wire/noise.hpp"

namespace plantain {
namespace {

constexpr std::uint8_t kAsks = 1;
constexpr std::uint8_t kDemands = 2;
constexpr std::uint8_t kEncrypts = 4;
constexpr std::uint8_t kWantsRenewal = 8;
constexpr std::uint8_t kHasExchange = 16;

}  // namespace

void append_key_note(Bytes& out, const KeyNote& note) {
  const KeyStance& stance = note.stance;
  const std::uint8_t flags = (note.asks ? kAsks : 0) | (stance.demands ? kDemands : 0) |
                             (stance.encrypts ? kEncrypts : 0) | (stance.wants_renewal ? kWantsRenewal : 0) |
                             (stance.exchange ? kHasExchange : 0);
  append(out, flags, note.version, note.heard, stance.generation);
  if (!stance.exchange) return;
  append(out, stance.exchange->generation, stance.exchange->shared_key);
  append_bytes(out, stance.exchange->message);
}

std::optional<KeyNote> decode_key_note(ByteView body) {
  ByteReader reader(body);
  const auto flags = reader.read<std::uint8_t>();
  KeyNote note{.version = reader.read<std::uint32_t>(),
               .heard = reader.read<std::uint32_t>(),
               .asks = (flags & kAsks) != 0,
               .stance = {.demands = (flags & kDemands) != 0,
                          .encrypts = (flags & kEncrypts) != 0,
                          .wants_renewal = (flags & kWantsRenewal) != 0,
                          .generation = reader.read<std::uint32_t>()}};
  if ((flags & kHasExchange) != 0) {
    KeyExchange exchange{reader.read<std::uint32_t>(), reader.read<KeyId>()};
    append_bytes(exchange.message, reader.take(noise::kMessageOverhead));
    note.stance.exchange = std::move(exchange);
  }
  if (!reader.ok()) return std::nullopt;
  return note;
}

}  // namespace plantain
