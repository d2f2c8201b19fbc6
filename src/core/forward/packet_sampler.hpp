// Takes one in so many of the customers' packets that a router forwards, delivers or drops.
#pragma once

#include "core/forward/counters.hpp"

namespace plantain {

struct SampledPacket {
  ByteView packet;       // It lasts only for the call.
  PortNumber in_port{};  // kNone: the customers' side, as for `out_port`.
  PortNumber out_port{};
  PacketDrop drop{};
  bool is_taken_back = false;  // It has not come by `in_port`, but failed to leave by it.
  std::uint32_t gap = 0;       // Packets since the worker's last sample, with this one.
};

// All workers share one, and it may keep none of them waiting.
class PacketSampler {
 public:
  virtual ~PacketSampler() = default;

  // At least 1.
  virtual std::uint32_t draw_gap() = 0;
  virtual void take(const SampledPacket& sample) = 0;
};

}  // namespace plantain
