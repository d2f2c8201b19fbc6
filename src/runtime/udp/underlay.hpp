// One worker's way to its neighbours. Every call moves a batch, so a wrapper costs nothing per packet.
#pragma once

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "core/link/base/strand.hpp"
#include "runtime/udp/socket_group.hpp"

namespace plantain {

// Datagrams for one neighbour, back to back: `segment_size` bytes each, but the last may be shorter.
struct Burst {
  PortNumber port{};
  Destination to;
  ByteView datagrams;
  std::size_t segment_size = 0;
  bool crosses_nat = false;  // So it must leave from the data port itself.
  Strand strand{};
  bool is_among_lanes = false;  // Its worker has others on the link.
};

// What a worker knows once it has read its queues and sent what that gave.
struct RoundEnd {
  double bytes_per_second = 0;  // Read lately, from all its queues.
  Duration pause{};             // It is about to sleep this long, whatever arrives.
};

// Only the worker calls it, but any thread may call drops().
class Underlay {
 public:
  virtual ~Underlay() = default;

  // Polls as readable while messages wait.
  virtual int descriptor(Inlet inlet) const = 0;
  // The messages may lie in `batch`, and need not name their senders.
  virtual Received receive(Inlet inlet, ReceiveBatch& batch) = 0;
  // Never blocks. The burst's bytes last only for the call.
  virtual void send(const Burst& burst) = 0;
  // Some neighbour sends all its lanes from one port.
  virtual void expect_mixed_lanes(bool /*are_mixed*/) {}
  // Returns when the next round must begin even if nothing arrives, if ever.
  virtual Instant end_round(const RoundEnd& round) = 0;

  // Messages that there was no room for.
  virtual std::uint64_t drops() const = 0;
  virtual int receive_buffer_bytes() const = 0;
};

}  // namespace plantain
