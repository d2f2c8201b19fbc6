// The work of a network card, for a TUN device: filling in checksums, cutting the kernel's long TCP
// packets into segments, and joining consecutive segments into a long one. No system calls.
#pragma once

#include <functional>
#include <memory>

#include "common/base/bytes.hpp"

namespace plantain {

// The kernel's struct virtio_net_hdr, whose own header does not compile as C++. It comes before each
// packet that is read or written.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  enum class Segmentation : std::uint8_t { kNone = 0, kTcpV4 = 1, kTcpV6 = 4 };

  std::uint8_t flags = 0;
  Segmentation segmentation{};
  std::uint16_t header_size = 0;
  std::uint16_t segment_payload = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};
static_assert(sizeof(OffloadHeader) == 10);

inline constexpr std::size_t kMaxOffloadedPacket = 65'535;

// Calls emit() with each finished IP packet that `packet` stands for, which it may overwrite. False, with
// nothing emitted, if the header does not fit the packet.
bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(MutableByteView)>& emit);

// Consecutive segments of one TCP stream, held as one packet that the kernel would cut into the same ones.
class TcpRun {
 public:
  // Starts or extends the run. False if `packet` cannot: take() the run, then offer it again.
  bool add(ByteView packet);
  std::size_t segments() const { return segments_; }

  struct Joined {
    OffloadHeader header;
    MutableByteView packet;
  };
  // Empties the run, which must have a segment. The result lasts until the next add().
  Joined take();

 private:
  bool continues(ByteView packet) const;

  std::unique_ptr<std::uint8_t[]> bytes_{new std::uint8_t[kMaxOffloadedPacket]};
  std::size_t size_ = 0;
  std::size_t segments_ = 0;
  std::size_t tcp_start_ = 0;
  std::size_t header_size_ = 0;
  std::size_t segment_payload_ = 0;
};

}  // namespace plantain
