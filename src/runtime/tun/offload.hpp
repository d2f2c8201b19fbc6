// The sending work of a network card, for a TUN device: filling in checksums, and cutting the kernel's long
// TCP and UDP packets into ordinary ones. JoinedFrames does the reverse. No system calls.
#pragma once

#include <functional>

#include "common/base/bytes.hpp"

namespace plantain {

// The kernel's struct virtio_net_hdr, whose own header does not compile as C++. It comes before each
// packet that is read or written.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  enum class Segmentation : std::uint8_t { kNone = 0, kTcpV4 = 1, kTcpV6 = 4, kUdp = 5 };

  std::uint8_t flags = 0;
  Segmentation segmentation{};
  std::uint16_t header_size = 0;
  std::uint16_t segment_payload = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};
static_assert(sizeof(OffloadHeader) == 10);

inline constexpr std::size_t kMaxOffloadedPacket = 65'535;
inline constexpr std::size_t kIpv4IdOffset = 4;

namespace tcp {
inline constexpr std::size_t kSequence = 4;
inline constexpr std::size_t kAcknowledgement = 8;
inline constexpr std::size_t kDataOffset = 12;
inline constexpr std::size_t kFlags = 13;
inline constexpr std::size_t kChecksum = 16;
inline constexpr std::size_t kLeastHeader = 20;

inline constexpr std::uint8_t kFin = 0x01;
inline constexpr std::uint8_t kPush = 0x08;
inline constexpr std::uint8_t kAck = 0x10;
inline constexpr std::uint8_t kWindowReduced = 0x80;
}  // namespace tcp

namespace udp {
inline constexpr std::size_t kLength = 4;
inline constexpr std::size_t kChecksum = 6;
}  // namespace udp

inline std::uint16_t checksum_offset(bool is_tcp) { return is_tcp ? tcp::kChecksum : udp::kChecksum; }
// Of IP and TCP or UDP together; 0 if they do not lie within the packet.
std::size_t size_of_headers(ByteView packet, std::size_t transport_start, bool is_tcp);

// Calls emit() with each finished IP packet that `packet` stands for, which it may overwrite. False, with
// nothing emitted, if the header does not fit the packet.
bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(MutableByteView)>& emit);

}  // namespace plantain
