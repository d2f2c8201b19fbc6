// The real control and beat sockets.
#pragma once

#include <array>

#include "daemon/shell/control_underlay.hpp"

namespace plantain {

class UdpControlUnderlay final : public ControlUnderlay {
 public:
  explicit UdpControlUnderlay(const Endpoint& listen);

  int descriptor(Channel channel) const override { return sockets_[raw(channel)].descriptor(); }
  std::span<const ReceivedMessage> receive(Channel channel, ReceiveBatch& batch) override {
    return sockets_[raw(channel)].receive(batch);
  }
  void send(Channel channel, std::span<ControlDatagram> datagrams) override;
  std::uint64_t drops(Channel channel) const override { return sockets_[raw(channel)].drops(); }
  std::uint64_t send_failures() const override { return send_failures_; }

 private:
  // Returns how many were sent or given up on: at least one.
  std::size_t send_some(UdpSocket& socket, std::span<ControlDatagram> datagrams);

  std::array<UdpSocket, 2> sockets_;  // By channel.
  std::uint64_t send_failures_ = 0;
};

}  // namespace plantain
