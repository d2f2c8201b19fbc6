#include "core/wire/veil.hpp"

#include <sodium.h>

#include <algorithm>
#include <string_view>

#include "core/wire/control_message.hpp"

namespace plantain {
namespace {

constexpr std::size_t kStatusSize = 26;
constexpr std::uint8_t kVeiledFlag = 0x80;  // In an item's type.

Bytes key_stream(std::size_t size, const SessionKey& key, std::uint64_t counter) {
  constexpr std::string_view kLabel = "plantain veil";
  std::array<std::uint8_t, crypto_stream_chacha20_KEYBYTES> derived{};
  crypto_generichash_blake2b(derived.data(), derived.size(),
                             reinterpret_cast<const std::uint8_t*>(kLabel.data()), kLabel.size(), key.data(),
                             key.size());
  std::array<std::uint8_t, crypto_stream_chacha20_NONCEBYTES> nonce{};
  store(nonce.data(), counter);
  Bytes stream(size);
  crypto_stream_chacha20(stream.data(), stream.size(), nonce.data(), derived.data());
  return stream;
}

void toggle(MutableByteView body, const SessionKey& key, std::uint64_t counter, bool those_veiled) {
  if (body.size() <= kStatusSize) return;
  const Bytes stream = key_stream(body.size(), key, counter);
  for (std::size_t at = kStatusSize; at + kItemOverhead <= body.size();) {
    const std::size_t end = std::min(at + kItemOverhead + load<std::uint16_t>(&body[at + 1]), body.size());
    if (((body[at] & kVeiledFlag) != 0) == those_veiled) {
      body[at] ^= kVeiledFlag;
      for (std::size_t place = at + kItemOverhead; place < end; ++place) body[place] ^= stream[place];
    }
    at = end;
  }
}

}  // namespace

void veil_items(MutableByteView body, const SessionKey& key, std::uint64_t counter) {
  toggle(body, key, counter, false);
}

void unveil_items(MutableByteView body, const SessionKey& key, std::uint64_t counter) {
  toggle(body, key, counter, true);
}

bool has_veiled_items(ByteView body) {
  return body.size() > kStatusSize && (body[kStatusSize] & kVeiledFlag) != 0;
}

}  // namespace plantain
