#include "core/igp/introduction.hpp"

#include <sodium.h>

#include <algorithm>

namespace plantain {
namespace {

using Ipv4Bytes = std::array<std::uint8_t, 4>;

// Nothing else that is signed with a shared key begins so.
constexpr std::array<char, 4> kMagic{'p', 'l', 'i', '1'};
constexpr std::size_t kBodySize = 27;

IpAddress read_address(ByteReader& reader) {
  IpAddress address;
  store(address.bytes.data(), reader.read<Ipv4Bytes>());
  return address;
}

}  // namespace

Bytes encode_introduction(const Introduction& introduction, const SharedKey& key) {
  Bytes datagram;
  append(datagram, kMagic, key.id, std::uint8_t{introduction.is_answer}, introduction.port,
         introduction.sender, introduction.receiver, load<Ipv4Bytes>(introduction.from.bytes.data()),
         load<Ipv4Bytes>(introduction.to.bytes.data()), introduction.nonce);
  datagram.resize(kBodySize + crypto_auth_BYTES);
  crypto_auth(&datagram[kBodySize], datagram.data(), kBodySize, key.secret.data());
  return datagram;
}

std::optional<Introduction> decode_introduction(ByteView datagram, std::span<const SharedKey> keys) {
  ByteReader reader(datagram);
  if (datagram.size() != kBodySize + crypto_auth_BYTES || reader.read<std::array<char, 4>>() != kMagic)
    return std::nullopt;
  const auto key = std::ranges::find(keys, reader.read<KeyId>(), &SharedKey::id);
  if (key == keys.end() ||
      crypto_auth_verify(&datagram[kBodySize], datagram.data(), kBodySize, key->secret.data()) != 0)
    return std::nullopt;
  const Introduction introduction{
      reader.read<std::uint8_t>() != 0, reader.read<PortNumber>(), reader.read<RouterId>(),
      reader.read<RouterId>(),          read_address(reader),      read_address(reader),
      reader.read<std::uint64_t>()};
  if (introduction.port == PortNumber::kNone) return std::nullopt;
  return introduction;
}

}  // namespace plantain
