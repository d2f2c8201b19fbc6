#include "core/wire/hello.hpp"

#include <sodium.h>

#include <algorithm>
#include <string_view>

#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

// Later releases may add fields, which the tag covers and this one skips.
constexpr std::size_t kLeastHelloSize = kHeaderSize + 38 + kTagSize;
// A hello comes before the ends know each other's MTU, so it fits the least. A longer one is not worth
// hashing.
constexpr std::size_t kLargestHelloSize = kMinMtu;
constexpr std::uint8_t kFlagsFollow = 1;
constexpr std::uint8_t kDemandsEncryption = 1;
constexpr std::uint8_t kWantsLocators = 2;
constexpr std::uint8_t kDigestFollows = 4;
constexpr std::uint8_t kPublicKeyFollows = 8;
constexpr std::uint8_t kIpv4AddressFollows = 16;
constexpr std::uint8_t kIpv6AddressFollows = 32;
constexpr std::uint8_t kWorkersFollow = 64;
constexpr std::uint8_t kWasLongDown = 128;

std::uint8_t flag_of(IpFamily family) {
  return family == IpFamily::kV4 ? kIpv4AddressFollows : kIpv6AddressFollows;
}

// Hellos come before any session, so their tag must need no nonce.
std::array<std::uint8_t, kTagSize> keyed_hash(ByteView message, const SharedKey& key) {
  std::array<std::uint8_t, kTagSize> hash{};
  crypto_generichash_blake2b(hash.data(), hash.size(), message.data(), message.size(), key.secret.data(),
                             key.secret.size());
  return hash;
}

}  // namespace

const SharedKey* find_key(std::span<const SharedKey> keys, KeyId id) {
  const auto key = std::ranges::find(keys, id, &SharedKey::id);
  return key == keys.end() ? nullptr : &*key;
}

Bytes encode_hello(const Hello& hello, const SharedKey& key) {
  Bytes datagram;
  append(datagram, DatagramHeader{.kind = DatagramKind::kHello, .key = key.id, .to_port = hello.to_port},
         hello.stage, hello.sender.port, hello.sender.router, hello.sender.nonce, hello.echoed_nonce,
         hello.mtu, hello.sender.capabilities, hello.stamp, hello.echoed_stamp);
  const std::uint8_t flags =
      (hello.sender.demands_encryption ? kDemandsEncryption : 0) |
      (hello.sender.wants_locators ? kWantsLocators : 0) | (hello.database_digest != 0 ? kDigestFollows : 0) |
      (hello.public_key ? kPublicKeyFollows : 0) | (hello.sent_to ? flag_of(hello.sent_to->family) : 0) |
      (hello.sender.workers != 0 ? kWorkersFollow : 0) | (hello.was_long_down ? kWasLongDown : 0);
  if (flags != 0) append(datagram, kFlagsFollow, flags);
  if (hello.database_digest != 0) append(datagram, hello.database_digest);
  if (hello.public_key) append(datagram, *hello.public_key);
  if (hello.sent_to) append_bytes(datagram, ByteView(hello.sent_to->bytes).first(hello.sent_to->bits() / 8));
  if (hello.sender.workers != 0) append(datagram, hello.sender.workers);
  append(datagram, keyed_hash(datagram, key));
  return datagram;
}

bool verify_hello(ByteView datagram, const SharedKey& key) {
  return datagram.size() >= kLeastHelloSize &&
         crypto_verify_16(keyed_hash(datagram.first(datagram.size() - kTagSize), key).data(),
                          datagram.last(kTagSize).data()) == 0;
}

std::optional<Hello> decode_hello(ByteView datagram) {
  if (datagram.size() < kLeastHelloSize || datagram.size() > kLargestHelloSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kTagSize));
  Hello hello;
  hello.to_port = reader.read<DatagramHeader>().to_port;
  hello.stage = reader.read<HelloStage>();
  hello.sender.port = reader.read<PortNumber>();
  hello.sender.router = reader.read<RouterId>();
  hello.sender.nonce = reader.read<std::uint64_t>();
  hello.echoed_nonce = reader.read<std::uint64_t>();
  hello.mtu = reader.read<std::uint16_t>();
  hello.sender.capabilities = reader.read<std::uint64_t>();
  hello.stamp = reader.read<std::uint32_t>();
  hello.echoed_stamp = reader.read<std::uint32_t>();
  const auto flags = reader.read<std::uint8_t>() == kFlagsFollow ? reader.read<std::uint8_t>() : 0;
  hello.sender.demands_encryption = (flags & kDemandsEncryption) != 0;
  hello.sender.wants_locators = (flags & kWantsLocators) != 0;
  hello.was_long_down = (flags & kWasLongDown) != 0;
  if ((flags & kDigestFollows) != 0) hello.database_digest = reader.read<std::uint64_t>();
  if ((flags & kPublicKeyFollows) != 0) hello.public_key = reader.read<PublicKey>();
  if ((flags & (kIpv4AddressFollows | kIpv6AddressFollows)) != 0) {
    IpAddress address{(flags & kIpv4AddressFollows) != 0 ? IpFamily::kV4 : IpFamily::kV6};
    std::ranges::copy(reader.take(address.bits() / 8), address.bytes.begin());
    hello.sent_to = address;
  }
  if ((flags & kWorkersFollow) != 0) hello.sender.workers = reader.read<std::uint8_t>();
  if (hello.stage < HelloStage::kOffer || hello.stage > HelloStage::kConfirm ||
      hello.sender.router == RouterId::kNone || hello.mtu < kMinMtu) {
    return std::nullopt;
  }
  return hello;
}

SessionKey derive_session_key(const SharedKey& key, const SessionEnd& sender, const SessionEnd& receiver) {
  constexpr std::string_view kLabel = "plantain session";
  Bytes message(kLabel.begin(), kLabel.end());
  // With the id, one secret under two ids gives two keys, so a repair sealed under each shares no nonce.
  append(message, key.id, sender.router, sender.port, sender.nonce, receiver.router, receiver.port,
         receiver.nonce);
  return keyed_hash(message, key);
}

}  // namespace plantain
