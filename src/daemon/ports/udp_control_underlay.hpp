// The real control, beat and pulse sockets.
#pragma once

#include <array>

#include "daemon/ports/control_port.hpp"
#include "daemon/ports/control_underlay.hpp"

namespace plantain {

class UdpControlUnderlay final : public ControlUnderlay {
 public:
  // `mark` is the firewall mark of all that it sends.
  explicit UdpControlUnderlay(const Endpoint& listen, std::uint32_t mark = 0);

  void set_neighbors(std::span<const IpAddress> addresses) override;
  int descriptor(Channel channel, Origin origin) const override;
  std::span<const ReceivedMessage> receive(Channel channel, Origin origin, ReceiveBatch& batch) override;
  void send(Channel channel, std::span<ControlDatagram> datagrams) override;
  std::uint64_t drops(Channel channel) const override;
  std::uint64_t send_failures() const override { return send_failures_; }

 private:
  void send_all(UdpSocket& socket, std::span<ControlDatagram> datagrams);
  // Returns how many were sent or given up on: at least one.
  std::size_t send_some(UdpSocket& socket, std::span<ControlDatagram> datagrams);

  std::array<ControlPort, 2> ports_;  // By channel.
  UdpSocket pulses_;                  // At the data port, where the workers join it.
  std::uint64_t send_failures_ = 0;
};

}  // namespace plantain
