// The control thread's datagrams by port: who is at the far end, and what waits to leave.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "core/linkstate/settings.hpp"
#include "daemon/ports/control_underlay.hpp"
#include "daemon/ports/unanswered_ports.hpp"

namespace plantain {

class LinkSockets {
 public:
  LinkSockets(std::unique_ptr<ControlUnderlay> underlay, const std::vector<PortSettings>& ports);

  void set_ports(const std::vector<PortSettings>& ports);
  // A roaming neighbour is no stranger at its new address.
  void follow(PortNumber port, const Endpoint& to);
  bool has_roaming_neighbor() const { return !roaming_.empty(); }
  ControlUnderlay& underlay() { return *underlay_; }

  // Calls receive(datagram, sender) for what waits, but stops in time for a flood not to delay the beats.
  template <typename Receive>
  void read(Channel channel, Receive receive, Origin origin = Origin::kNeighbor) {
    read_messages(channel, origin,
                  [&](const ReceivedMessage& message) { receive(message.bytes, message.sender); });
  }
  template <typename Receive>
  void read_messages(Channel channel, Origin origin, Receive receive) {
    const std::size_t most = origin == Origin::kNeighbor ? kMostPerTurn : kMostFromStrangers;
    for (std::size_t count = 0; count < most; count += batch_.capacity()) {
      const std::span<const ReceivedMessage> messages = underlay_->receive(channel, origin, batch_);
      for (ReceivedMessage message : messages) {
        MutableByteView rest = message.bytes;
        do {  // Pulses may come coalesced.
          message.bytes = rest.first(std::min(rest.size(), message.segment_size));
          rest = rest.subspan(message.bytes.size());
          receive(message);
        } while (!rest.empty());
      }
      if (messages.size() < batch_.capacity()) return;
    }
  }

  // Nothing leaves before flush().
  void send(PortNumber port, Channel channel, ByteView datagram);
  void send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& to);
  void flush();

  std::uint64_t drops() const;

 private:
  static constexpr std::size_t kMostPerTurn = 4096;
  static constexpr std::size_t kMostFromStrangers = 64;

  void tell_neighbors_apart();

  std::unique_ptr<ControlUnderlay> underlay_;
  std::array<std::vector<ControlDatagram>, 3> ready_;  // By channel.
  ReceiveBatch batch_;
  std::map<PortNumber, Destination> neighbors_;
  std::map<PortNumber, Endpoint> roaming_;  // Where each was last.
  Instant next_notice_{};
  UnansweredPorts unanswered_;
};

}  // namespace plantain
