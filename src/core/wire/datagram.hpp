// The envelope of every datagram on a link: a 16-byte header, a body and a 16-byte tag.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

inline constexpr std::uint8_t kWireVersion = 2;

// A router listens on three consecutive UDP ports, so that data never queues ahead of control and
// the steady beats can be read in batches without waking the router.
enum class Channel : std::uint8_t { kControl = 0, kBeat = 1, kData = 2 };

inline Endpoint endpoint_of(Endpoint router, Channel channel) {
  router.port += raw(channel);
  return router;
}

// Each kind has its own counter, so (kind, counter) is a nonce. Data lane n is kind kData + n.
enum class DatagramKind : std::uint8_t { kHello = 1, kControl = 2, kBeat = 3, kData = 16 };

struct DatagramHeader {
  std::uint8_t version = kWireVersion;
  DatagramKind kind{};
  KeyId key{};
  PortNumber to_port{};
  std::uint32_t to_session = 0;
  std::uint64_t counter = 0;  // From 1 in each session.
};
static_assert(sizeof(DatagramHeader) == 16, "the header is copied to and from the wire as it is");

inline constexpr std::size_t kHeaderSize = sizeof(DatagramHeader);
inline constexpr std::size_t kTagSize = 16;

// The largest UDP payload that crosses an underlay with this MTU.
inline std::size_t datagram_capacity(std::size_t mtu, IpFamily family) {
  return mtu - (family == IpFamily::kV4 ? 28 : 48);
}

inline std::optional<DatagramHeader> read_header(ByteView datagram) {
  if (datagram.size() < kHeaderSize + kTagSize) return std::nullopt;
  return load<DatagramHeader>(datagram.data());
}

inline ByteView body_of(ByteView datagram) {
  return datagram.subspan(kHeaderSize, datagram.size() - kHeaderSize - kTagSize);
}

}  // namespace plantain
