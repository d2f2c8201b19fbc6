// The control thread's datagrams by port: who is at the far end, what waits to leave, and which errors to
// believe.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "core/linkstate/settings.hpp"
#include "daemon/shell/control_underlay.hpp"
#include "daemon/shell/unanswered_ports.hpp"

namespace plantain {

class LinkSockets {
 public:
  LinkSockets(std::unique_ptr<ControlUnderlay> underlay, const std::vector<PortSettings>& ports);

  void set_ports(const std::vector<PortSettings>& ports);
  ControlUnderlay& underlay() { return *underlay_; }

  // Calls receive(datagram, sender) for what waits, but stops in time for a flood not to delay the beats.
  template <typename Receive>
  void read(Channel channel, Receive receive) {
    for (std::size_t count = 0; count < kMostPerTurn; count += batch_.capacity()) {
      const std::span<const ReceivedMessage> messages = underlay_->receive(channel, batch_);
      for (const ReceivedMessage& message : messages) receive(message.bytes, message.sender);
      if (messages.size() < batch_.capacity()) return;
      read_many_beats_ |= channel == Channel::kBeat;
    }
  }
  // Whether the beat socket has overflowed since the last call. Call it after reading that socket.
  bool dropped_beats();

  // Nothing leaves before flush().
  void send(PortNumber port, Channel channel, ByteView datagram);
  void flush();

  // The ports whose beats have come back as ICMP errors by `now`.
  std::vector<PortNumber> take_hints(Instant now);

  std::uint64_t drops() const;

 private:
  static constexpr std::size_t kMostPerTurn = 4096;

  std::unique_ptr<ControlUnderlay> underlay_;
  std::array<std::vector<ControlDatagram>, 2> ready_;  // By channel.
  ReceiveBatch batch_;
  std::map<PortNumber, Destination> neighbors_;
  std::array<std::optional<std::uint32_t>, kPortSlots> beat_sessions_;  // What each port's last beat named.
  UnansweredPorts unanswered_;
  bool read_many_beats_ = false;
  std::uint64_t beat_drops_ = 0;
};

}  // namespace plantain
