// The control thread's way to its neighbours, a batch at a time.
#pragma once

#include "core/wire/datagram.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

struct ControlDatagram {
  PortNumber port{};
  Destination to;
  Bytes bytes;
};

// By a datagram's source address. Each has a queue of its own.
enum class Origin : std::uint8_t { kNeighbor, kStranger };

class ControlUnderlay {
 public:
  virtual ~ControlUnderlay() = default;

  virtual void set_neighbors(std::span<const IpAddress> addresses) = 0;
  virtual int descriptor(Channel channel, Origin origin) const = 0;
  virtual std::span<const ReceivedMessage> receive(Channel channel, Origin origin, ReceiveBatch& batch) = 0;
  // Called for each channel at the end of every turn, even with nothing to send. It may move from them.
  virtual void send(Channel channel, std::span<ControlDatagram> datagrams) = 0;

  virtual void begin_turn(Instant /*now*/, bool /*at_beat*/) {}
  // When the next turn must begin even if nothing arrives.
  virtual Instant next_due() const { return kNever; }
  // As far as the underlay itself can tell. SIGUSR1 says that it has changed.
  virtual bool has_carrier(PortNumber /*port*/) const { return true; }

  // Datagrams that there was no room for.
  virtual std::uint64_t drops(Channel channel) const = 0;
  virtual std::uint64_t send_failures() const = 0;
};

}  // namespace plantain
