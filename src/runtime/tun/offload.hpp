// The sending work of a network card, for a TUN device: filling in checksums, and cutting the kernel's long
// TCP and UDP packets into ordinary ones. JoinedFrames does the reverse. No system calls.
#pragma once

#include <functional>

#include "core/forward/segments.hpp"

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

using EmitPacket = std::function<void(MutableByteView)>;

// Calls emit() with each finished IP packet that `packet` stands for, which it may overwrite. False, with
// nothing emitted, if the header does not fit the packet. With `emit_frame`, those that can be a TcpFrame go
// to that as one.
bool finish_offloads(const OffloadHeader& header, MutableByteView packet, const EmitPacket& emit,
                     const EmitPacket& emit_frame = {});

}  // namespace plantain
