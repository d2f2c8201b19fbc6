// The control thread's way to its neighbours, a batch at a time. Only that thread calls it, except for
// send_sign_of_life().
#pragma once

#include <array>
#include <vector>

#include "core/wire/datagram.hpp"
#include "runtime/underlay.hpp"

namespace plantain {

struct ControlDatagram {
  PortNumber port{};
  Destination to;
  Bytes bytes;
};

// An ICMP error about a beat.
struct Unreachable {
  Endpoint destination;
  std::array<std::uint8_t, kHeaderSize> quoted{};  // The beat's start, and zeros where it was not quoted.
};

struct ControlIoCounts {
  std::uint64_t sends_retried = 0;
  std::uint64_t send_failures = 0;
};

class ControlUnderlay {
 public:
  virtual ~ControlUnderlay() = default;

  virtual int descriptor(Channel channel) const = 0;
  virtual std::span<const ReceivedMessage> receive(Channel channel, ReceiveBatch& batch) = 0;
  // Called for each channel at the end of every turn, even with nothing to send. It may move from them.
  virtual void send(Channel channel, std::span<ControlDatagram> datagrams) = 0;
  // To the beat socket, at once. For the stand-in's thread.
  virtual void send_sign_of_life(const ControlDatagram& datagram) = 0;

  // Call it when the beat socket polls as an error.
  virtual void read_errors(Instant now) = 0;
  virtual std::vector<Unreachable> take_errors(Instant now) = 0;

  virtual void begin_turn(Instant /*now*/, bool /*at_beat*/) {}
  // When the next turn must begin even if nothing arrives.
  virtual Instant next_due() const { return kNever; }
  // As far as the underlay itself can tell. SIGUSR1 says that it has changed.
  virtual bool has_carrier(PortNumber /*port*/) const { return true; }

  // Datagrams that there was no room for.
  virtual std::uint64_t drops(Channel channel) const = 0;
  virtual ControlIoCounts counts() const = 0;
};

}  // namespace plantain
