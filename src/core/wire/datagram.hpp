// The envelope of every datagram on a link: a 16-byte header, a body and a 16-byte tag.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

inline constexpr std::uint8_t kWireVersion = 2;

// A router listens on three consecutive UDP ports, so that data never queues ahead of control, and
// control that is not urgent can be read in batches without waking the router.
enum class Channel : std::uint8_t { kControl = 0, kBeat = 1, kData = 2 };

inline Endpoint endpoint_of(Endpoint router, Channel channel) {
  router.port += raw(channel);
  return router;
}

// Each worker of a router sends on a lane of its own.
inline constexpr unsigned kLanes = 16;

// Each kind has its own counter, so (kind, counter) is a nonce. The low four bits of a report's kind or
// of data's are its lane, and the next two of data's are its class.
enum class DatagramKind : std::uint8_t {
  kHello = 1,
  kControl = 2,
  kBeat = 3,
  kPulse = 4,
  kKeyNote = 5,
  kLocator = 6,
  kReport = 32,
  kData = 64
};

constexpr DatagramKind report_kind(unsigned lane) { return DatagramKind(raw(DatagramKind::kReport) + lane); }
constexpr DatagramKind data_kind(unsigned lane, TrafficClass traffic_class) {
  return DatagramKind(raw(DatagramKind::kData) + raw(traffic_class) * kLanes + lane);
}
constexpr unsigned lane_in(DatagramKind kind) { return raw(kind) % kLanes; }
constexpr TrafficClass class_in(DatagramKind kind) {
  return TrafficClass(raw(kind) / kLanes % kTrafficClasses);
}
constexpr bool is_report(DatagramKind kind) { return kind == report_kind(lane_in(kind)); }
constexpr bool is_data(DatagramKind kind) { return kind == data_kind(lane_in(kind), class_in(kind)); }

struct DatagramHeader {
  std::uint8_t version = kWireVersion;
  DatagramKind kind{};
  KeyId key{};
  PortNumber to_port{};
  std::uint32_t to_session = 0;
  std::uint64_t counter = 0;  // From 1 in each session.
};
static_assert(sizeof(DatagramHeader) == 16, "the header is copied to and from the wire as it is");

// Flags in the counter. With the second, an encrypted datagram's header is all that its nonce depends on.
inline constexpr std::uint64_t kEncryptedFlag = std::uint64_t{1} << 63;
inline constexpr std::uint64_t kEncryptedRepairFlag = std::uint64_t{1} << 62;

constexpr bool is_encrypted(const DatagramHeader& header) { return (header.counter & kEncryptedFlag) != 0; }
constexpr bool is_encrypted_repair(const DatagramHeader& header) {
  return is_encrypted(header) && (header.counter & kEncryptedRepairFlag) != 0;
}
constexpr std::uint64_t bare_counter(const DatagramHeader& header) {
  return is_encrypted(header) ? header.counter & (kEncryptedRepairFlag - 1) : header.counter;
}

inline constexpr std::size_t kHeaderSize = sizeof(DatagramHeader);
inline constexpr std::size_t kTagSize = 16;

// The IP and UDP headers.
inline std::size_t udp_overhead(IpFamily family) { return family == IpFamily::kV4 ? 28 : 48; }

// The largest UDP payload that crosses an underlay with this MTU.
inline std::size_t datagram_capacity(std::size_t mtu, IpFamily family) { return mtu - udp_overhead(family); }

inline std::optional<DatagramHeader> read_header(ByteView datagram) {
  if (datagram.size() < kHeaderSize + kTagSize) return std::nullopt;
  return load<DatagramHeader>(datagram.data());
}

inline ByteView body_of(ByteView datagram) {
  return datagram.subspan(kHeaderSize, datagram.size() - kHeaderSize - kTagSize);
}

}  // namespace plantain
