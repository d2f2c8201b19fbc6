// The receiving work of a network card, for a TUN device: packets that wait to be written, with each flow's
// consecutive ones of one size joined into one frame, which the kernel would cut into exactly the same
// packets. A write costs little more for a frame than for a packet. Each flow stays in order. No system
// calls.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "common/base/pages.hpp"
#include "runtime/tun/offload.hpp"

namespace plantain {

class JoinedFrames {
 public:
  static constexpr std::size_t kMostSegments = 64;  // Linux's limit for UDP.

  // Copies a whole IP packet. False if those that wait must be taken first.
  bool add(ByteView packet, bool may_join_udp);

  // A frame is its parts, back to back. They last for the call.
  using Take = absl::FunctionRef<void(const OffloadHeader&, std::span<const ByteView> parts)>;
  void take_all(Take take);

 private:
  // Of bytes_.
  struct Part {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    std::uint32_t next = 0;  // Of the same frame. 0: none.
  };
  struct Frame {
    std::uint8_t* first = nullptr;  // Its first packet, whole. Of the others only the payloads are kept.
    std::uint32_t first_part = 0;
    std::uint32_t last_part = 0;
    std::uint32_t size = 0;
    std::uint32_t segments = 1;
    std::uint32_t transport_start = 0;
    std::uint32_t header_size = 0;
    std::uint32_t segment_payload = 0;
    bool is_tcp = false;
    bool is_open = false;
  };

  static constexpr std::size_t kMostFrames = 128;
  // No frame is begun beyond this, so that the kernel finds them in the cache. Those begun may still grow.
  static constexpr std::size_t kEnoughBytes = 32 << 10;

  static bool continues(const Frame& frame, ByteView packet);
  static OffloadHeader finish(const Frame& frame);
  bool join(std::size_t index, ByteView packet);
  void begin_frame(ByteView packet, std::size_t transport_start, bool may_join_udp);

  ScratchBuffer bytes_{256 << 10};
  std::uint32_t used_ = 0;
  std::vector<Frame> frames_;
  std::vector<Part> parts_;
  std::size_t latest_ = 0;      // The frame that took the last packet.
  std::size_t first_open_ = 0;  // Nothing may pass a packet whose flow is not known.
  // By a hash of the flow: its newest frame, if it has one and no other flow has taken the place.
  std::array<std::uint8_t, 1024> newest_{};
};

}  // namespace plantain
